#pragma once

#include <span>

#include "filters/select/geojson.h"
#include "grid/geometry/native_grid.h"

// What polygon_raster.h does for a native grid, whose rows do not follow latitude.

namespace nearcut {

[[nodiscard]] Result<CellRanges> select_polygon_cells(std::span<const Polygon> polygons,
                                                      const Grid& grid);

/// Returns the cells of `target`, a latitude-longitude grid, that overlap `rows` of `source`.
[[nodiscard]] CellRanges find_native_overlaps(std::span<const std::vector<IndexRange>> rows,
                                              const Grid& source, const Grid& target);

}  // namespace nearcut
