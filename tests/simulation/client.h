#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "schedule/scheduler.h"
#include "simulation/event_queue.h"
#include "simulation/symbolic_job.h"

namespace nearcut::simulation {

class Node;
class World;

struct ClientBehavior {
  Time start_time{};
  double bytes_per_second = 1e10;
  /// If false, any outcome other than the one that the corrupt input implies is a violation.
  bool accepts_any_outcome = false;
  /// Selects the result segments of one partition, by their ids modulo `tile_count`.
  std::int64_t tile_count = 1;
  IndexRange tiles{0, 1};
};

/// Runs one job to its end through any gateway, with the gateway's side of the HTTP stream. Checks
/// that every result frame arrives once, in order, and equals the reference.
class Client {
 public:
  Client(World& world, std::size_t job_index, JobShape shape, ClientBehavior behavior);

  // Calls from the gateway.
  void queue_frame(CoordinatorId coordinator_id, const Symbol& frame);
  void queue_outcome(CoordinatorId coordinator_id, JobOutcome outcome);
  void handle_gateway_killed(CoordinatorId coordinator_id);

  // Calls from a scenario. They do nothing while the client has no connection.
  void stall_reading(Time duration);
  void reconnect_job();
  void cancel_job();

  [[nodiscard]] const std::shared_ptr<const SymbolicJob>& get_job() const { return job_; }
  /// Empty until the job has ended, and if it was cancelled.
  [[nodiscard]] const std::optional<JobOutcome>& get_outcome() const { return outcome_; }
  [[nodiscard]] Time get_elapsed_time() const { return end_time_ - behavior_.start_time; }
  [[nodiscard]] std::size_t get_reconnect_count() const { return connection_count_ - 1; }

 private:
  struct Connection {
    Node* gateway = nullptr;
    CoordinatorId coordinator_id = 0;
    std::deque<Symbol> frames;
    std::optional<JobOutcome> outcome;
    bool is_reading = false;
    Time heartbeat_time{};
  };

  [[nodiscard]] bool is_connected(CoordinatorId coordinator_id) const {
    return connection_ && connection_->coordinator_id == coordinator_id;
  }
  /// Runs `action` at `time` unless the current connection has closed.
  void run_while_connected(Time time, EventQueue::Action action);
  [[nodiscard]] JobRequest make_request();
  void open_connection();
  /// The gateway notices after `delay`.
  void close_connection(StopMode mode, Time delay);
  void check_heartbeat();
  void read_next_item();
  void receive_first_frame();
  void check_frame(const Symbol& frame);
  void receive_outcome();
  void end_job();

  World& world_;
  std::size_t job_index_;
  std::shared_ptr<const SymbolicJob> job_;
  ClientBehavior behavior_;
  std::size_t connection_count_ = 0;
  std::optional<Connection> connection_;
  /// The number of frames received of each result segment.
  std::vector<std::int64_t> cursor_;
  Time stall_end_time_{};
  Time end_time_{};
  std::optional<JobOutcome> outcome_;
};

}  // namespace nearcut::simulation
