#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "schedule/memory_pool.h"
#include "schedule/worker/checkpoint_store.h"
#include "schedule/worker/scan_queue.h"
#include "schedule/worker/worker_attempt.h"
#include "schedule/worker/worker_job.h"

namespace nearcut::schedule {

/// Queues a node's attempts, starts them when a slot and memory are free, and accounts for them
/// until their coordinator releases them and the host holds none of their memory.
class AttemptRunner {
 public:
  using PartialFinder = std::function<const Block*(const WorkerJob&, const Subtree&)>;

  AttemptRunner(NodeContext& context, PartialFinder find_partial)
      : context_(context),
        find_partial_(std::move(find_partial)),
        pool_(context.options.work_pool_bytes) {}

  /// Adopts an orphan of the same task, or queues new work.
  void start_attempt(const std::shared_ptr<WorkerJob>& job, const wire::StartAttempt& command);
  /// These four methods ignore an unknown attempt.
  ///
  /// The partial of a finished task moves to `checkpoints` if they have free memory, so
  /// that it survives the loss of a combiner that has not been checkpointed since.
  void release_attempt(WorkerJob& job, AttemptId attempt_id, CheckpointStore& checkpoints);
  void detach_attempt(const WorkerJob& job, AttemptId attempt_id);
  void add_credit(const WorkerJob& job, const wire::Credit& credit);
  void receive_frame(const WorkerJob& job, const wire::Frame& header, Block frame);
  void discard_orphans(const WorkerJob& job, const Subtree& leaf);

  void handle_output_frame(WorkId work_id, Block frame);
  void handle_input_consumed(WorkId work_id);
  void handle_work_finished(WorkId work_id, const WorkOutcome& outcome);
  void handle_payload_sent(SendToken token);
  /// Fails the attempts that exchange frames with the node.
  void handle_disconnect(const std::string& node_id);
  void handle_tick();

  /// Starts small queries first, then the user with the least usage, then that user's job with the
  /// least usage. Queued work of other jobs on the same segment joins it in a shared scan.
  void start_queued_attempts();

  [[nodiscard]] bool has_free_slot() const;
  /// Returns true if several jobs have work that can share scans.
  [[nodiscard]] bool has_concurrent_scans() const { return scan_counts_by_job_.size() > 1; }
  void add_metrics(SchedulerMetrics& metrics) const;

 private:
  /// Large work beyond what keeps the disks busy would only delay the other work, and could no
  /// longer move to another replica (journal/fault-cost.md).
  [[nodiscard]] std::size_t get_slot_count(bool is_small) const;
  /// A further scan would only wait for a CPU permit, and no task could join it meanwhile.
  [[nodiscard]] bool has_enough_scans() const;
  /// A coordinator that cannot reach this node has given its queued work to others.
  [[nodiscard]] bool is_cut_off(const WorkerJob& job) const;
  [[nodiscard]] WorkerAttempt* find_attached(const WorkerJob& job, AttemptId attempt_id);
  [[nodiscard]] bool adopt_orphan(WorkerJob& job, const wire::StartAttempt& command);
  void enqueue_attempt(WorkerAttempt& attempt);
  void dequeue_attempt(const WorkerAttempt& attempt);
  [[nodiscard]] WorkerAttempt* select_queued_attempt();
  /// Returns `next`, or an attempt of the same user with about the same priority whose scan has
  /// waited longer.
  [[nodiscard]] WorkerAttempt& select_scan_leader(WorkerAttempt& next) const;
  /// Returns `first` and the queued attempts that are to share its scan, for all of which there is
  /// memory. Returns none if memory is short and the processors are busy, so that waiting is free.
  [[nodiscard]] std::vector<WorkerAttempt*> select_scan_members(WorkerAttempt& first);
  void run_attempt(WorkerAttempt& attempt);
  void run_shared_scan(const std::vector<WorkerAttempt*>& members);
  void evict_stalled_attempt();
  void fail_unreachable_attempts(const std::function<bool(const WorkerAttempt&)>& is_unreachable);
  /// Removes the attempt from its job's indices.
  void unlink_attempt(const WorkerAttempt& attempt);

  // These may destroy `attempt`.
  void orphan_attempt(WorkerAttempt& attempt);
  void evict_attempt(WorkerAttempt& attempt);
  void abandon_attempt(WorkerAttempt& attempt);
  /// Sends what the credit permits and updates the accounts.
  void advance_attempt(WorkerAttempt& attempt);

  NodeContext& context_;
  PartialFinder find_partial_;
  MemoryPool pool_;
  std::map<WorkId, WorkerAttempt> attempts_;
  /// The jobs with queued work.
  std::vector<WorkerJob*> waiting_jobs_;
  /// Queued copies of partials, which need memory but no slot.
  std::deque<WorkId> queued_transfer_ids_;
  ScanQueue scan_queue_;
  /// The attempts that have a scan key.
  std::map<const WorkerJob*, int> scan_counts_by_job_;
  /// The attempts that use each slot, by WorkerAttempt::get_scan_id().
  /// Indexed by JobIdentity::is_small.
  std::array<std::map<WorkId, int>, 2> used_slots_;
  /// The same for the attempts that have a scan key.
  std::map<WorkId, int> scan_slots_;
  /// The state at the last tick.
  bool is_cpu_saturated_ = false;
  std::size_t queued_count_ = 0;
  std::size_t running_count_ = 0;
  /// The recent fraction of running work that waits for a local disk.
  double disk_wait_fraction_ = 0;
  /// The attempt that is next and lacks memory, or 0.
  WorkId memory_blocked_work_id_ = 0;
};

}  // namespace nearcut::schedule
