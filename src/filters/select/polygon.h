#pragma once

#include <string>
#include <vector>

#include "filters/registry.h"

namespace nearcut {

/// Returns a filter with the parameters of `polygon` that masks only `variable_names`, and keeps
/// the grid.
[[nodiscard]] FilterDefinition define_polygon_mask_filter(std::vector<std::string> variable_names);

}  // namespace nearcut
