#pragma once

#include <array>
#include <cmath>

#include "grid/box.h"

namespace nearcut {

/// The interval of latitude or longitude that a box covers. It is infinite if the box does not
/// limit target cells on that axis.
struct BoxExtent {
  double lower = -HUGE_VAL;
  double upper = HUGE_VAL;
  double tolerance = 0;
  /// Coordinates are compared modulo 360.
  bool is_longitude = false;

  [[nodiscard]] bool overlaps_cell(double cell_lower, double cell_upper) const;

  /// Returns the outer edges of the parts of the cells of `axis` that lie in the extent.
  [[nodiscard]] std::array<double, 2> clip_axis(const Axis& axis) const;
};

/// Returns the extent of `box` along `axis`, which holds latitudes, or longitudes in any
/// convention.
[[nodiscard]] BoxExtent find_box_extent(const Axis& axis, const Box& box);

}  // namespace nearcut
