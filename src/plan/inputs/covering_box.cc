#include "plan/inputs/covering_box.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "filters/geometry/cell_shapes.h"
#include "filters/time/time_axis.h"
#include "grid/axis_factory.h"
#include "grid/date_text.h"
#include "plan/inputs/inherited_box.h"
#include "stream/planning_monitor.h"

namespace nearcut {
namespace {

using Interval = std::array<double, 2>;

const Grid& get_output_grid(const Stage& stage) { return stage.plan->get_output_schema().grid; }

const Grid& get_dataset_grid(const QueryPlan& plan) {
  return plan.sources.front().scan.dataset->grid;
}

double find_max_cell_width(const Axis& axis) {
  double width = 0;
  for (std::size_t index = 0; index < axis.lower_bounds.size(); ++index) {
    width = std::max(width, axis.upper_bounds[index] - axis.lower_bounds[index]);
  }
  return width;
}

bool has_cell_edges(const Axis& axis, AxisKind kind) {
  return has_kind(axis, kind) && !axis.lower_bounds.empty();
}

/// Returns the union of `extent` and the cells of the native `grid` that overlap it.
GeographicExtent add_overlapping_cells(const Grid& grid, const GeographicExtent& extent) {
  const auto crosses_edge = [&](const GeographicExtent& cells) {
    return extent.overlaps_extent(cells) && !extent.contains_extent(cells);
  };
  const auto shapes = std::make_unique<TileShapes>();
  GeographicExtent united = extent;
  visit_tiles(grid, [&](const TileWindow& window) {
    if (!crosses_edge(get_geometry(grid).get_cell_extent(window.tile_index))) {
      return;
    }
    poll_planning_interruption();
    shapes->load_tile(grid, window);
    std::vector extents = {united};
    for (std::int64_t row = window.rows.begin; row < window.rows.end; ++row) {
      for (std::int64_t column = window.columns.begin; column < window.columns.end; ++column) {
        if (shapes->is_excluded(row, column)) {
          continue;
        }
        if (const GeographicExtent cell = compute_cell_extent(shapes->get_corners(row, column));
            crosses_edge(cell)) {
          extents.push_back(cell);
        }
      }
    }
    united = unite_extents(std::move(extents));
  });
  const double shift = kFullCircle * std::round((extent.west - united.west) / kFullCircle);
  return {united.south, united.north, united.west + shift, united.east + shift};
}

/// How far beyond an output cell the stored cells lie from which a plan computes it.
struct HorizontalMargin {
  double lat_degrees = 0;
  double lon_degrees = 0;
  /// Follows those: the rings of cells of a native grid.
  std::int64_t native_ring_count = 0;
  bool combines_cells = false;
  bool has_stride = false;

  /// Adds `cell_count` cells of `grid`. A bilinear tap has its centre up to one cell away, and its
  /// far edge half a cell more. Likewise, the nearest native centre may be in the second ring.
  void add_cells(const Grid& grid, std::int64_t cell_count) {
    if (has_geometry(grid)) {
      native_ring_count += cell_count + 1;
    } else if (!is_swath(grid)) {
      lat_degrees += (static_cast<double>(cell_count) + 0.5) * find_max_cell_width(*grid.lat);
      lon_degrees += (static_cast<double>(cell_count) + 0.5) * find_max_cell_width(*grid.lon);
    }
  }
};

HorizontalMargin compute_horizontal_margin(const QueryPlan& input) {
  HorizontalMargin margin;
  const Grid* cells = &get_dataset_grid(input);
  for (const Stage& stage : input.stages) {
    const FilterTraits& traits = stage.traits;
    const Grid& output = get_output_grid(stage);
    const std::int64_t halo = traits.is_external ? traits.halo : (traits.combines_cells ? 1 : 0);
    if (halo > 0 && has_box_axis(output, AxisKind::lat) && has_box_axis(output, AxisKind::lon)) {
      margin.combines_cells = true;
      margin.add_cells(*cells, halo);
    }
    if (traits.resamples_cells) {
      margin.has_stride |= !traits.combines_cells;
      cells = &output;
    }
  }
  return margin;
}

void widen_area(const Grid& stream, const QueryPlan& input, bool is_required, Box& box) {
  const Grid& result = get_output_grid(input.stages.back());
  const bool has_lat =
      has_cell_edges(*stream.lat, AxisKind::lat) && has_box_axis(result, AxisKind::lat);
  const bool has_lon =
      has_cell_edges(*stream.lon, AxisKind::lon) && has_box_axis(result, AxisKind::lon);
  HorizontalMargin margin = compute_horizontal_margin(input);
  if (!(box.lat && has_lat) && !(box.lon && has_lon)) {
    return;
  }
  if (!margin.combines_cells) {
    if (!is_required) {
      return;
    }
    margin.add_cells(get_dataset_grid(input), 0);
  } else if (margin.has_stride) {
    // A stride counts from the first cell of the box.
    box.lat = box.lon = std::nullopt;
    return;
  }
  GeographicExtent extent{-90, 90, -180, 180};
  if (has_lat) {
    extent.south = std::max(stream.lat->lower_bounds.front() - margin.lat_degrees, -90.0);
    extent.north = std::min(stream.lat->upper_bounds.back() + margin.lat_degrees, 90.0);
  }
  if (has_lon) {
    extent.west = stream.lon->lower_bounds.front() - margin.lon_degrees;
    extent.east =
        std::min(stream.lon->upper_bounds.back() + margin.lon_degrees, extent.west + kFullCircle);
  }
  for (std::int64_t ring = 0; ring < margin.native_ring_count; ++ring) {
    extent = add_overlapping_cells(get_dataset_grid(input), extent);
  }
  if (box.lat && has_lat) {
    box.lat = {extent.south, extent.north};
  }
  if (box.lon && has_lon) {
    constexpr double kMinGapDegrees = 1e-6;
    box.lon = extent.east - extent.west < kFullCircle - kMinGapDegrees
                  ? std::optional(Interval{extent.west, extent.east})
                  : std::nullopt;
  }
}

/// Returns whether `stage` combines time steps into periods.
bool forms_periods(const Stage& stage) {
  const std::shared_ptr<const Axis>& time = get_output_grid(stage).time;
  return time != stage.input_schema->grid.time && !stage.traits.is_cellwise &&
         !stage.traits.time_stride && has_cell_edges(*time, AxisKind::time);
}

/// Returns the last time that is not in the period which starts at `end`.
double get_time_before(double end) {
  constexpr double kResolutionSeconds = 1e-3;
  return end - kResolutionSeconds;
}

/// Moves each end of the inclusive `times` that lies in one of `periods` to that period's edge.
Interval round_to_periods(const Axis& periods, Interval times) {
  for (const std::size_t end : {0, 1}) {
    const std::size_t step =
        std::ranges::upper_bound(periods.upper_bounds, times[end]) - periods.upper_bounds.begin();
    if (step < periods.lower_bounds.size() && periods.lower_bounds[step] <= times[end]) {
      times[end] = end == 0 ? periods.lower_bounds[step]
                            : std::max(times[1], get_time_before(periods.upper_bounds[step]));
    }
  }
  return times;
}

/// Adds `step_count` steps of the stored `series` to each end of `times`.
Interval add_stored_steps(const Axis& series, std::int64_t step_count, Interval times) {
  const auto get_midpoint = [&](std::int64_t step) {
    return get_step_midpoint(series, std::clamp<std::int64_t>(step, 0, series.size() - 1));
  };
  step_count = std::min(step_count, series.size());
  return {std::min(times[0], get_midpoint(count_steps_before(series, times[0]) - step_count)),
          std::max(times[1], get_midpoint(count_steps_before(series, times[1]) + step_count))};
}

/// Leaves an end open that has no step of `dataset_grid` beyond it.
DateBounds format_bounds(const Grid& dataset_grid, Interval times) {
  const Axis& series = *dataset_grid.time;
  const auto format_end = [&](double time, bool is_open) {
    return is_open ? "" : format_time_bound(dataset_grid.calendar, time);
  };
  return {format_end(times[0], times[0] <= get_step_midpoint(series, 0)),
          format_end(times[1], times[1] >= get_step_midpoint(series, series.size() - 1))};
}

Status widen_time(const Grid& stream, const QueryPlan& input, bool is_required,
                  CoveringBox& covering) {
  const Axis& steps = *stream.time;
  const Grid& dataset_grid = get_dataset_grid(input);
  const std::vector<Stage>& stages = input.stages;
  const bool combines_steps = std::ranges::any_of(stages, [](const Stage& stage) {
    return stage.traits.time_halo > 0 || forms_periods(stage);
  });
  if (!covering.box.time || !has_kind(steps, AxisKind::time) ||
      !has_box_axis(get_output_grid(stages.back()), AxisKind::time) ||
      !(combines_steps || is_required)) {
    return {};
  }
  Interval times = {get_step_midpoint(steps, 0), get_step_midpoint(steps, steps.size() - 1)};
  if (!steps.lower_bounds.empty()) {
    times = {steps.lower_bounds.front(),
             std::max(times[1], get_time_before(steps.upper_bounds.back()))};
  }
  NEARCUT_ASSIGN_OR_RETURN(const TimePeriod box_period,
                           parse_time_bounds(stream.calendar, *covering.box.time));
  const Interval box_times = {std::min(times[0], box_period.inclusive_min),
                              std::max(times[1], get_time_before(box_period.exclusive_max))};
  for (auto stage = stages.rbegin(); stage != stages.rend(); ++stage) {
    const auto period_stage = std::find_if(stage, stages.rend(), forms_periods);
    const Axis* periods =
        period_stage != stages.rend() ? get_output_grid(*period_stage).time.get() : nullptr;
    if (const std::int64_t halo = stage->traits.time_halo; halo > 0 && periods != nullptr) {
      const double margin = static_cast<double>(halo) * find_max_cell_width(*periods);
      times = {times[0] - margin, times[1] + margin};
    } else if (halo > 0) {
      times = add_stored_steps(*dataset_grid.time, halo + 1, times);
    }
    if (stage->traits.has_default_baseline) {
      const Interval baseline =
          periods != nullptr ? round_to_periods(*periods, box_times) : box_times;
      covering.baseline = format_bounds(dataset_grid, baseline);
      times = {std::min(times[0], baseline[0]), std::max(times[1], baseline[1])};
    }
    if (stage == period_stage) {
      times = round_to_periods(*periods, times);
    }
    if (combines_steps && stage->traits.time_stride > 1) {
      times[0] = -HUGE_VAL;
    }
  }
  covering.box.time = format_bounds(dataset_grid, times);
  return {};
}

}  // namespace

Result<CoveringBox> compute_covering_box(const Box& box, const Grid& stream, const QueryPlan& input,
                                         bool widens_all_axes) {
  CoveringBox covering{box};
  widen_area(stream, input, widens_all_axes, covering.box);
  NEARCUT_RETURN_IF_ERROR(widen_time(stream, input, widens_all_axes, covering));
  return covering;
}

}  // namespace nearcut
