#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "plan/merge_tree.h"
#include "plan/query_plan.h"

namespace nearcut {

class TimeReductionPlan;

/// Returns the merge stage if it is a built-in reducer over time, or else nullptr.
[[nodiscard]] const TimeReductionPlan* find_time_reduction(const QueryPlan& plan);

/// The inverse of QueryPlan::get_tile_index().
[[nodiscard]] std::int64_t get_result_segment_id(const QueryPlan& plan, std::int64_t tile_index);

/// Returns the stages after the merge stage, if there are any, for the result segment
/// `result_region`.
[[nodiscard]] std::optional<Pipeline> get_root_pipeline(const QueryPlan& plan,
                                                        const Region& result_region);

/// Returns the stages that the tasks of result segment `result_region` run, without an input
/// window.
[[nodiscard]] Pipeline get_segment_pipeline(const QueryPlan& plan, const Region& result_region);

/// Returns the input windows of the tasks of `segment_pipeline`. Requires a merge stage.
[[nodiscard]] Tiling get_task_windows(const QueryPlan& plan, const Pipeline& segment_pipeline);

/// The output region includes the periods of the task's edge partials.
[[nodiscard]] Pipeline get_task_pipeline(const QueryPlan& plan, TaskId task);

/// Returns the tasks of the adjacent result segments whose partials the only task of `segment_id`
/// also computes (see QueryPlan::has_edge_partials). Such an edge task can still run by itself.
[[nodiscard]] std::vector<TaskId> list_edge_tasks(const QueryPlan& plan, std::int64_t segment_id);

[[nodiscard]] MergeTree build_merge_tree(const QueryPlan& plan, std::int64_t segment_id);

/// Returns a block of the segment grid that contains the input of result segment `result_region`.
[[nodiscard]] Region get_input_segments(const QueryPlan& plan, const Region& result_region);

}  // namespace nearcut
