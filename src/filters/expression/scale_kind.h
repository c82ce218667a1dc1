#pragma once

#include <string>

#include "filters/expression/program.h"

namespace nearcut {

/// Returns VariableScale::difference if a change of the temperature scale's zero point leaves the
/// result of `program` unchanged, as for `tmax - tmin` or `abs(sses_bias)`, and
/// VariableScale::absolute if it moves the result alike, as for `sst - sses_bias`. The scale is
/// unknown if that depends on an operand of unknown scale. `result_units` may be empty.
[[nodiscard]] VariableScale infer_result_scale(const ExpressionProgram& program,
                                               const Schema& schema,
                                               const std::string& result_units);

}  // namespace nearcut
