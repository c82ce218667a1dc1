#pragma once

#include <functional>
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

/// Consecutive cells of one row.
struct RowSpan {
  std::int32_t row = 0;
  std::int32_t begin = 0;
  std::int32_t end = 0;
};

/// Like rasterize_polygons() for each of `regions`, in time that does not grow with the axes.
/// `visitor` receives the disjoint spans of one region after another, in row-major order.
[[nodiscard]] Status rasterize_regions(
    std::span<const std::vector<Polygon>> regions, const Grid& grid,
    const std::function<Status(std::span<const RowSpan>)>& visitor);

/// Returns for each latitude of `target` the cells that overlap the cells `rows` of `source`.
[[nodiscard]] std::vector<RowRanges> find_overlapping_cells(std::span<const RowRanges> rows,
                                                            const Grid& source, const Grid& target);

/// Returns the cells that are in any of `ranges`.
[[nodiscard]] RowRanges unite_ranges(std::vector<IndexRange> ranges);

}  // namespace nearcut
