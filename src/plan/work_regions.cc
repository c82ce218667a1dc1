#include "plan/work_regions.h"

#include <algorithm>
#include <numeric>

#include "filters/time/time_reducer.h"
#include "grid/time_segments.h"
#include "plan/sources.h"
#include "stream/region_traversal.h"

namespace nearcut {
namespace {

/// Stands in for the input of work that needs none, so that it still has a task and a node.
constexpr Region kFirstCell{{0, 1}, 0, {0, 1}, {0, 1}};

Region get_input_bounds(const FilterPlan& filter, const Region& output_region) {
  std::optional<Region> bounds;
  for (const Region& region : filter.get_input_regions(output_region)) {
    if (!region.empty()) {
      bounds = extend_bounds(bounds, region);
    }
  }
  return bounds.value_or(kFirstCell);
}

std::vector<std::int64_t> clip_edges(const std::vector<std::int64_t>& edges, IndexRange range) {
  std::vector<std::int64_t> clipped_edges = {range.begin};
  std::copy(std::ranges::upper_bound(edges, range.begin),
            std::ranges::lower_bound(edges, range.end), std::back_inserter(clipped_edges));
  clipped_edges.push_back(range.end);
  return clipped_edges;
}

std::int64_t count_inner_time_tiles(const QueryPlan& plan) {
  return plan.has_edge_partials ? std::ssize(plan.result_tiling.time_edges) - 1 : 1;
}

/// Returns the whole input window that has all steps of result segment `result_region`, if its task
/// computes edge partials.
std::optional<IndexRange> find_enclosing_window(const QueryPlan& plan, const Region& result_region,
                                                const Pipeline& segment_pipeline) {
  // The later stages may need nothing of a tile.
  if (!plan.has_edge_partials || segment_pipeline.output_region.time != result_region.time) {
    return std::nullopt;
  }
  const IndexRange steps = find_time_reduction(plan)->get_groups().get_ranks(result_region.time);
  if (steps.empty()) {
    return std::nullopt;
  }
  const auto end = std::ranges::upper_bound(plan.task_tiling.time_edges, steps.begin);
  return steps.end <= *end ? std::optional(IndexRange{*std::prev(end), *end}) : std::nullopt;
}

/// Returns `periods` and the other periods that have steps in `window`.
IndexRange extend_periods(const QueryPlan& plan, IndexRange periods, IndexRange window) {
  const TimeGroups& groups = find_time_reduction(plan)->get_groups();
  return {std::min(periods.begin, groups.get_group(window.begin)),
          std::max(periods.end, groups.get_group(window.end - 1) + 1)};
}

}  // namespace

const TimeReductionPlan* find_time_reduction(const QueryPlan& plan) {
  return plan.merge_stage_index ? dynamic_cast<const TimeReductionPlan*>(
                                      plan.stages[*plan.merge_stage_index].plan.get())
                                : nullptr;
}

std::int64_t get_result_segment_id(const QueryPlan& plan, std::int64_t tile_index) {
  const std::int64_t time_count = count_inner_time_tiles(plan);
  const std::int64_t other_count = plan.result_tiling.get_tile_count() / time_count;
  return tile_index % other_count * time_count + tile_index / other_count;
}

std::optional<Pipeline> get_root_pipeline(const QueryPlan& plan, const Region& result_region) {
  const auto stages = std::span(plan.stages).subspan(plan.get_task_stage_count());
  if (stages.empty()) {
    return std::nullopt;
  }
  return Pipeline{stages, result_region};
}

Pipeline get_segment_pipeline(const QueryPlan& plan, const Region& result_region) {
  Pipeline pipeline{std::span(plan.stages).first(plan.get_task_stage_count()), result_region};
  if (const auto root_pipeline = get_root_pipeline(plan, result_region)) {
    std::optional<Region> bounds;
    visit_merged_source_regions(*root_pipeline, [&](const Region& region, double) {
      bounds = extend_bounds(bounds, region);
    });
    pipeline.output_region = bounds.value_or(kFirstCell);
  }
  return pipeline;
}

Tiling get_task_windows(const QueryPlan& plan, const Pipeline& segment_pipeline) {
  const Region bounds =
      get_input_bounds(*segment_pipeline.stages.back().plan, segment_pipeline.output_region);
  return {clip_edges(plan.task_tiling.time_edges, bounds.time),
          {bounds.level_index, bounds.level_index + 1},
          clip_edges(plan.task_tiling.lat_edges, bounds.lat),
          clip_edges(plan.task_tiling.lon_edges, bounds.lon)};
}

Pipeline get_task_pipeline(const QueryPlan& plan, TaskId task) {
  const Region result_region = plan.get_result_region(task.segment_id);
  Pipeline pipeline = get_segment_pipeline(plan, result_region);
  if (plan.merge_stage_index) {
    pipeline.input_window = get_task_windows(plan, pipeline).get_tile(task.task_index);
  }
  if (const auto window = find_enclosing_window(plan, result_region, pipeline)) {
    pipeline.input_window->time = *window;
    pipeline.output_region.time = extend_periods(plan, result_region.time, *window);
  }
  return pipeline;
}

std::vector<TaskId> list_edge_tasks(const QueryPlan& plan, std::int64_t segment_id) {
  std::vector<TaskId> tasks;
  if (!plan.has_edge_partials) {
    return tasks;
  }
  const Region region = plan.get_result_region(segment_id);
  if (const auto window = find_enclosing_window(plan, region, get_segment_pipeline(plan, region))) {
    const IndexRange periods = extend_periods(plan, region.time, *window);
    if (periods.begin < region.time.begin) {
      tasks.push_back({segment_id - 1, plan.get_task_count(segment_id - 1) - 1});
    }
    if (periods.end > region.time.end) {
      tasks.push_back({segment_id + 1, 0});
    }
  }
  return tasks;
}

MergeTree build_merge_tree(const QueryPlan& plan, std::int64_t segment_id) {
  if (!plan.merge_stage_index) {
    return MergeTree();
  }
  const Tiling windows =
      get_task_windows(plan, get_segment_pipeline(plan, plan.get_result_region(segment_id)));
  std::vector<std::int32_t> ordinals(windows.time_edges.size() - 1);
  if (const TimeReductionPlan* reduction = find_time_reduction(plan)) {
    for (std::size_t index = 0; index < ordinals.size(); ++index) {
      ordinals[index] = reduction->get_segment_ordinals()[windows.time_edges[index]];
    }
  } else {
    std::iota(ordinals.begin(), ordinals.end(), 0);
  }
  const std::int64_t tile_count = windows.get_tile_count() / std::ssize(ordinals);
  return {std::move(ordinals), tile_count};
}

Region get_input_segments(const QueryPlan& plan, const Region& result_region) {
  Region region = result_region;
  for (auto stage = plan.stages.rbegin(); stage != plan.stages.rend(); ++stage) {
    region = get_input_bounds(*stage->plan, region);
  }
  const Source& source = plan.sources.front();
  const Dataset& dataset = *source.scan.dataset;
  const Region cells = to_dataset_region(source, region);
  Region segments = get_touched_blocks(dataset, dataset.layout.segment_shape, cells);
  const auto [first, last] =
      std::ranges::minmax(list_time_segments(dataset, cells.time), {}, &TimeSegment::position);
  segments.time = {first.position, last.position + 1};
  return segments;
}

std::int64_t Tiling::get_tile_count() const {
  return (std::ssize(time_edges) - 1) * levels.size() * (std::ssize(lat_edges) - 1) *
         (std::ssize(lon_edges) - 1);
}

Region Tiling::get_tile(std::int64_t tile_index) const {
  const auto take_digit = [&](std::int64_t radix) {
    return std::exchange(tile_index, tile_index / radix) % radix;
  };
  const auto take_range = [&](const std::vector<std::int64_t>& edges) {
    const std::int64_t index = take_digit(std::ssize(edges) - 1);
    return IndexRange{edges[index], edges[index + 1]};
  };
  Region tile;
  tile.lon = take_range(lon_edges);
  tile.lat = take_range(lat_edges);
  tile.level_index = levels.begin + take_digit(levels.size());
  tile.time = take_range(time_edges);
  return tile;
}

std::int64_t QueryPlan::get_tile_index(std::int64_t segment_id) const {
  const std::int64_t time_count = count_inner_time_tiles(*this);
  return segment_id % time_count * (result_tiling.get_tile_count() / time_count) +
         segment_id / time_count;
}

std::int64_t QueryPlan::get_task_count(std::int64_t segment_id) const {
  if (!merge_stage_index) {
    return 1;
  }
  return get_task_windows(*this, get_segment_pipeline(*this, get_result_region(segment_id)))
      .get_tile_count();
}

TaskDescription QueryPlan::describe_task(TaskId task) const {
  Region largest_region = kFirstCell;
  std::int64_t cell_count = 0;
  visit_merged_source_regions(
      get_task_pipeline(*this, task), [&](const Region& region, double request_count) {
        cell_count += static_cast<std::int64_t>(request_count) * region.get_cell_count();
        if (region.get_cell_count() >= largest_region.get_cell_count()) {
          largest_region = region;
        }
      });
  const Dataset& dataset = *sources.front().scan.dataset;
  const BlockShape& shape = dataset.layout.segment_shape;
  const Region region = to_dataset_region(sources.front(), largest_region);
  const auto get_centre = [](IndexRange range) { return range.begin + range.size() / 2; };
  return {.primary_segment = {find_time_segment(dataset, get_centre(region.time)).position,
                              region.level_index, get_centre(region.lat) / shape.lat,
                              get_centre(region.lon) % dataset.grid.lon->size() / shape.lon},
          .input_bytes = cell_count * get_cell_bytes(*stages.front().input_schema)};
}

std::size_t QueryPlan::get_partial_bytes(std::int64_t segment_id) const {
  if (!merge_stage_index) {
    return 0;
  }
  return stages[*merge_stage_index].plan->get_partial_bytes(
      get_segment_pipeline(*this, get_result_region(segment_id)).output_region);
}

}  // namespace nearcut
