#pragma once

#include <bit>
#include <cstdint>

#include "grid/swath/granule_page.h"

// A position that equals an edge belongs to the cell north or east of it. Ingest and queries
// therefore shift each position slightly in that direction before they compare it with edges.

namespace nearcut {

inline constexpr double kMaxShiftedLatitude = -kSouthPole - kEdgeTolerance;
inline constexpr std::uint64_t kExponentBits = 0x7ff0000000000000;

/// Returns the factor that turns the power of two below a decoded position into its shift. A
/// float32 equals each decimal that rounds to it, so its shift is half a unit in the last place.
[[nodiscard]] inline double get_relative_shift(DataType type, double scale, double offset) {
  return type == DataType::float32 && scale == 1 && offset == 0 ? 0x1p-24 : 0;
}

[[nodiscard]] inline double shift_position(double degrees, double relative_shift) {
  const auto power_of_two =
      std::bit_cast<double>(std::bit_cast<std::uint64_t>(degrees) & kExponentBits);
  return degrees + std::max(power_of_two * relative_shift, kEdgeTolerance);
}

}  // namespace nearcut
