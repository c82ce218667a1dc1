#pragma once

#include <memory>

#include "plan/reuse/stage_cache.h"

namespace nearcut {

/// Keeps the output of a chain's prefix, which ends with the regrid at `stage_index`, per time
/// step. It follows the regrid as a further stage, whose input is only what the store lacks.
/// `regions` are those that `task` requests from the regrid. Returns null if keeping them does not
/// pay.
[[nodiscard]] std::unique_ptr<StageCache> create_field_cache(const QueryPlan& plan, TaskId task,
                                                             std::size_t stage_index,
                                                             std::vector<Region> regions);

}  // namespace nearcut
