#include "filters/regrid/target_grid.h"

#include <algorithm>
#include <cmath>

#include "filters/common/gather.h"
#include "filters/regrid/axis_weights.h"
#include "grid/axis_factory.h"
#include "grid/box.h"
#include "stream/planning_monitor.h"

namespace nearcut {
namespace {

/// Keeps the edge numbers exact in float64.
constexpr double kMinResolution = 1e-6;
constexpr double kDivisibilityTolerance = 1e-9;
/// The coordinates, taps and weights for one cell of a target axis.
constexpr std::size_t kPlanBytesPerTargetCell = 120;
constexpr std::size_t kTargetCellsPerReservation = 1024;

/// A uniform axis whose cell k spans [k, k + 1] * resolution.
struct RegularCells {
  double resolution = 0;
  IndexRange cell_numbers;
};

RegularCells find_covering_cells(const Axis& source, double resolution) {
  return {resolution,
          {static_cast<std::int64_t>(std::floor(source.lower_bounds.front() / resolution)),
           static_cast<std::int64_t>(std::ceil(source.upper_bounds.back() / resolution))}};
}

/// Starts with the first cell whose centre is east of the source's western edge, and not west of
/// `box`.
Result<RegularCells> find_whole_circle_cells(const Axis& source, const Box& box,
                                             double resolution) {
  const double cell_count = std::round(kFullCircle / resolution);
  if (!is_divisor_of_circle(resolution)) {
    return make_error(
        ErrorCode::invalid_argument,
        "filter 'regrid': resolution={} must divide 360, because the selection covers "
        "all longitudes; the nearest valid resolution is {}",
        resolution, kFullCircle / cell_count);
  }
  const double exact_resolution = kFullCircle / cell_count;
  const double west = source.lower_bounds.front();
  const double tolerance =
      std::min(get_coordinate_tolerance(source), get_coordinate_tolerance(source, resolution));
  double first_number = std::floor((west + tolerance) / exact_resolution + 0.5);
  if (box.lon && box.lon->front() < source.upper_bounds.front()) {
    first_number =
        std::max(first_number, std::ceil((box.lon->front() - tolerance) / exact_resolution - 0.5));
  }
  const auto first = static_cast<std::int64_t>(first_number);
  return RegularCells{exact_resolution, {first, first + static_cast<std::int64_t>(cell_count)}};
}

/// Keeps the cells that overlap `source` and `box`, after clipping their edges to +-`edge_limit`.
Result<Axis> make_overlapping_cells(const Axis& source, const Box& box, const RegularCells& cells,
                                    double edge_limit) {
  const bool is_modular = source.name == "lon" && is_divisor_of_circle(cells.resolution);
  const SourceAxis source_axis(source, source.overlap_tolerance, is_modular);
  const auto get_edge = [&](std::int64_t number) {
    return std::clamp(static_cast<double>(number) * cells.resolution, -edge_limit, edge_limit);
  };
  const BoxExtent extent = find_box_extent(source, box);
  Axis axis;
  for (std::int64_t number = cells.cell_numbers.begin; number < cells.cell_numbers.end; ++number) {
    const double lower = get_edge(number);
    const double upper = get_edge(number + 1);
    if (extent.overlaps_cell(lower, upper) &&
        !source_axis.compute_overlap_taps(lower, upper).empty()) {
      axis.values.push_back((lower + upper) / 2);
      axis.lower_bounds.push_back(lower);
      axis.upper_bounds.push_back(upper);
      if (axis.values.size() % kTargetCellsPerReservation == 0) {
        reserve_planning_table(kPlanBytesPerTargetCell * axis.values.size());
      }
    }
  }
  if (axis.values.empty()) {
    return make_error(ErrorCode::invalid_argument,
                      "filter 'regrid': at resolution={}, no target cell overlaps a source cell on "
                      "axis '{}' by the {} degrees that its coordinates resolve",
                      cells.resolution, source.name, get_coordinate_tolerance(source));
  }
  return axis;
}

Status check_target_size(double resolution, std::int64_t row_count, std::int64_t column_count) {
  if (std::max(row_count, column_count) > kMaxTargetAxisSize ||
      row_count * column_count > kMaxTargetCellCount) {
    return make_error(ErrorCode::invalid_argument,
                      "filter 'regrid': resolution={} gives a target grid of {} x {} cells; the "
                      "limits are {} cells per axis and {} in all",
                      resolution, row_count, column_count, kMaxTargetAxisSize, kMaxTargetCellCount);
  }
  return {};
}

/// Returns the cells `range` of the longitude axis `target`. The range may wrap around its end.
/// Omits the cells whose centre is in a gap of `source`, unless all are.
Axis crop_longitudes(const Axis& source, const Axis& target, IndexRange range) {
  std::vector<std::int64_t> indices;
  for (std::int64_t index = range.begin; index < range.end; ++index) {
    indices.push_back(wrap_index(index, target.size()));
  }
  const SourceAxis source_axis(source, std::max(source.overlap_tolerance, target.overlap_tolerance),
                               /*is_repeated=*/true);
  const auto is_in_gap = [&](std::int64_t index) {
    const double first = source.values.front();
    return source_axis
        .compute_nearest_taps(first + std::remainder(target.values[index] - first, kFullCircle))
        .empty();
  };
  if (has_gaps(source) && !std::ranges::all_of(indices, is_in_gap)) {
    std::erase_if(indices, is_in_gap);
  }
  std::ranges::sort(indices);
  Axis axis = gather_axis(target, indices);
  axis.is_periodic =
      target.is_periodic && indices.front() == 0 && indices.back() + 1 == target.size();
  return axis;
}

}  // namespace

bool is_divisor_of_circle(double resolution) {
  return std::abs(std::round(kFullCircle / resolution) * resolution / kFullCircle - 1) <=
         kDivisibilityTolerance;
}

Result<Grid> make_regular_target_grid(const Grid& source, const Box& box, double resolution) {
  if (!(resolution >= kMinResolution && resolution <= kFullCircle)) {
    return make_error(ErrorCode::invalid_argument,
                      "filter 'regrid': resolution={} must be between {} and 360 degrees",
                      resolution, kMinResolution);
  }
  const RegularCells rows = find_covering_cells(*source.lat, resolution);
  RegularCells columns = find_covering_cells(*source.lon, resolution);
  const bool repeats_cells =
      is_divisor_of_circle(resolution) &&
      static_cast<double>(columns.cell_numbers.size()) > std::round(kFullCircle / resolution);
  if (source.lon->is_periodic || repeats_cells) {
    NEARCUT_ASSIGN_OR_RETURN(columns, find_whole_circle_cells(*source.lon, box, resolution));
  }
  NEARCUT_RETURN_IF_ERROR(
      check_target_size(resolution, rows.cell_numbers.size(), columns.cell_numbers.size()));
  NEARCUT_ASSIGN_OR_RETURN(Axis lat, make_overlapping_cells(*source.lat, box, rows, 90));
  NEARCUT_ASSIGN_OR_RETURN(Axis lon, make_overlapping_cells(*source.lon, box, columns, HUGE_VAL));
  lon = make_longitude_axis(std::move(lon));
  // Cells that do not divide the circle can extend beyond one turn.
  lon.is_periodic = std::abs((lon.upper_bounds.back() - lon.lower_bounds.front()) / kFullCircle -
                             1) <= kDivisibilityTolerance;
  Grid grid = source;
  grid.lat = std::make_shared<Axis>(make_latitude_axis(std::move(lat)));
  grid.lon = std::make_shared<Axis>(std::move(lon));
  return grid;
}

Result<Grid> make_dataset_target_grid(const Grid& source, const Box& box, const Grid& target,
                                      bool is_cropped) {
  const auto get_crop_bounds = [&](const Axis& axis) {
    return find_box_extent(axis, box).clip_axis(axis);
  };
  const Result<Selection> selection = select_box(
      target, is_cropped
                  ? Box{.lat = get_crop_bounds(*source.lat), .lon = get_crop_bounds(*source.lon)}
                  : Box());
  if (!selection) {
    return make_error(ErrorCode::invalid_argument,
                      "filter 'regrid': cannot crop the target grid: {}",
                      selection.error().message);
  }
  return Grid{
      source.calendar, source.time, source.level, selection->grid.lat,
      is_cropped ? std::make_shared<Axis>(crop_longitudes(*source.lon, *target.lon, selection->lon))
                 : target.lon};
}

}  // namespace nearcut
