#pragma once

#include <memory>

#include "plan/reuse/stage_cache.h"

namespace nearcut {

/// Keeps the partial of `task`, whose stages are `pipeline`, and replaces the merge stage. The key
/// of a reduction over time holds no box, version or other period if its input has a
/// StreamIdentity. Any other partial serves only the same query on the same versions. Returns null
/// if keeping it does not pay.
[[nodiscard]] std::unique_ptr<StageCache> create_partial_cache(const QueryPlan& plan, TaskId task,
                                                               const Pipeline& pipeline);

}  // namespace nearcut
