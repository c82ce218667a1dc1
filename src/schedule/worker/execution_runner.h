#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "schedule/memory_pool.h"
#include "schedule/worker/checkpoint_loader.h"
#include "schedule/worker/checkpoint_store.h"
#include "schedule/worker/work_queue.h"
#include "schedule/worker/worker_execution.h"
#include "schedule/worker/worker_job.h"

namespace nearcut::schedule {

/// Owns a node's executions and their memory, from their command
/// until their coordinator releases them and the host holds none of their memory.
class ExecutionRunner {
 public:
  using PartialFinder = std::function<SharedBlock(const WorkerJob&, const Subtree&)>;

  ExecutionRunner(SchedulerContext& context, CheckpointStore& checkpoints,
                  PartialFinder find_partial)
      : context_(context),
        checkpoints_(checkpoints),
        find_partial_(std::move(find_partial)),
        pool_(context.options.work_pool_bytes),
        slots_(context),
        preemption_(context),
        queue_(context, slots_, preemption_) {}

  /// Adopts an orphan of the same task, or queues new work.
  void start_execution(const std::shared_ptr<WorkerJob>& job, const wire::StartExecution& command);
  /// Like start_execution(), for the transfer of a partial that only the CheckpointArchive has.
  void start_archived_transfer(const std::shared_ptr<WorkerJob>& job,
                               const wire::StartExecution& command) {
    loader_.add_transfer({job, command});
  }
  void cancel_archived_transfers(const WorkerJob& job) { loader_.cancel_transfers(job); }
  /// These four methods ignore an unknown execution.
  ///
  /// The partial of a finished task moves to the CheckpointStore if that has free memory, so
  /// that it survives the loss of a combiner that has not been checkpointed since.
  void release_execution(WorkerJob& job, ExecutionId execution_id);
  void detach_execution(const WorkerJob& job, ExecutionId execution_id);
  void add_credit(const WorkerJob& job, const wire::Credit& credit);
  void receive_frame(const WorkerJob& job, const wire::Frame& header, Block frame);
  void discard_orphans(const WorkerJob& job, const Subtree& leaf);
  /// Ends the orphans that run and wait for credit.
  void discard_stalled_orphans(const WorkerJob& job);

  void handle_output_frame(WorkId work_id, Block frame);
  void handle_input_consumed(WorkId work_id);
  void handle_work_finished(WorkId work_id, const WorkOutcome& outcome);
  void handle_scan_prefetched(const ScanKey& key, std::size_t loaded_bytes);
  void handle_work_cached(WorkId work_id);
  void handle_checkpoint_loaded(WorkId work_id, std::optional<Block> partial);
  void handle_payload_sent(SendToken token);
  [[nodiscard]] bool has_merge(WorkId work_id) const { return merger_.has_merge(work_id); }
  void finish_merge(WorkId work_id, Result<Block> parent);
  /// Fails the executions that exchange frames with the node.
  void handle_disconnect(const std::string& node_id);
  void handle_tick();

  /// Starts executions in the order of the WorkQueue until one lacks a slot or memory.
  void start_queued_executions();
  /// Sends the partials that do not wait for a sibling on this node.
  void send_partials();

  /// Adds the partials of the job's finished orphans.
  void list_orphan_partials(const WorkerJob& job, PartialSnapshot& partials) const;
  [[nodiscard]] bool has_free_slot() const;
  [[nodiscard]] ScanQueue& get_scans() { return queue_.get_scans(); }
  [[nodiscard]] const ScanQueue& get_scans() const { return queue_.get_scans(); }
  [[nodiscard]] std::size_t get_scan_job_count() const { return slots_.get_scan_job_count(); }
  void add_metrics(SchedulerMetrics& metrics) const;

 private:
  [[nodiscard]] WorkerExecution* find_attached(const WorkerJob& job, ExecutionId execution_id);
  [[nodiscard]] bool adopt_orphan(WorkerJob& job, const wire::StartExecution& command);
  /// Keeps the partial of a task if the CheckpointStore has room, and reports it.
  void save_partial(WorkerJob& job, const Subtree& leaf, SharedBlock partial);
  void run_execution(WorkerExecution& execution);
  void run_shared_scan(const std::vector<WorkerExecution*>& members);
  [[nodiscard]] std::size_t get_available_bytes(const WorkerExecution& execution) const;
  void evict_for_blocked_execution();
  void fail_unreachable_executions(
      const std::function<bool(const WorkerExecution&)>& is_unreachable);
  /// Removes the execution from its job's indices.
  void unlink_execution(const WorkerExecution& execution);

  // These may destroy `execution`.
  void orphan_execution(WorkerExecution& execution);
  void evict_execution(WorkerExecution& execution);
  void abandon_execution(WorkerExecution& execution);
  /// Sends what the credit permits and updates the accounts.
  void advance_execution(WorkerExecution& execution);

  SchedulerContext& context_;
  CheckpointStore& checkpoints_;
  PartialFinder find_partial_;
  MemoryPool pool_;
  CheckpointLoader loader_{context_, pool_};
  SiblingMerger merger_{context_};
  std::map<WorkId, WorkerExecution> executions_;
  SlotTable slots_;
  MemoryPreemption preemption_;
  WorkQueue queue_;
  /// The execution that is next and lacks memory, or 0.
  WorkId memory_blocked_work_id_ = 0;
};

}  // namespace nearcut::schedule
