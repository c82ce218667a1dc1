#pragma once

#include <list>
#include <memory>
#include <optional>

#include "schedule/memory_pool.h"
#include "schedule/worker/worker_job.h"

namespace nearcut::schedule {

/// Holds the transfers of archived partials until the CheckpointArchive has loaded those.
class CheckpointLoader {
 public:
  struct Transfer {
    std::shared_ptr<WorkerJob> job;
    wire::StartExecution command;
  };

  /// A running load reserves its partial in `work_pool`.
  CheckpointLoader(SchedulerContext& context, MemoryPool& work_pool)
      : context_(context), work_pool_(work_pool) {}

  /// Requires the job's plan.
  void add_transfer(Transfer transfer);
  /// Without an `execution_id`, cancels all of the job's transfers.
  void cancel_transfers(const WorkerJob& job, std::optional<ExecutionId> execution_id = {});
  void start_loads();
  /// Releases the load's memory. Returns nothing if its transfer was cancelled.
  [[nodiscard]] std::optional<Transfer> finish_load(WorkId work_id);

 private:
  struct Load {
    /// Absent once a running load is cancelled.
    std::optional<Transfer> transfer;
    std::size_t memory_bytes = 0;
    /// 0 until the load runs.
    WorkId work_id = 0;
  };

  SchedulerContext& context_;
  MemoryPool& work_pool_;
  /// The running ones are first.
  std::list<Load> loads_;
};

}  // namespace nearcut::schedule
