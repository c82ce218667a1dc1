#pragma once

#include <optional>
#include <span>
#include <string>

#include "filters/registry.h"

namespace nearcut {

/// Returns the filter that adds the coordinates among `referenced_names`, such as "lat", as columns
/// for the next filter. It omits those whose name a variable has. Returns nothing if no name is
/// that of a coordinate.
[[nodiscard]] std::optional<LogicalFilter> make_coordinate_filter(
    std::span<const std::string> referenced_names);

}  // namespace nearcut
