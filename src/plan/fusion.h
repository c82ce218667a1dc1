#pragma once

#include <cstddef>
#include <memory>

#include "plan/query_plan.h"

namespace nearcut {

/// Sets QueryPlan::fused_stages if the chain and the dataset allow the fused path of
/// filters/regrid/compressed_rows.h. Follows push_down_predicates().
void fuse_stages(QueryPlan& plan);

/// Returns `pipeline` without the stages that a FusedSource replaces, if it has them and the next
/// one. The result has the same source regions and output.
[[nodiscard]] Pipeline fuse_pipeline(const QueryPlan& plan, Pipeline pipeline);

/// Returns true if the first `stage_count` stages run as a fused pipeline.
[[nodiscard]] bool is_prefix_fused(const QueryPlan& plan, std::size_t stage_count);

/// Sets the input bytes of the replaced stages. `statistics` has an element per stage of the plan.
void derive_fused_statistics(const QueryPlan& plan, std::span<StageStatistics> statistics);

}  // namespace nearcut
