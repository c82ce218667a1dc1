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

struct AxisCells {
  std::vector<double> centres;
  /// A lower and an upper one for each centre.
  std::vector<double> bounds;
};

struct ResultCells {
  AxisCells lat;
  AxisCells lon;
};

[[nodiscard]] Result<ResultCells> find_result_cells(const ResultDescription& description);

/// Bounds the memory of sample_pixels(), of one further raster, and of encoding one.
inline constexpr std::size_t kRasterMemoryBytes = 2560 * kKibibyte;

/// A pixel is the mean of the valid cells whose centres it contains. If it contains no centre, or
/// unless `may_average`, it shows the cell at its own. `array` has one time step and one level.
[[nodiscard]] Result<RasterValues> sample_pixels(const SpooledArray& array,
                                                 const ResultCells& result, const PixelEdges& edges,
                                                 bool may_average);

}  // namespace nearcut
