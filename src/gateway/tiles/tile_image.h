#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/json.h"
#include "gateway/tiles/map_raster.h"

namespace nearcut {

/// Maps values to colours. A linear range that is symmetric about 0 has diverging ones.
struct TileColors {
  /// `min` < `max`, and with `is_logarithmic` both are positive.
  double min = 0;
  double max = 1;
  bool is_logarithmic = false;
};

/// Returns round limits that leave out about 1% of `values` at each end.
[[nodiscard]] TileColors fit_tile_colors(RasterValues values, bool is_logarithmic);

/// Returns true for positive values that a linear scale would give nearly one colour.
[[nodiscard]] bool suggests_logarithmic_scale(RasterValues values);

/// Returns the `range`, the `scale`, and evenly spaced `colors` as "#rrggbb".
[[nodiscard]] Json describe_tile_colors(const TileColors& colors);

/// Returns a PNG image in which missing pixels are transparent, as are all if `values` is empty.
[[nodiscard]] Result<std::string> encode_tile(const RasterValues& values, const TileColors& colors);

}  // namespace nearcut
