#pragma once

#include <cstdint>
#include <vector>

#include "filters/registry.h"

// The result of a query that ends on pixels. Its size must be known before it runs, so another
// query first counts the pixels of each band: one row of chunks of a page, across all tiles.

namespace nearcut {

/// Returns the filter whose only variable has the int64 count of each band that may have pixels.
[[nodiscard]] LogicalFilter make_pixel_counting_filter();

/// Returns the filter that lists pixels along the axis `pixel`, by page, row and column.
/// `band_counts` is the result of the counting filter after the same filters.
[[nodiscard]] LogicalFilter make_pixel_listing_filter(std::vector<std::int64_t> band_counts);

}  // namespace nearcut
