#pragma once

#include <memory>
#include <vector>

#include "filters/registry.h"
#include "filters/select/geojson.h"

namespace nearcut {

/// Returns the filter `polygon` for pixels: it keeps those whose position is in or on a polygon.
[[nodiscard]] LogicalFilter make_pixel_polygon_filter(
    std::shared_ptr<const std::vector<Polygon>> polygons);

}  // namespace nearcut
