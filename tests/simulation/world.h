#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "schedule/scheduler.h"
#include "simulation/client.h"
#include "simulation/event_queue.h"
#include "simulation/network.h"
#include "simulation/node.h"

namespace nearcut::simulation {

/// A deliberate bug in the simulated hosts, which shows that the checks can fail.
enum class Defect : std::uint8_t {
  none,
  partial_counted_twice,
  merge_order_swapped,
  result_frame_dropped,
  result_frame_repeated,
  backpressure_ignored,
  disconnect_unreported,
};

struct ClusterShape {
  std::size_t storage_node_count = 4;
  std::size_t compute_node_count = 3;
  std::size_t storage_thread_count = 8;
  std::size_t compute_thread_count = 8;
  double disk_bytes_per_second = 1e9;
  /// These two apply only to jobs with a JobShape::box.
  Time disk_request_time = 500us;
  double page_cache_bytes = 64e6;
  double node_link_bytes_per_second = 3e9;
  /// Between all storage nodes and all compute nodes, in each direction.
  double shared_link_bytes_per_second = 1e12;
  /// Between all gateways and all clients.
  double client_link_bytes_per_second = 1.25e9;
  /// The time of a node's event loop for each packet that it sends or receives, and for each byte
  /// of a message. The latter stands for the work of its commands and events.
  Time packet_time{};
  Time message_byte_time{};
  /// The CPU time of any unit of work.
  Time work_startup_time = 50us;
  Time latency = 100us;
  Time jitter = 50us;
  /// The least number of turns that a task takes on a disk and a CPU.
  std::int64_t steps_per_task = 4;
  /// Each node sets its own id and slot count.
  SchedulerOptions options = {.work_pool_bytes = 4 * kGibibyte,
                              .combine_pool_bytes = 2 * kGibibyte,
                              .checkpoint_pool_bytes = kGibibyte,
                              .result_pool_bytes = kGibibyte};
  Defect defect = Defect::none;
};

/// Real schedulers on simulated nodes, with the clients that check their results. Everything
/// follows from the seed and the calls made. Storage nodes have the first indices.
class World {
 public:
  World(ClusterShape cluster_shape, std::uint64_t seed);

  Client& add_client(JobShape job, ClientBehavior behavior = {});
  /// Runs until every client has ended. Reaching `deadline` is a violation.
  void run_clients(Time deadline);
  /// Runs until no node holds state of any job. Exceeding `timeout` is a violation.
  void run_until_idle(Time timeout);

  /// Keeps the first violation, which ends the run.
  void report_violation(std::string description);
  [[nodiscard]] const std::optional<std::string>& get_violation() const { return violation_; }

  const ClusterShape shape;
  EventQueue events;
  RandomSource random;
  Network network;
  RateLimit client_link;
  std::vector<std::unique_ptr<Node>> nodes;
  std::vector<std::unique_ptr<Client>> clients;
  std::size_t active_client_count = 0;
  CoordinatorId last_coordinator_id = 0;

 private:
  std::optional<std::string> violation_;
};

}  // namespace nearcut::simulation
