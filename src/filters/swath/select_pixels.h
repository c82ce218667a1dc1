#pragma once

#include "filters/registry.h"

namespace nearcut {

/// Returns the filter that follows `decode` on a swath. It removes the pixels outside the box of
/// its input's PixelScope, and takes the positions from the query's outputs.
[[nodiscard]] LogicalFilter make_pixel_selection_filter();

}  // namespace nearcut
