#pragma once

#include <string_view>
#include <vector>

#include "grid/data_type.h"

namespace nearcut {

/// Returns the type in which the numeric attribute `name` of a variable is written.
[[nodiscard]] DataType choose_attribute_type(std::string_view name,
                                             const std::vector<double>& values,
                                             DataType variable_type);

}  // namespace nearcut
