#pragma once

#include <string>

#include "grid/grid.h"

namespace nearcut {

/// Returns `attributes` as CF requires them in an output that lacks the other variables of the
/// source files.
[[nodiscard]] Attributes make_output_attributes(const Attributes& attributes,
                                                const std::string& variable_name);

/// Copies the global attributes of a source that stay true of a result, such as its licence and
/// references, to `output`. Differing texts of several sources are joined by line breaks.
void add_provenance_attributes(const Attributes& source, Attributes& output);

}  // namespace nearcut
