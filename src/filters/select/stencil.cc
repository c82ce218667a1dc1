#include "filters/select/stencil.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <tuple>

#include "filters/common/axis_mapping.h"
#include "filters/common/axis_search.h"
#include "filters/time/time_axis.h"
#include "grid/axis_kind.h"
#include "grid/coordinates.h"

namespace nearcut {
namespace {

AxisStencil make_stencil(std::int64_t first_index, std::int64_t count, double fraction = 0) {
  return {static_cast<std::int32_t>(first_index), static_cast<std::int32_t>(count), fraction};
}

/// `index` may be -1. Rows and columns of a native grid are adjacent whatever their coordinates.
bool has_next_cell(const Axis& axis, std::int64_t index) {
  if (has_kind(axis, AxisKind::lat) || has_kind(axis, AxisKind::lon)) {
    return is_adjacent_to_next(axis, index);
  }
  return index >= 0 && index + 1 < axis.size();
}

/// Of two equally distant levels, returns the first.
std::int64_t find_nearest_index(const Axis& level, double value) {
  return std::ranges::min_element(level.values, {},
                                  [&](double other) { return std::abs(other - value); }) -
         level.values.begin();
}

bool is_at_level(const Axis& level, std::int64_t index, double value) {
  return std::abs(value - level.values[index]) <= get_level_tolerance(level, index);
}

}  // namespace

AxisStencil find_linear_cells(const Axis& axis, std::int32_t nearest_index, double coordinate) {
  const double offset = std::remainder(coordinate - axis.values[nearest_index], kFullCircle);
  if (std::abs(offset) <= axis.overlap_tolerance) {
    return {nearest_index};
  }
  const std::int64_t index = offset > 0 ? nearest_index : nearest_index - 1;
  if (!has_next_cell(axis, index)) {
    return kEmptyStencil;
  }
  const double fraction = offset / get_distance_to_next(axis, index);
  return make_stencil(wrap_index(index, axis.size()), 2, offset > 0 ? fraction : 1 + fraction);
}

AxisStencil find_window_cells(const Axis& axis, std::int32_t index, std::int32_t radius) {
  IndexRange cells{index, index + 1};
  // A window that is wider than a periodic axis has each cell once.
  while (index - cells.begin < radius && cells.size() < axis.size() &&
         has_next_cell(axis, cells.begin - 1)) {
    --cells.begin;
  }
  while (cells.end - index <= radius && cells.size() < axis.size() &&
         has_next_cell(axis, cells.end - 1)) {
    ++cells.end;
  }
  return make_stencil(wrap_index(cells.begin, axis.size()), cells.size());
}

AxisStencil find_nearest_step(const Axis& time, const Cadence& cadence, double time_value,
                              std::optional<double> tolerance_hours) {
  const auto get_cost = [&](std::int64_t step) {
    const bool is_outside = time.lower_bounds.empty() || time_value < time.lower_bounds[step] ||
                            time_value >= time.upper_bounds[step];
    const double centre =
        is_outside && !tolerance_hours ? get_step_midpoint(time, step) : time.values[step];
    return std::tuple(is_outside, std::abs(centre - time_value), -step);
  };
  // A coordinate may lie outside its bounds, and bounds may overlap.
  const std::int64_t next_by_midpoint = count_steps_before(time, time_value);
  const std::int64_t next_by_coordinate =
      find_partition_index(time, {0, time.size()}, time_value,
                           [&](std::int64_t step) { return !(time_value < time.values[step]); });
  std::array<std::int64_t, 4> candidates = {next_by_midpoint - 1, next_by_midpoint,
                                            next_by_coordinate - 1, next_by_coordinate};
  for (std::int64_t& candidate : candidates) {
    candidate = std::clamp<std::int64_t>(candidate, 0, time.size() - 1);
  }
  const std::int64_t step = std::ranges::min(candidates, {}, get_cost);
  const auto [is_outside, distance, order] = get_cost(step);
  const bool is_match =
      !is_outside || (tolerance_hours ? distance <= *tolerance_hours * 3600
                                      : cadence.is_nearest_step(step, time_value));
  return is_match ? make_stencil(step, 1) : kEmptyStencil;
}

AxisStencil find_linear_steps(const Axis& time, const Cadence& cadence, double time_value,
                              std::optional<double> tolerance_hours) {
  const std::int64_t next = std::ranges::lower_bound(time.values, time_value) - time.values.begin();
  if (next < time.size() && time.values[next] == time_value) {
    return make_stencil(next, 1);
  }
  if (next == 0 || next == time.size()) {
    return kEmptyStencil;
  }
  const double earlier = time.values[next - 1];
  const double later = time.values[next];
  const bool is_match = tolerance_hours ? std::max(time_value - earlier, later - time_value) <=
                                              *tolerance_hours * 3600
                                        : cadence.count_intervals_before(next) == 1;
  return is_match ? make_stencil(next - 1, 2, (time_value - earlier) / (later - earlier))
                  : kEmptyStencil;
}

AxisStencil find_nearest_level(const Axis& level, double value) {
  const std::int64_t index = find_nearest_index(level, value);
  bool is_match = find_linear_levels(level, value).count > 0;
  if (!is_match && !level.lower_bounds.empty()) {
    const auto [lower, upper] = std::minmax(level.lower_bounds[index], level.upper_bounds[index]);
    is_match = lower <= value && value <= upper;
  } else if (!is_match && level.size() > 1) {
    const double spacing = level.values[index] - level.values[index == 0 ? 1 : index - 1];
    is_match = 2 * std::abs(value - level.values[index]) <= std::abs(spacing);
  }
  return is_match ? make_stencil(index, 1) : kEmptyStencil;
}

AxisStencil find_linear_levels(const Axis& level, double value) {
  const std::int64_t nearest = find_nearest_index(level, value);
  if (is_at_level(level, nearest, value)) {
    return make_stencil(nearest, 1);
  }
  for (const std::int64_t index : {nearest - 1, nearest}) {
    if (index >= 0 && index + 1 < level.size() &&
        (level.values[index] < value) == (value < level.values[index + 1])) {
      return make_stencil(
          index, 2,
          (value - level.values[index]) / (level.values[index + 1] - level.values[index]));
    }
  }
  return kEmptyStencil;
}

}  // namespace nearcut
