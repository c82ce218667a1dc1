#pragma once

#include <memory>
#include <optional>

#include "plan/reuse/stage_cache.h"

namespace nearcut {

/// Returns the index of the first stage that is a BaselinePlan, if its input has a StreamIdentity.
[[nodiscard]] std::optional<std::size_t> find_baseline_stage(const QueryPlan& plan);

/// Keeps the fields of the baseline of that stage, and replaces the stage. `task` requests
/// `output_region` from it once, and nothing else.
[[nodiscard]] std::unique_ptr<StageCache> create_baseline_cache(const QueryPlan& plan, TaskId task,
                                                                std::size_t stage_index,
                                                                const Region& output_region);

}  // namespace nearcut
