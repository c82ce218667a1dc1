#pragma once

#include "plan/query_plan.h"

namespace nearcut {

/// Returns ErrorCode::invalid_argument if `task` or its root requests too many regions. Such work
/// would run for days, and describing it would block a node's scheduler.
[[nodiscard]] Status check_task_region_count(const QueryPlan& plan, TaskId task);

/// Returns the same error if no tiling can avoid it. Requires only the stages of `plan`.
[[nodiscard]] Status check_cell_region_count(const QueryPlan& plan);

}  // namespace nearcut
