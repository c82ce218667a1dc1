#pragma once

namespace nearcut {

/// The CF units of time values, in the calendar of their grid.
inline constexpr const char* kTimeUnits = "seconds since 1970-01-01 00:00:00";

}  // namespace nearcut
