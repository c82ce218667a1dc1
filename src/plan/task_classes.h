#pragma once

#include <functional>

#include "plan/query_plan.h"
#include "stream/planning_monitor.h"

namespace nearcut {

/// Visits at least one task of each class of tasks that need the same memory in every placement.
///
/// A task has a position on each axis. Positions are equivalent if their regions have the same
/// extents, scratch memory and alignment with segments, so the time is proportional to the sum of
/// the axes' position counts, not to their product (journal/design/memory-bound.md).
///
/// Returns the error of `check_interruption` or check_task_region_count().
[[nodiscard]] Status visit_representative_tasks(const QueryPlan& plan,
                                                const InterruptionCheck& check_interruption,
                                                const std::function<void(TaskId)>& visitor);

}  // namespace nearcut
