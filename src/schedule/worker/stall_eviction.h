#pragma once

#include <map>

#include "schedule/worker/worker_attempt.h"

namespace nearcut::schedule {

/// Returns the youngest of `attempts` that has held unsent output for too long while `blocked_job`
/// lacks memory, or nullptr. journal/dispatch.md explains the limits.
[[nodiscard]] WorkerAttempt* select_stalled_attempt(std::map<WorkId, WorkerAttempt>& attempts,
                                                    const WorkerJob& blocked_job,
                                                    const SchedulerOptions& options);

}  // namespace nearcut::schedule
