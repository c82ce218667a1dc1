#pragma once

#include <array>
#include <cstdint>
#include <string>

#include "grid/grid.h"

// How boxes and filters compare times and levels.

namespace nearcut {

/// Returns the time that assigns a step to a period: the midpoint of its bounds, or its coordinate.
[[nodiscard]] inline double get_step_midpoint(const Axis& time, std::int64_t index) {
  return time.lower_bounds.empty() ? time.values[index]
                                   : (time.lower_bounds[index] + time.upper_bounds[index]) / 2;
}

/// Returns the period from the start of the first date to the end of the second. An empty string
/// makes that end infinite.
[[nodiscard]] Result<TimePeriod> parse_time_bounds(Calendar calendar,
                                                   const std::array<std::string, 2>& bounds);

/// Returns the distance within which a number equals level `index`: the rounding error of float32,
/// from which many float64 levels were widened, but at most 1% of the distance to a neighbour.
[[nodiscard]] double get_level_tolerance(const Axis& level, std::int64_t index);

}  // namespace nearcut
