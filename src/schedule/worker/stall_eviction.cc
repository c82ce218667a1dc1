#include "schedule/worker/stall_eviction.h"

#include <set>

namespace nearcut::schedule {
namespace {

using Owner = WorkerExecution::Owner;

/// Returns how long `execution` may hold unsent output while another execution lacks memory.
/// `is_oldest` is true for its job's oldest stalled execution.
std::optional<Time> get_stall_limit(const WorkerExecution& execution, bool is_oldest,
                                    const SchedulerTuning& tuning) {
  constexpr int kStallTimePerBusyTime = 8;
  if (execution.get_owner() == Owner::orphan) {
    return tuning.orphan_stall_timeout;
  }
  switch (execution.get_work().output) {
    case WorkOutput::result:
      return std::clamp<Time>(
          kStallTimePerBusyTime * execution.get_busy_time(), tuning.min_result_stall_timeout,
          is_oldest ? tuning.oldest_result_stall_timeout : tuning.max_result_stall_timeout);
    case WorkOutput::cut_stream:
      // A cut stream restarts from its first frame, so one of them must always continue.
      return is_oldest ? std::nullopt : std::optional<Time>(tuning.cut_stream_stall_timeout);
    case WorkOutput::partial:
      break;
  }
  return std::nullopt;
}

}  // namespace

WorkerExecution* select_stalled_execution(std::map<WorkId, WorkerExecution>& executions,
                                          const WorkerJob& blocked_job,
                                          const SchedulerOptions& options) {
  std::set<const WorkerJob*> stalled_jobs;
  WorkerExecution* youngest = nullptr;
  for (auto& [work_id, execution] : executions) {
    const bool is_attached = execution.get_owner() == Owner::coordinator;
    if (execution.get_stall_time() == Time{} ||
        (is_attached && &execution.get_job() == &blocked_job)) {
      continue;
    }
    const bool is_oldest = is_attached && stalled_jobs.insert(&execution.get_job()).second;
    const auto limit = get_stall_limit(execution, is_oldest, options.tuning);
    if (limit && execution.get_stall_time() > *limit) {
      youngest = &execution;
    }
  }
  return youngest;
}

}  // namespace nearcut::schedule
