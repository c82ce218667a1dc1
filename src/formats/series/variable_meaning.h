#pragma once

#include "base/result.h"
#include "grid/dataset.h"

namespace nearcut {

/// Checks that the flags, scalar coordinates and time statistic of a file's `variable` agree with
/// those of `merged`, which gets the scalar coordinates and flags if it lacks them. Returns
/// ErrorCode::invalid_argument with both values and the remedy.
[[nodiscard]] Status merge_variable_meaning(const DatasetVariable& variable,
                                            DatasetVariable& merged);

}  // namespace nearcut
