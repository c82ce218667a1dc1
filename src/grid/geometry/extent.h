#pragma once

#include <cmath>
#include <vector>

namespace nearcut {

/// Inclusive bounds in degrees. Longitudes run eastward from `west` to `east`, modulo 360.
struct GeographicExtent {
  double south = HUGE_VAL;
  double north = -HUGE_VAL;
  double west = 0;
  /// From `west` to `west` + 360.
  double east = 0;

  [[nodiscard]] bool empty() const { return south > north; }
  [[nodiscard]] bool contains_position(double lat, double lon) const;
  [[nodiscard]] bool contains_extent(const GeographicExtent& other) const;
  [[nodiscard]] bool overlaps_extent(const GeographicExtent& other) const;
};

/// Returns `lon` plus the multiple of 360 that moves it into [west, west + 360].
[[nodiscard]] inline double wrap_longitude(double lon, double west) {
  return lon - 360 * std::floor((lon - west) / 360);
}

/// Returns `extent` with `margin` degrees more on each side.
[[nodiscard]] GeographicExtent widen_extent(GeographicExtent extent, double margin);

/// Returns the smallest extent that contains all of `extents`, with `west` in [-180, 180].
[[nodiscard]] GeographicExtent unite_extents(std::vector<GeographicExtent> extents);

}  // namespace nearcut
