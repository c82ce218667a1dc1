#include "grid/box.h"

#include <algorithm>
#include <cmath>

#include "base/text.h"

namespace nearcut {
namespace {

using Bounds = std::array<double, 2>;

constexpr double kMaxLongitudeBound = 1e6;
/// Covers the float64 rounding of a decimal longitude that is written in the other convention.
constexpr double kConventionTolerance = 2e-13;

double round_to_stored_precision(const Axis& axis, double value) {
  return axis.stored_type == DataType::float32 ? static_cast<float>(value) : value;
}

std::string format_coordinate(const Axis& axis, double value) {
  return axis.stored_type == DataType::float32 ? fmt::format("{}", static_cast<float>(value))
                                               : fmt::format("{}", value);
}

std::string describe_extent(const Grid& grid) {
  std::vector<std::string> parts;
  if (grid.time->is_dimension) {
    parts.push_back(fmt::format("time {} to {}",
                                format_time_value(grid.calendar, grid.time->values.front()),
                                format_time_value(grid.calendar, grid.time->values.back())));
  }
  for (const Axis* axis : {grid.level.get(), grid.lat.get(), grid.lon.get()}) {
    if (axis->is_dimension) {
      parts.push_back(fmt::format("{} {} to {}", axis->name,
                                  format_coordinate(*axis, axis->values.front()),
                                  format_coordinate(*axis, axis->values.back())));
    }
  }
  return join_names(parts);
}

/// An empty string leaves that end of the range open.
Result<IndexRange> find_time_range(const Grid& grid, const std::array<std::string, 2>& bounds) {
  const std::vector<double>& values = grid.time->values;
  IndexRange range{0, grid.time->size()};
  if (!bounds[0].empty()) {
    NEARCUT_ASSIGN_OR_RETURN(const TimePeriod first, parse_time_period(grid.calendar, bounds[0]));
    range.begin = std::ranges::lower_bound(values, first.inclusive_min) - values.begin();
  }
  if (!bounds[1].empty()) {
    NEARCUT_ASSIGN_OR_RETURN(const TimePeriod last, parse_time_period(grid.calendar, bounds[1]));
    range.end = std::ranges::lower_bound(values, last.exclusive_max) - values.begin();
  }
  return range;
}

/// Accepts `bounds` in either order.
IndexRange find_coordinate_range(const Axis& axis, const Bounds& bounds) {
  const double first = round_to_stored_precision(axis, bounds[0]);
  const double second = round_to_stored_precision(axis, bounds[1]);
  const auto is_selected = [&](double value) {
    return (first <= value && value <= second) || (second <= value && value <= first);
  };
  const auto begin = std::ranges::find_if(axis.values, is_selected);
  const auto end = std::find_if_not(begin, axis.values.end(), is_selected);
  return {begin - axis.values.begin(), end - axis.values.begin()};
}

/// Compares the longitude `value` + 360 * `turn` with `bound`, at the stored precision.
std::partial_ordering compare_longitude(const Axis& axis, double value, std::int64_t turn,
                                        double bound) {
  const auto is_equal = [&](double stored_value, std::int64_t stored_turn) {
    const double stored_bound = bound - kFullCircle * static_cast<double>(stored_turn);
    return std::abs(round_to_stored_precision(axis, stored_bound) - stored_value) <=
           (turn == 0 ? 0 : kConventionTolerance);
  };
  // Ingest adds 360 to the cells that follow a seam inside the axis.
  if (is_equal(value, turn) || (value >= 180 && is_equal(value - kFullCircle, turn + 1))) {
    return std::partial_ordering::equivalent;
  }
  return value <=> bound - kFullCircle * static_cast<double>(turn);
}

/// Returns the cells whose centre equals `bound` on the axis repeated around the circle, where
/// index i + size is 360 degrees east of index i. An empty range marks the position of `bound`.
IndexRange locate_longitude(const Axis& axis, double bound) {
  auto turn = static_cast<std::int64_t>(std::floor((bound - axis.values.front()) / kFullCircle));
  const auto is_west = [&](double value) {
    return compare_longitude(axis, value, turn, bound) < 0;
  };
  auto cell = std::ranges::partition_point(axis.values, is_west);
  if (cell == axis.values.end()) {
    cell = axis.values.begin();
    ++turn;
  }
  const std::int64_t index = turn * axis.size() + (cell - axis.values.begin());
  return {index, index + (compare_longitude(axis, *cell, turn, bound) == 0 ? 1 : 0)};
}

/// Returns indices on the repeated axis of locate_longitude().
Result<IndexRange> find_longitude_range(const Axis& axis, const Bounds& bounds) {
  const auto [west, east] = bounds;
  if (!(std::abs(west) <= kMaxLongitudeBound && std::abs(east) <= kMaxLongitudeBound)) {
    return make_error(ErrorCode::invalid_argument,
                      "box lon [{}, {}] is out of range: the magnitude of a bound is at most {}",
                      west, east, kMaxLongitudeBound);
  }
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
Result<IndexRange> select_range(const Grid& grid, const Axis& axis,
                                const std::optional<std::array<Bound, 2>>& bounds,
                                const RangeFinder& find_range) {
  if (!bounds) {
    return IndexRange{0, axis.size()};
  }
  if (!axis.is_dimension) {
    return make_error(ErrorCode::invalid_argument,
                      "box has bounds for '{}', but the dataset has no such axis; its extent is {}",
                      axis.name, describe_extent(grid));
  }
  const Result<IndexRange> range = find_range(*bounds);
  if (range && range->empty()) {
    const bool is_position =
        (*bounds)[0] == (*bounds)[1] && (&axis == grid.lat.get() || &axis == grid.lon.get());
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
  const auto slice_values = [&](std::vector<double>& values, double offset_per_turn) {
    std::vector<double> slice;
    for (std::int64_t index = range.begin; index < range.end && !values.empty(); ++index) {
      const std::int64_t cell_index = wrap_index(index, size);
      const std::int64_t turn = (index - cell_index) / size;
      slice.push_back(values[cell_index] + offset_per_turn * static_cast<double>(turn));
    }
    values = std::move(slice);
  };
  auto result = std::make_shared<Axis>(*axis);
  slice_values(result->values, kFullCircle);
  slice_values(result->lower_bounds, kFullCircle);
  slice_values(result->upper_bounds, kFullCircle);
  for (AuxiliaryCoordinate& coordinate : result->auxiliary_coordinates) {
    slice_values(coordinate.values, 0);
  }
  result->is_periodic = axis->is_periodic && range.size() == size;
  return result;
}

}  // namespace

Result<Selection> select_box(const Grid& grid, const Box& box) {
  const auto find_times = [&](const auto& bounds) { return find_time_range(grid, bounds); };
  const auto find_levels = [&](Bounds bounds) {
    return find_coordinate_range(*grid.level, bounds);
  };
  const auto find_rows = [&](Bounds bounds) { return find_coordinate_range(*grid.lat, bounds); };
  const auto find_columns = [&](Bounds bounds) { return find_longitude_range(*grid.lon, bounds); };

  Selection selection;
  NEARCUT_ASSIGN_OR_RETURN(selection.time, select_range(grid, *grid.time, box.time, find_times));
  NEARCUT_ASSIGN_OR_RETURN(selection.level,
                           select_range(grid, *grid.level, box.level, find_levels));
  NEARCUT_ASSIGN_OR_RETURN(selection.lat, select_range(grid, *grid.lat, box.lat, find_rows));
  NEARCUT_ASSIGN_OR_RETURN(const IndexRange lon,
                           select_range(grid, *grid.lon, box.lon, find_columns));
  selection.lon.begin = wrap_index(lon.begin, grid.lon->size());
  selection.lon.end = selection.lon.begin + lon.size();
  selection.grid = {grid.calendar, slice_axis(grid.time, selection.time),
                    slice_axis(grid.level, selection.level), slice_axis(grid.lat, selection.lat),
                    slice_axis(grid.lon, lon)};
  return selection;
}

}  // namespace nearcut
