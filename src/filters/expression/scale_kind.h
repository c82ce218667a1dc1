#pragma once

#include <optional>
#include <string>

#include "filters/common/quantity.h"
#include "filters/expression/program.h"

namespace nearcut {

/// Returns ScaleKind::difference if a change of the temperature scale's zero point leaves the
/// result of `program` unchanged, as for `tmax - tmin` or `abs(sses_bias)`, but not for `sst -
/// sses_bias`. Returns nothing if no operand is known to be a temperature. `result_units` may be
/// empty.
[[nodiscard]] std::optional<ScaleKind> infer_result_scale_kind(const ExpressionProgram& program,
                                                               const Schema& schema,
                                                               const std::string& result_units);

}  // namespace nearcut
