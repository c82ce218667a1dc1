#include "schedule/worker/stall_eviction.h"

#include <set>

namespace nearcut::schedule {
namespace {

using Owner = WorkerAttempt::Owner;

/// Returns how long `attempt` may hold unsent output while another attempt lacks memory.
/// `is_oldest` is true for its job's oldest stalled attempt.
std::optional<Time> get_stall_limit(const WorkerAttempt& attempt, bool is_oldest,
                                    const SchedulerTuning& tuning) {
  constexpr int kStallTimePerBusyTime = 8;
  if (attempt.get_owner() == Owner::orphan) {
    return tuning.orphan_stall_timeout;
  }
  switch (attempt.get_work().output) {
    case WorkOutput::result:
      return std::clamp<Time>(
          kStallTimePerBusyTime * attempt.get_busy_time(), tuning.min_result_stall_timeout,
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

WorkerAttempt* select_stalled_attempt(std::map<WorkId, WorkerAttempt>& attempts,
                                      const WorkerJob& blocked_job,
                                      const SchedulerOptions& options) {
  std::set<const WorkerJob*> stalled_jobs;
  WorkerAttempt* youngest = nullptr;
  for (auto& [work_id, attempt] : attempts) {
    const bool is_attached = attempt.get_owner() == Owner::coordinator;
    if (attempt.get_stall_time() == Time{} || (is_attached && &attempt.get_job() == &blocked_job)) {
      continue;
    }
    const bool is_oldest = is_attached && stalled_jobs.insert(&attempt.get_job()).second;
    const auto limit = get_stall_limit(attempt, is_oldest, options.tuning);
    if (limit && attempt.get_stall_time() > *limit) {
      youngest = &attempt;
    }
  }
  return youngest;
}

}  // namespace nearcut::schedule
