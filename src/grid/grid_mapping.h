#pragma once

#include <string_view>

namespace nearcut {

/// Prefixes the global attributes of a dataset or a result that hold those of its sources' CF grid
/// mapping. File outputs restore the variable from them.
inline constexpr std::string_view kGridMappingPrefix = "grid_mapping_of_source_";

}  // namespace nearcut
