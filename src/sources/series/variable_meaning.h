#pragma once

#include "base/result.h"
#include "grid/dataset.h"

namespace nearcut {

/// Checks that the flags, scalar coordinates and time statistic of a file's `variable` agree with
/// those of `merged`, which gets each of them, and the standard name, if it lacks it. Returns
/// ErrorCode::invalid_argument with both values and the remedy.
[[nodiscard]] Status merge_variable_meaning(const DatasetVariable& variable,
                                            DatasetVariable& merged);

/// Returns whether the stored or appended `cell_methods` of `variable` state "time: point".
[[nodiscard]] bool is_instantaneous_variable(const DatasetVariable& variable);

/// Returns ErrorCode::invalid_argument if widening a negative value of `source_type` would set
/// other flags of `variable` than that of its sign bit.
[[nodiscard]] Status check_flag_widening(const DatasetVariable& variable, DataType source_type);

}  // namespace nearcut
