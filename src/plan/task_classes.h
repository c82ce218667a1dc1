#pragma once

#include <functional>

#include "plan/query_plan.h"

namespace nearcut {

/// Is called often during a long computation, which its error ends. May be empty.
using InterruptionCheck = std::function<Status()>;

/// Visits at least one task of each class of tasks that need the same memory in every placement.
///
/// A task has a position on each axis. Positions are equivalent if their regions have the same
/// extents, scratch memory and alignment with segments, so the time is proportional to the sum of
/// the axes' position counts, not to their product (journal/memory-bound.md).
[[nodiscard]] Status visit_representative_tasks(const QueryPlan& plan,
                                                const InterruptionCheck& check_interruption,
                                                const std::function<void(TaskId)>& visitor);

}  // namespace nearcut
