#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "gateway/array_query.h"
#include "grid/geometry/extent.h"

// Samples the result of a query at the pixels of a square image.

namespace nearcut {

inline constexpr int kRasterSize = 256;
inline constexpr std::int64_t kMaxZoom = 20;

/// Row by row from the north, with NaN for a pixel without a valid cell.
using RasterValues = std::vector<float>;

/// The edges of the pixels in degrees, both ascending.
struct PixelEdges {
  std::array<double, kRasterSize + 1> lat;
  std::array<double, kRasterSize + 1> lon;

  [[nodiscard]] GeographicExtent get_extent() const {
    return {lat.front(), lat.back(), lon.front(), lon.back()};
  }
};

/// Returns ErrorCode::invalid_argument unless the Web Mercator tile exists. `y` counts from the
/// north.
[[nodiscard]] Result<PixelEdges> get_tile_edges(std::int64_t zoom, std::int64_t x, std::int64_t y);

/// Returns pixels of equal size in degrees.
[[nodiscard]] PixelEdges divide_extent(const GeographicExtent& extent);

/// The cells of a result that each row, from the south, and each column of pixels shows.
struct PixelCells {
  std::array<IndexRange, kRasterSize> rows;
  std::array<IndexRange, kRasterSize> columns;
};

/// A pixel shows the cells whose centres it contains. If there is none, or unless `may_average`,
/// it shows the cell that contains its centre.
[[nodiscard]] Result<PixelCells> locate_pixels(const PixelEdges& edges,
                                               const ResultDescription& description,
                                               bool may_average);

/// Bounds the memory of average_pixels() and of encoding its result.
inline constexpr std::size_t kRasterMemoryBytes = 2560 * kKibibyte;

/// Returns the mean of the valid cells of each pixel. `array` has one time step and one level.
[[nodiscard]] Result<RasterValues> average_pixels(const SpooledArray& array,
                                                  const PixelCells& cells);

}  // namespace nearcut
