#pragma once

#include "plan/executor.h"

namespace nearcut {

/// Reads and discards the input of `task`, one segment at a time. It continues after
/// ErrorCode::unreadable_segments, so the environment's readers see every unreadable segment.
[[nodiscard]] Status probe_task_input(const QueryPlan& plan, TaskId task,
                                      WorkEnvironment& environment);

}  // namespace nearcut
