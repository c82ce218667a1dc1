#pragma once

#include <functional>
#include <optional>

#include "plan/query_plan.h"

namespace nearcut {

/// Returns the stages after the merge stage, if there are any, for the result segment
/// `result_region`.
[[nodiscard]] std::optional<Pipeline> get_root_pipeline(const QueryPlan& plan,
                                                        const Region& result_region);

/// Returns the stages that the tasks of result segment `result_region` run, without an input
/// window.
[[nodiscard]] Pipeline get_segment_pipeline(const QueryPlan& plan, const Region& result_region);

/// Returns the input windows of the tasks of `segment_pipeline`. Requires a merge stage.
[[nodiscard]] Tiling get_task_windows(const QueryPlan& plan, const Pipeline& segment_pipeline);

[[nodiscard]] Pipeline get_task_pipeline(const QueryPlan& plan, TaskId task);

/// Returns a block of the segment grid that contains the input of result segment `result_region`.
[[nodiscard]] Region get_input_segments(const QueryPlan& plan, const Region& result_region);

}  // namespace nearcut
