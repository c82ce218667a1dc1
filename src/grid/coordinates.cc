#include "grid/coordinates.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace nearcut {

Result<TimePeriod> parse_time_bounds(Calendar calendar, const std::array<std::string, 2>& bounds) {
  const auto parse_bound = [&](const std::string& bound) -> Result<TimePeriod> {
    return bound.empty() ? TimePeriod{-HUGE_VAL, HUGE_VAL} : parse_time_period(calendar, bound);
  };
  NEARCUT_ASSIGN_OR_RETURN(const TimePeriod first, parse_bound(bounds[0]));
  NEARCUT_ASSIGN_OR_RETURN(const TimePeriod last, parse_bound(bounds[1]));
  return TimePeriod{first.inclusive_min, last.exclusive_max};
}

double get_level_tolerance(const Axis& level, std::int64_t index) {
  double tolerance = 2.0 * std::numeric_limits<float>::epsilon() * std::abs(level.values[index]);
  for (const std::int64_t neighbour : {index - 1, index + 1}) {
    if (neighbour >= 0 && neighbour < level.size()) {
      tolerance =
          std::min(tolerance, std::abs(level.values[neighbour] - level.values[index]) / 100);
    }
  }
  return tolerance;
}

}  // namespace nearcut
