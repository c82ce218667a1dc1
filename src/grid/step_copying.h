#pragma once

#include <algorithm>
#include <cstdint>
#include <tuple>
#include <vector>

#include "grid/dataset.h"

// Builds a time axis and its packings step by step.

namespace nearcut {

/// The packing of the steps that lack a variable: no value is valid.
[[nodiscard]] inline Packing make_absent_packing() { return {.valid_min = 1, .valid_max = 0}; }

[[nodiscard]] inline bool is_absent_packing(const Packing& packing) {
  return packing.valid_min > packing.valid_max;
}

[[nodiscard]] inline bool have_equal_parameters(const Packing& left, const Packing& right) {
  return std::tie(left.scale, left.offset, left.missing_values, left.valid_min, left.valid_max) ==
         std::tie(right.scale, right.offset, right.missing_values, right.valid_min,
                  right.valid_max);
}

/// Makes `packing` apply from `time_index` on.
inline void append_packing(const Packing& packing, std::int64_t time_index,
                           std::vector<Packing>& packings) {
  if (packings.empty() || !have_equal_parameters(packings.back(), packing)) {
    packings.emplace_back(packing).time_begin = time_index;
  }
}

/// Returns the index of the element of `times` (sorted, not empty) that is nearest to `time_value`.
/// The times of a file may differ from those of its dataset by rounding errors.
[[nodiscard]] inline std::int64_t find_nearest_step(const std::vector<double>& times,
                                                    double time_value) {
  const auto next = std::lower_bound(times.begin(), times.end() - 1, time_value);
  const bool is_previous_nearer =
      next != times.begin() && time_value - next[-1] < *next - time_value;
  return next - times.begin() - (is_previous_nearer ? 1 : 0);
}

/// Adds `index`, which follows all of `ranges`, to the last range if it is adjacent.
inline void append_index(std::int64_t index, std::vector<IndexRange>& ranges) {
  if (ranges.empty() || ranges.back().end != index) {
    ranges.push_back({index, index});
  }
  ++ranges.back().end;
}

inline void append_axis_cell(const Axis& source, std::int64_t index, Axis& destination) {
  destination.values.push_back(source.values[index]);
  if (!source.lower_bounds.empty()) {
    destination.lower_bounds.push_back(source.lower_bounds[index]);
    destination.upper_bounds.push_back(source.upper_bounds[index]);
  }
}

[[nodiscard]] inline Axis truncate_axis(Axis axis, std::int64_t cell_count) {
  for (std::vector<double>* values : {&axis.values, &axis.lower_bounds, &axis.upper_bounds}) {
    values->resize(std::min(std::ssize(*values), cell_count));
  }
  return axis;
}

}  // namespace nearcut
