#pragma once

#include <vector>

#include "filters/expression/program.h"
#include "stream/schema.h"

namespace nearcut {

/// Returns the stored variables of which the result of `program` is a copy, or a linear function
/// with constant coefficients, in at least some cells.
[[nodiscard]] std::vector<PackedOrigin> infer_packed_origins(const ExpressionProgram& program,
                                                             const Schema& schema);

}  // namespace nearcut
