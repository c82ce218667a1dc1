#include "grid/box.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <ranges>

#include "base/text.h"
#include "grid/axis_factory.h"
#include "grid/coordinates.h"
#include "grid/geometry/native_grid.h"

namespace nearcut {
namespace {

using Bounds = std::array<double, 2>;

constexpr double kMaxLongitudeBound = 1e6;
/// Covers the float64 rounding of a decimal longitude that is written in the other convention.
constexpr double kConventionTolerance = 2e-13;

/// Less than half the distance to a neighbour, so that a bound equals at most one cell centre.
double get_cell_tolerance(const Axis& axis, std::int64_t index) {
  constexpr double kMaxSpacingFraction = 0.49;
  double tolerance =
      get_coordinate_tolerance(axis, axis.upper_bounds[index] - axis.lower_bounds[index]);
  for (const std::int64_t neighbour : {index - 1, index + 1}) {
    if (neighbour >= 0 && neighbour < axis.size()) {
      tolerance = std::min(
          tolerance, kMaxSpacingFraction * std::abs(axis.values[neighbour] - axis.values[index]));
    }
  }
  return tolerance;
}

/// Returns the first index of `axis` for which `is_before` is false.
template <typename Predicate>
std::int64_t find_partition_index(const Axis& axis, const Predicate& is_before) {
  const auto indices = std::views::iota(std::int64_t{0}, axis.size());
  return static_cast<std::int64_t>(std::ranges::partition_point(indices, is_before) -
                                   indices.begin());
}

std::string describe_extent(const Grid& grid) {
  std::vector<std::string> parts;
  for (const Axis* axis : list_axes(grid)) {
    if (axis->is_dimension) {
      parts.push_back(fmt::format("{} {} to {}", axis->name, format_coordinate(grid, *axis, 0),
                                  format_coordinate(grid, *axis, axis->size() - 1)));
    }
  }
  if (has_geometry(grid)) {
    const GeographicExtent extent = find_centre_extent(grid);
    parts.push_back(fmt::format("lat {:.6g} to {:.6g}, lon {:.6g} to {:.6g}", extent.south,
                                extent.north, extent.west, extent.east));
  }
  return parts.empty() ? "a single value" : join_names(parts);
}

/// An empty string leaves that end of the range open.
Result<IndexRange> find_time_range(const Grid& grid, const std::array<std::string, 2>& bounds) {
  const Axis& time = *grid.time;
  const auto find_steps = [&](TimePeriod period, const auto& get_time) {
    const auto count_steps_before = [&](double limit) {
      return find_partition_index(time,
                                  [&](std::int64_t step) { return get_time(time, step) < limit; });
    };
    return IndexRange{count_steps_before(period.inclusive_min),
                      count_steps_before(period.exclusive_max)};
  };
  const auto get_coordinate = [](const Axis& axis, std::int64_t step) { return axis.values[step]; };
  bool are_bounds_coordinates = true;
  for (const std::string& bound : bounds) {
    if (!bound.empty()) {
      NEARCUT_ASSIGN_OR_RETURN(const TimePeriod period, parse_time_period(grid.calendar, bound));
      are_bounds_coordinates &= period.exclusive_max - period.inclusive_min < kSecondsPerDay &&
                                !find_steps(period, get_coordinate).empty();
    }
  }
  NEARCUT_ASSIGN_OR_RETURN(const TimePeriod extent, parse_time_bounds(grid.calendar, bounds));
  const IndexRange labelled = find_steps(extent, get_coordinate);
  const IndexRange centred = find_steps(extent, get_step_midpoint);
  // "2020-01-01" names the monthly mean that has this coordinate.
  const bool names_longer_step =
      centred.empty() && labelled.size() == 1 &&
      extent.exclusive_max - extent.inclusive_min <
          (time.upper_bounds[labelled.begin] - time.lower_bounds[labelled.begin]) / 2;
  return are_bounds_coordinates || names_longer_step ? labelled : centred;
}

/// Accepts `bounds` in either order. No selected index precedes `first_candidate`.
IndexRange find_coordinate_range(const Axis& axis, const Bounds& bounds,
                                 double (*get_tolerance)(const Axis&, std::int64_t),
                                 std::int64_t first_candidate = 0) {
  const auto is_selected = [&](std::int64_t index) {
    const double tolerance = get_tolerance(axis, index);
    return std::ranges::min(bounds) - axis.values[index] <= tolerance &&
           axis.values[index] - std::ranges::max(bounds) <= tolerance;
  };
  IndexRange range{first_candidate};
  while (range.begin < axis.size() && !is_selected(range.begin)) {
    ++range.begin;
  }
  range.end = range.begin;
  while (range.end < axis.size() && is_selected(range.end)) {
    ++range.end;
  }
  return range;
}

/// Reversed bounds, as in month [12, 2], would mean a range that wraps.
Result<IndexRange> find_result_cells(const Axis& axis, const Bounds& bounds) {
  if (bounds[0] > bounds[1]) {
    return make_error(ErrorCode::invalid_argument,
                      "box {} [{}, {}] has its bounds in descending order; a box cannot wrap along "
                      "this axis, but the filter 'select_steps' takes any months, seasons or days",
                      axis.name, bounds[0], bounds[1]);
  }
  return find_coordinate_range(axis, bounds, get_level_tolerance);
}

/// Compares the centre of cell `index`, plus 360 * `turn`, with `bound`.
std::partial_ordering compare_longitude(const Axis& axis, std::int64_t index, std::int64_t turn,
                                        double bound) {
  const double distance = axis.values[index] - (bound - kFullCircle * static_cast<double>(turn));
  return std::abs(distance) <= std::max(get_cell_tolerance(axis, index), kConventionTolerance)
             ? std::partial_ordering::equivalent
             : distance <=> 0;
}

/// Returns the cells whose centre equals `bound` on the axis repeated around the circle, where
/// index i + size is 360 degrees east of index i. An empty range marks the position of `bound`.
IndexRange locate_longitude(const Axis& axis, double bound) {
  auto turn = static_cast<std::int64_t>(std::floor((bound - axis.values.front()) / kFullCircle));
  std::int64_t cell = find_partition_index(
      axis, [&](std::int64_t index) { return compare_longitude(axis, index, turn, bound) < 0; });
  if (cell == axis.size()) {
    cell = 0;
    ++turn;
  }
  const std::int64_t index = turn * axis.size() + cell;
  return {index, index + (compare_longitude(axis, cell, turn, bound) == 0 ? 1 : 0)};
}

Status check_longitude_bounds(const Bounds& bounds) {
  const auto [west, east] = bounds;
  if (!(std::abs(west) <= kMaxLongitudeBound && std::abs(east) <= kMaxLongitudeBound)) {
    return make_error(ErrorCode::invalid_argument,
                      "box lon [{}, {}] is out of range: the magnitude of a bound is at most {}",
                      west, east, kMaxLongitudeBound);
  }
  return {};
}

/// Returns indices on the repeated axis of locate_longitude().
Result<IndexRange> find_longitude_range(const Axis& axis, const Bounds& bounds) {
  NEARCUT_RETURN_IF_ERROR(check_longitude_bounds(bounds));
  const auto [west, east] = bounds;
  const std::int64_t begin = locate_longitude(axis, west).begin;
  const double span = east - west;
  if (span >= kFullCircle || std::abs(std::abs(span) - kFullCircle) <= kConventionTolerance) {
    return IndexRange{begin, begin + axis.size()};
  }
  const auto added_turns = static_cast<std::int64_t>(std::ceil(-span / kFullCircle));
  const std::int64_t end = locate_longitude(axis, east).end + added_turns * axis.size();
  return IndexRange{begin, std::min(end, begin + axis.size())};
}

/// Returns the result of `find_range(bounds)`, or the whole axis without `bounds`.
template <typename Bound, typename RangeFinder>
Result<IndexRange> select_range(const Grid& grid, AxisKind kind,
                                const std::optional<std::array<Bound, 2>>& bounds,
                                const RangeFinder& find_range) {
  const Axis& axis = *list_axes(grid)[static_cast<std::size_t>(get_grid_axis(kind))];
  if (!bounds) {
    return IndexRange{0, axis.size()};
  }
  if (!is_dimension_of_kind(axis, kind)) {
    return make_error(ErrorCode::invalid_argument,
                      "box has bounds for '{}', but the dataset has no such axis; its extent is {}",
                      get_axis_name(kind), describe_extent(grid));
  }
  const Result<IndexRange> range = find_range(*bounds);
  if (range && range->empty()) {
    const bool is_position =
        (*bounds)[0] == (*bounds)[1] && (kind == AxisKind::lat || kind == AxisKind::lon);
    return make_error(
        ErrorCode::invalid_argument,
        "empty selection: box {} [{}, {}] contains no cell centre; the dataset's extent is {}{}",
        axis.name, (*bounds)[0], (*bounds)[1], describe_extent(grid),
        is_position ? "; the filter 'point' selects the nearest cell" : "");
  }
  return range;
}

/// Indices outside the axis denote longitudes whole turns away.
std::shared_ptr<const Axis> slice_axis(const std::shared_ptr<const Axis>& axis, IndexRange range) {
  const std::int64_t size = axis->size();
  if (range == IndexRange{0, size}) {
    return axis;
  }
  const auto slice_values = [&](const std::vector<double>& values, double offset_per_turn) {
    std::vector<double> slice;
    slice.reserve(values.empty() ? 0 : range.size());
    for (std::int64_t index = range.begin; index < range.end && !values.empty(); ++index) {
      const std::int64_t cell_index = wrap_index(index, size);
      const std::int64_t turn = (index - cell_index) / size;
      slice.push_back(values[cell_index] + offset_per_turn * static_cast<double>(turn));
    }
    return slice;
  };
  // A copy of `axis` would take time in proportion to its length. The binding names every member.
  const auto& [name, is_dimension, values, lower_bounds, upper_bounds, stored_type,
               overlap_tolerance, is_periodic, attributes, auxiliary_coordinates,
               has_ambiguous_durations, geometry, geometry_offset] = *axis;
  auto result = std::make_shared<Axis>(Axis{name,
                                            is_dimension,
                                            slice_values(values, kFullCircle),
                                            slice_values(lower_bounds, kFullCircle),
                                            slice_values(upper_bounds, kFullCircle),
                                            stored_type,
                                            overlap_tolerance,
                                            is_periodic,
                                            attributes,
                                            {},
                                            has_ambiguous_durations,
                                            geometry,
                                            geometry ? geometry_offset + range.begin : 0});
  for (const AuxiliaryCoordinate& coordinate : auxiliary_coordinates) {
    result->auxiliary_coordinates.push_back(
        {coordinate.name, slice_values(coordinate.values, 0), coordinate.attributes});
  }
  // A selection that starts inside a regional axis has the gap between its cells, and ends that
  // touch.
  result->is_periodic = range.size() == size &&
                        (axis->is_periodic ||
                         result->lower_bounds.front() + kFullCircle - result->upper_bounds.back() <=
                             get_coordinate_tolerance(*axis));
  return result;
}

Result<Selection> select_native_box(const Grid& grid, const Box& box) {
  Box other_bounds = box;
  other_bounds.lat = other_bounds.lon = std::nullopt;
  NEARCUT_ASSIGN_OR_RETURN(Selection selection, select_box(grid, other_bounds));
  NEARCUT_RETURN_IF_ERROR(check_longitude_bounds(box.lon.value_or(Bounds())));
  const Region rectangle = find_enclosing_rectangle(select_box_cells(selection.grid, box));
  if (rectangle.lat.empty()) {
    const GeographicExtent extent = get_box_extent(box);
    return make_error(
        ErrorCode::invalid_argument,
        "empty selection: box lat [{}, {}], lon [{}, {}] contains no cell centre; the "
        "dataset's extent is {}; the filter 'point' selects the nearest cell",
        extent.south, extent.north, extent.west, extent.east, describe_extent(grid));
  }
  selection.lat = shift_range(rectangle.lat, selection.lat.begin);
  selection.lon = shift_range(rectangle.lon, selection.lon.begin);
  selection.grid.lat = slice_axis(grid.lat, selection.lat);
  selection.grid.lon = slice_axis(grid.lon, selection.lon);
  return selection;
}

}  // namespace

Result<IndexRange> select_time_steps(const Grid& grid, const std::array<std::string, 2>& bounds) {
  if (!is_dimension_of_kind(*grid.time, AxisKind::time)) {
    return make_error(ErrorCode::invalid_argument, "the dataset has no time axis");
  }
  NEARCUT_ASSIGN_OR_RETURN(const TimePeriod period, parse_time_bounds(grid.calendar, bounds));
  if (period.inclusive_min >= period.exclusive_max) {
    return make_error(ErrorCode::invalid_argument, "the first date '{}' follows the last date '{}'",
                      bounds[0], bounds[1]);
  }
  return find_time_range(grid, bounds);
}

Result<Selection> select_box(const Grid& grid, const Box& box) {
  if (has_geometry(grid) && (box.lat || box.lon)) {
    return select_native_box(grid, box);
  }
  const auto find_times = [&](const auto& bounds) { return find_time_range(grid, bounds); };
  const auto find_levels = [&](Bounds bounds) {
    return find_coordinate_range(*grid.level, bounds, get_level_tolerance);
  };
  const auto find_rows = [&](Bounds bounds) {
    const std::int64_t next_row =
        std::ranges::lower_bound(grid.lat->values, std::ranges::min(bounds)) -
        grid.lat->values.begin();
    return find_coordinate_range(*grid.lat, bounds, get_cell_tolerance,
                                 std::max<std::int64_t>(next_row - 1, 0));
  };
  const auto find_columns = [&](Bounds bounds) { return find_longitude_range(*grid.lon, bounds); };

  Selection selection;
  NEARCUT_ASSIGN_OR_RETURN(selection.time,
                           select_range(grid, AxisKind::time, box.time, find_times));
  NEARCUT_ASSIGN_OR_RETURN(selection.level,
                           select_range(grid, AxisKind::level, box.level, find_levels));
  NEARCUT_ASSIGN_OR_RETURN(selection.lat, select_range(grid, AxisKind::lat, box.lat, find_rows));
  NEARCUT_ASSIGN_OR_RETURN(IndexRange lon,
                           select_range(grid, AxisKind::lon, box.lon, find_columns));
  for (const auto& [kind, bounds] : box.result_axes) {
    const auto axis_index = static_cast<std::size_t>(get_grid_axis(kind));
    const auto find_cells = [&, axis = list_axes(grid)[axis_index]](Bounds cell_bounds) {
      return axis->geometry ? find_coordinate_range(*axis, cell_bounds, get_level_tolerance)
                            : find_result_cells(*axis, cell_bounds);
    };
    IndexRange& range =
        *std::array{&selection.time, &selection.level, &selection.lat, &lon}[axis_index];
    NEARCUT_ASSIGN_OR_RETURN(range, select_range(grid, kind, std::optional(bounds), find_cells));
  }
  selection.lon.begin = wrap_index(lon.begin, grid.lon->size());
  selection.lon.end = selection.lon.begin + lon.size();
  selection.grid = {grid.calendar, slice_axis(grid.time, selection.time),
                    slice_axis(grid.level, selection.level), slice_axis(grid.lat, selection.lat),
                    slice_axis(grid.lon, lon)};
  return selection;
}

}  // namespace nearcut
