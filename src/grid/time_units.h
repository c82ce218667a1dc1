#pragma once

#include <optional>
#include <string>

namespace nearcut {

/// The CF units of time values, in the calendar of their grid.
inline constexpr const char* kTimeUnits = "seconds since 1970-01-01 00:00:00";

/// The same units, for values that may be missing and that NumPy's datetime64[ns] cannot hold.
/// UDUNITS and cftime ignore the letter case. xarray leaves such values as numbers; with kTimeUnits
/// it would decode a missing one as 1970-01-01, or fail to open the file.
inline constexpr const char* kUndecodedTimeUnits = "seconds SINCE 1970-01-01 00:00:00";

[[nodiscard]] inline bool is_time_units(const std::optional<std::string>& units) {
  return units == kTimeUnits || units == kUndecodedTimeUnits;
}

}  // namespace nearcut
