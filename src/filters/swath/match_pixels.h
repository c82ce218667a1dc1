#pragma once

#include <functional>
#include <vector>

#include "filters/registry.h"

namespace nearcut {

inline constexpr double kDefaultMatchHours = 6;
inline constexpr double kDefaultMatchKilometres = 25;

struct MatchParameters {
  std::vector<double> lat;
  std::vector<double> lon;
  /// Returns one time value per position, or an error.
  std::function<Result<std::vector<double>>(Calendar)> read_times;
  double tolerance_hours = 0;
  double max_distance_km = 0;
};

/// Returns the filter `track` for pixels: for each position, the nearest pixel within both limits
/// that has a valid output variable.
[[nodiscard]] LogicalFilter make_pixel_match_filter(MatchParameters parameters);

}  // namespace nearcut
