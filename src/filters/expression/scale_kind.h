#pragma once

#include "filters/common/quantity.h"
#include "filters/expression/program.h"

namespace nearcut {

/// Returns whether a change of the temperature scale's zero point leaves the result of `program`
/// unchanged, as for `tmax - tmin` or `abs(sses_bias)`, but not for `sst - sses_bias`.
[[nodiscard]] bool is_temperature_difference(const ExpressionProgram& program,
                                             const Schema& schema);

}  // namespace nearcut
