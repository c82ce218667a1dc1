#pragma once

#include <cmath>

#include "grid/box.h"

namespace nearcut {

/// The interval of latitude or longitude that a box covers. It is infinite if the box does not
/// limit target cells on that axis.
struct BoxExtent {
  double lower = -HUGE_VAL;
  double upper = HUGE_VAL;
  double tolerance = 0;

  /// `is_modular` compares modulo 360.
  [[nodiscard]] bool overlaps_cell(double cell_lower, double cell_upper, bool is_modular) const;
};

/// Returns the extent of `box` along `axis`, which holds the selected latitudes or longitudes.
[[nodiscard]] BoxExtent find_box_extent(const Axis& axis, const Box& box);

}  // namespace nearcut
