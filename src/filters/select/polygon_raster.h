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

/// Returns for each latitude of `target` the cells that overlap the cells `rows` of `source`.
[[nodiscard]] std::vector<RowRanges> find_overlapping_cells(std::span<const RowRanges> rows,
                                                            const Grid& source, const Grid& target);

/// Returns the cells that are in any of `ranges`.
[[nodiscard]] RowRanges unite_ranges(std::vector<IndexRange> ranges);

}  // namespace nearcut
