#pragma once

#include <string>

#include "plan/query_plan.h"

namespace nearcut {

/// Increase this when a change to a filter, the tiling or the result frames can alter a result's
/// bytes: cursors and nodes of different kernel versions then refuse each other.
inline constexpr int kKernelVersion = 9;

/// Returns a hash of the normal forms of the stages, the selected cells, the dataset versions, the
/// result variables and the tilings of `plan`. It does not depend on how the query is spelled.
[[nodiscard]] std::string compute_computation_id(const QueryPlan& plan);

}  // namespace nearcut
