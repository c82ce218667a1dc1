#include "grid/geometry/extent.h"

#include <algorithm>

#include "grid/grid.h"

namespace nearcut {

bool GeographicExtent::contains_position(double lat, double lon) const {
  return south <= lat && lat <= north &&
         (east - west >= kFullCircle || wrap_longitude(lon, west) <= east);
}

bool GeographicExtent::contains_extent(const GeographicExtent& other) const {
  return south <= other.south && other.north <= north &&
         (east - west >= kFullCircle ||
          wrap_longitude(other.west, west) + (other.east - other.west) <= east);
}

bool GeographicExtent::overlaps_extent(const GeographicExtent& other) const {
  return std::max(south, other.south) <= std::min(north, other.north) &&
         (wrap_longitude(other.west, west) <= east ||
          wrap_longitude(west, other.west) <= other.east);
}

GeographicExtent widen_extent(GeographicExtent extent, double margin) {
  const double west = extent.west - margin;
  return {extent.south - margin, extent.north + margin, west,
          std::min(extent.east + margin, west + kFullCircle)};
}

GeographicExtent unite_extents(std::vector<GeographicExtent> extents) {
  std::erase_if(extents, [](const GeographicExtent& extent) { return extent.empty(); });
  GeographicExtent united;
  // The eastern end of the longitudes that are covered so far, starting with those that wrap.
  double covered_end = -HUGE_VAL;
  for (GeographicExtent& extent : extents) {
    united.south = std::min(united.south, extent.south);
    united.north = std::max(united.north, extent.north);
    const double west = wrap_longitude(extent.west, -180);
    extent.east += west - extent.west;
    extent.west = west;
    covered_end = std::max(covered_end, extent.east - kFullCircle);
  }
  std::ranges::sort(extents, {}, &GeographicExtent::west);
  united.west = -180;
  united.east = 180;
  double widest_gap = 0;
  for (const GeographicExtent& extent : extents) {
    if (extent.west - covered_end > widest_gap) {
      widest_gap = extent.west - covered_end;
      united.west = extent.west;
      united.east = std::max(covered_end + kFullCircle, extent.west);
    }
    covered_end = std::max(covered_end, extent.east);
  }
  return united;
}

}  // namespace nearcut
