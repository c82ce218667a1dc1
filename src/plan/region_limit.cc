#include "plan/region_limit.h"

#include <algorithm>

#include "plan/work_regions.h"
#include "stream/region_traversal.h"

namespace nearcut {
namespace {

constexpr std::int64_t kMaxTaskRegionCount = std::int64_t{1} << 24;

Status check_region_count(const Pipeline& pipeline) {
  if (count_source_regions(pipeline, kMaxTaskRegionCount) > kMaxTaskRegionCount) {
    return make_error(ErrorCode::invalid_argument,
                      "a task of the query would read more than {} separate regions; a 'stride' in "
                      "time repeats the window of each earlier 'rolling_mean' for every step that "
                      "it keeps, so use fewer such filters, shorter windows or a shorter period",
                      kMaxTaskRegionCount);
  }
  return {};
}

IndexRange get_middle_cell(const Axis& axis) { return {axis.size() / 2, axis.size() / 2 + 1}; }

}  // namespace

Status check_task_region_count(const QueryPlan& plan, TaskId task) {
  if (const auto root = get_root_pipeline(plan, plan.get_result_region(task.segment_id))) {
    NEARCUT_RETURN_IF_ERROR(check_region_count(*root));
  }
  return check_region_count(get_task_pipeline(plan, task));
}

Status check_cell_region_count(const QueryPlan& plan) {
  // Tasks can divide the input of a cell only at a mergeable reducer. `decode` is none.
  const auto reducer = std::ranges::find_if(
      plan.stages, [](const Stage& stage) { return stage.plan->get_merge_axes().any(); });
  const std::span<const Stage> stages(plan.stages.begin(), reducer);
  const Grid& grid = stages.back().plan->get_output_schema().grid;
  return check_region_count(
      {stages,
       {get_middle_cell(*grid.time), 0, get_middle_cell(*grid.lat), get_middle_cell(*grid.lon)}});
}

}  // namespace nearcut
