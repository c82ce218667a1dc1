#include "filters/regrid/box_extent.h"

#include <algorithm>

#include "grid/axis_factory.h"

namespace nearcut {

bool BoxExtent::overlaps_cell(double cell_lower, double cell_upper) const {
  if (std::isinf(lower)) {
    return true;
  }
  const double min_overlap = std::min(tolerance, (cell_upper - cell_lower) / 2);
  const double shift =
      is_longitude ? kFullCircle * std::ceil((lower + min_overlap - cell_upper) / kFullCircle) : 0;
  return std::min(cell_upper + shift, upper) - std::max(cell_lower + shift, lower) >= min_overlap;
}

std::array<double, 2> BoxExtent::clip_axis(const Axis& axis) const {
  if (std::isinf(lower)) {
    const double first_edge = axis.lower_bounds.front();
    return {first_edge, axis.is_periodic ? first_edge + kFullCircle : axis.upper_bounds.back()};
  }
  const double period = is_longitude ? kFullCircle : 0;
  double min_edge = HUGE_VAL;
  double max_edge = -HUGE_VAL;
  for (std::int64_t index = 0; index < axis.size(); ++index) {
    const double cell_lower = axis.lower_bounds[index];
    const double cell_upper = axis.upper_bounds[index];
    if (overlaps_cell(cell_lower, cell_upper)) {
      // A cell can overlap both ends of a nearly global extent.
      const double min_overlap = std::min(tolerance, (cell_upper - cell_lower) / 2);
      const double first_turn = std::ceil((lower + min_overlap - cell_upper) / kFullCircle);
      const double last_turn = std::floor((upper - min_overlap - cell_lower) / kFullCircle);
      min_edge = std::min(min_edge, cell_lower + period * first_turn);
      max_edge = std::max(max_edge, cell_upper + period * last_turn);
    }
  }
  return min_edge <= max_edge ? std::array{std::max(min_edge, lower), std::min(max_edge, upper)}
                              : std::array{lower, upper};
}

BoxExtent find_box_extent(const Axis& axis, const Box& box) {
  const bool is_longitude = axis.name == "lon";
  const auto& bounds = is_longitude ? box.lon : box.lat;
  if (!bounds) {
    return {};
  }
  const auto [first, second] = *bounds;
  BoxExtent extent{std::min(first, second), std::max(first, second), get_coordinate_tolerance(axis),
                   is_longitude};
  if (is_longitude && second < first) {
    extent.lower = first;
    extent.upper = second + kFullCircle * std::ceil((first - second) / kFullCircle);
  }
  const double width = extent.upper - extent.lower;
  return width > 2 * extent.tolerance && width < kFullCircle - extent.tolerance ? extent
                                                                                : BoxExtent();
}

}  // namespace nearcut
