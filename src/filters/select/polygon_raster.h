#pragma once

#include <span>
#include <vector>

#include "filters/select/geojson.h"
#include "grid/grid.h"
#include "grid/region.h"

namespace nearcut {

/// Disjoint ranges of longitude indices, in ascending order.
using RowRanges = std::vector<IndexRange>;

/// Returns for each latitude of `grid` the cells whose centre lies in or on one of `polygons`.
[[nodiscard]] Result<std::vector<RowRanges>> rasterize_polygons(std::span<const Polygon> polygons,
                                                                const Grid& grid);

/// Returns the cells that are in any of `ranges`.
[[nodiscard]] RowRanges unite_ranges(std::vector<IndexRange> ranges);

}  // namespace nearcut
