#pragma once

#include <string>

#include "grid/grid.h"

namespace nearcut {

/// Returns `attributes` as CF requires them in an output that lacks the other variables of the
/// source files.
[[nodiscard]] Attributes make_output_attributes(const Attributes& attributes,
                                                const std::string& variable_name);

}  // namespace nearcut
