#include "plan/position_pruning.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "grid/time_segments.h"
#include "plan/sources.h"
#include "stream/region_traversal.h"

namespace nearcut {
namespace {

/// Returns all cells of one level.
Region get_whole_region(const Grid& grid) {
  return {{0, grid.time->size()}, 0, {0, grid.lat->size()}, {0, grid.lon->size()}};
}

double count_cells(const Region& region) {
  return static_cast<double>(region.time.size()) *
         static_cast<double>(region.lat.size() * region.lon.size());
}

double compute_requested_fraction(const Stage& stage) {
  double cell_count = 0;
  for (const Region& region :
       stage.plan->get_input_regions(get_whole_region(stage.plan->get_output_schema().grid))) {
    cell_count += count_cells(region);
  }
  return std::min(1.0, cell_count / count_cells(get_whole_region(stage.input_schema->grid)));
}

/// Returns the number of segments of one level that the first `stage_count` stages read.
std::int64_t count_read_segments(const QueryPlan& plan, std::size_t stage_count) {
  const Source& source = plan.sources.front();
  const Dataset& dataset = *source.scan.dataset;
  const BlockShape& shape = dataset.layout.segment_shape;
  const std::int64_t tiles_per_row = divide_rounding_up(dataset.grid.lon->size(), shape.lon);
  const std::span stages = std::span(plan.stages).first(stage_count);
  // Each is a tile, and the first and the last time step that a region reads of it.
  std::vector<std::array<std::int64_t, 3>> reads;
  visit_merged_source_regions(
      {stages, get_whole_region(stages.back().plan->get_output_schema().grid)},
      [&](const Region& region, double /*request_count*/) {
        const Region cells = to_dataset_region(source, region);
        const Region tiles = get_touched_blocks(dataset, shape, cells);
        for (std::int64_t row = tiles.lat.begin; row < tiles.lat.end; ++row) {
          for (std::int64_t column = tiles.lon.begin; column < tiles.lon.end; ++column) {
            const std::array read = {row * tiles_per_row + column % tiles_per_row, cells.time.begin,
                                     cells.time.end - 1};
            if (reads.empty() || reads.back() != read) {
              reads.push_back(read);
            }
          }
        }
      });
  std::ranges::sort(reads);
  std::int64_t segment_count = 0;
  std::int64_t current_tile = -1;
  std::int64_t counted_end = 0;
  for (const auto [tile, first_step, last_step] : reads) {
    counted_end = std::exchange(current_tile, tile) == tile ? counted_end : 0;
    for (std::int64_t step = std::max(first_step, counted_end); step <= last_step;
         step = counted_end) {
      counted_end = find_time_segment(dataset, step).time.end;
      ++segment_count;
    }
  }
  return segment_count;
}

}  // namespace

void discount_unselected_cells(QueryPlan& plan) {
  std::size_t stage_count = 0;
  for (std::size_t index = 0; index < plan.stages.size(); ++index) {
    if (!plan.stages[index].traits.selects_positions) {
      continue;
    }
    stage_count = index + 1;
    const double fraction = compute_requested_fraction(plan.stages[index]);
    const auto discount_bytes = [&](std::uint64_t& byte_count) {
      byte_count = static_cast<std::uint64_t>(
          std::max(1.0, std::round(static_cast<double>(byte_count) * fraction)));
    };
    discount_bytes(plan.selected_bytes);
    std::ranges::for_each(std::span(plan.stream_bytes).first(stage_count), discount_bytes);
  }
  if (stage_count > 0) {
    const std::int64_t level_count = plan.stages.front().input_schema->grid.level->size();
    plan.input_segment_count =
        std::max<std::int64_t>(1, count_read_segments(plan, stage_count) * level_count);
  }
}

}  // namespace nearcut
