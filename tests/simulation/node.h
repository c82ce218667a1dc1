#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "schedule/scheduler.h"
#include "simulation/archive_model.h"
#include "simulation/event_queue.h"

namespace nearcut::simulation {

class Client;
class SimulatedWork;
class World;

struct NodeFigures {
  /// The nodes to which the scheduler ever had a connection.
  std::size_t peer_count = 0;
  /// Sent and received.
  std::size_t control_message_count = 0;
  std::size_t peak_memory_bytes = 0;
  std::size_t merge_count = 0;
};

/// A machine with a disk, CPUs and a process that hosts a Scheduler. It measures the memory that
/// the process holds, independently of the scheduler's accounts, and checks it after every flush.
class Node : private SchedulerHost {
 public:
  using Input = std::function<void(Scheduler&)>;

  Node(World& world, std::size_t index);
  ~Node() override;

  void start_process();
  void kill_process();
  void pause_process() { is_paused_ = true; }
  void resume_process();

  /// These run the action once the process is not paused, and never if it is killed first.
  void post_input(Input input);
  void post_input_after(Time delay, Input input);
  void run_at(Time time, EventQueue::Action action);
  /// Waits for a CPU, occupies it for `duration` times `cpu_slowdown`, and runs `action`.
  void run_on_cpu(Time duration, bool is_small, EventQueue::Action action);

  /// Counts memory that the host holds on the scheduler's behalf.
  void add_memory(std::int64_t byte_count);
  void add_client(CoordinatorId coordinator_id, Client& client);
  void erase_work(WorkId work_id);

  [[nodiscard]] std::size_t get_index() const { return index_; }
  [[nodiscard]] bool is_compute_node() const;
  [[nodiscard]] bool is_running() const { return process_ != nullptr; }
  [[nodiscard]] bool is_responsive() const { return is_running() && !is_paused_; }
  /// Returns true if the node holds nothing of any job.
  [[nodiscard]] bool is_idle() const;

  RateLimit disk;
  PageCache page_cache;
  RateLimit outgoing_link;
  RateLimit incoming_link;
  /// When the thread that sends and receives packets has handled those so far.
  Time event_loop_free_time{};
  double cpu_slowdown = 1;
  NodeFigures figures;

 private:
  struct Process;

  std::chrono::nanoseconds get_time() override;
  bool is_cpu_saturated() override;
  std::size_t get_disk_waiter_count() override;
  bool has_stalled_disk() override;
  std::optional<LinkSample> sample_link() override;
  void send_message(const std::string& node_id, std::string message) override;
  void send_payload(const std::string& node_id, std::string message,
                    std::shared_ptr<const Block> payload, SendToken token) override;
  void prepare_job(std::shared_ptr<const JobIdentity> identity,
                   const std::string& coordinator_node_id) override;
  void start_work(WorkRequest request) override;
  void start_shared_scan(std::vector<WorkRequest> requests) override;
  void prefetch_scan(const ScanKey& key, const std::vector<WorkRequest>& requests) override;
  void cancel_work(WorkId work_id) override;
  void push_input_frame(WorkId work_id, Block frame) override;
  void resume_work(WorkId work_id) override;
  void start_merge(MergeRequest request) override;
  void deliver_result_frame(CoordinatorId coordinator_id, Block frame) override;
  void finish_job(CoordinatorId coordinator_id, JobOutcome outcome) override;

  void start_scaled_work(WorkRequest request, double cost_factor);
  [[nodiscard]] SimulatedWork* find_work(WorkId work_id);
  void call_scheduler(const Input& input);
  void schedule_tick(Time delay);
  void start_cpu_slices();
  void check_memory();

  World& world_;
  std::size_t index_;
  std::size_t thread_count_;
  std::unique_ptr<Process> process_;
  std::uint64_t kill_count_ = 0;
  bool is_paused_ = false;
  Time disk_progress_time_{};
};

}  // namespace nearcut::simulation
