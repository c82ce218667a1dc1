#pragma once

#include "sources/cf/dimensions.h"

namespace nearcut {

/// Curvilinear grids often have nominal one-dimensional axes besides their true coordinates.
/// Returns ErrorCode::invalid_argument if a multidimensional latitude or longitude of a variable
/// lies outside the cell that its axis states. Reads one chunk at a time.
[[nodiscard]] Status check_grid_is_rectilinear(const ArraySource& source,
                                               const GriddedArrays& gridded);

}  // namespace nearcut
