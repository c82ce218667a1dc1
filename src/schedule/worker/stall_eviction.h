#pragma once

#include <map>

#include "schedule/worker/worker_execution.h"

namespace nearcut::schedule {

/// Returns the youngest of `executions` that has held unsent output for too long while
/// `blocked_job` lacks memory, or nullptr. journal/design/dispatch.md explains the limits.
[[nodiscard]] WorkerExecution* select_stalled_execution(
    std::map<WorkId, WorkerExecution>& executions, const WorkerJob& blocked_job,
    const SchedulerOptions& options);

}  // namespace nearcut::schedule
