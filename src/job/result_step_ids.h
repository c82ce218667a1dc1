#pragma once

#include <cstdint>
#include <vector>

#include "plan/query_plan.h"

namespace nearcut {

/// Returns a hash for each time step that the first `stage_count` stages of `plan` output. It
/// covers all that the step's bits depend on, but no dataset version, so equal hashes in two plans
/// mean equal steps. None is 0.
[[nodiscard]] std::vector<std::uint64_t> compute_result_step_ids(const QueryPlan& plan,
                                                                 std::size_t stage_count);

}  // namespace nearcut
