#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "filters/registry.h"

namespace nearcut {

struct MatchParameters {
  std::vector<double> lat;
  std::vector<double> lon;
  /// Returns one time value per position, or an error.
  std::function<Result<std::vector<double>>(Calendar)> read_times;
  std::optional<double> tolerance_hours;
  std::optional<double> max_distance_km;
};

/// Returns the filter `track` for pixels: for each position, the nearest pixel within both limits
/// that has a valid output variable. Both limits are required.
[[nodiscard]] Result<LogicalFilter> make_pixel_match_filter(MatchParameters parameters);

}  // namespace nearcut
