#include "filters/regrid/box_extent.h"

#include <algorithm>

#include "grid/axis_factory.h"

namespace nearcut {

bool BoxExtent::overlaps_cell(double cell_lower, double cell_upper, bool is_modular) const {
  if (std::isinf(lower)) {
    return true;
  }
  const double min_overlap = std::min(tolerance, (cell_upper - cell_lower) / 2);
  const double shift =
      is_modular ? kFullCircle * std::ceil((lower + min_overlap - cell_upper) / kFullCircle) : 0;
  return std::min(cell_upper + shift, upper) - std::max(cell_lower + shift, lower) >= min_overlap;
}

BoxExtent find_box_extent(const Axis& axis, const Box& box) {
  const bool is_longitude = axis.name == "lon";
  const auto& bounds = is_longitude ? box.lon : box.lat;
  if (!bounds) {
    return {};
  }
  const auto [first, second] = *bounds;
  BoxExtent extent{std::min(first, second), std::max(first, second),
                   get_coordinate_tolerance(axis)};
  if (is_longitude && second < first) {
    extent.lower = first;
    extent.upper = second + kFullCircle * std::ceil((first - second) / kFullCircle);
  }
  const double width = extent.upper - extent.lower;
  // An earlier `regrid` to the grid of a dataset gives cells that the box has not selected.
  const bool has_selected_axis = axis.upper_bounds.front() >= extent.lower - extent.tolerance &&
                                 axis.lower_bounds.back() <= extent.upper + extent.tolerance;
  return has_selected_axis && width > 2 * extent.tolerance && width < kFullCircle - extent.tolerance
             ? extent
             : BoxExtent();
}

}  // namespace nearcut
