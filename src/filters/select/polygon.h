#pragma once

#include <string>
#include <vector>

#include "filters/registry.h"

namespace nearcut {

/// Returns a filter with the parameters of `polygon` that masks only `variable_names`, and keeps
/// the grid. With `polygon_grid`, a cell is inside if it overlaps an inside cell of that grid.
[[nodiscard]] FilterDefinition define_polygon_mask_filter(std::vector<std::string> variable_names,
                                                          std::optional<Grid> polygon_grid);

}  // namespace nearcut
