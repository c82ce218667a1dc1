#pragma once

#include "plan/query_plan.h"

namespace nearcut {

/// Chooses the merge stage, result segments and tasks of `plan`, whose stages are complete. The
/// choice depends only on the query and its datasets, never on the cluster, because cursors and
/// partials name result segments and tasks by their indices.
void choose_tiling(QueryPlan& plan);

/// Sets the merge stage, and lets every other spatial reducer merge its tiles by itself.
void set_merge_stage(QueryPlan& plan, std::optional<std::size_t> merge_stage_index);

}  // namespace nearcut
