#pragma once

#include "formats/cf/cf_file.h"

// Each function returns ErrorCode::invalid_argument, stating both values, for a conflict.

namespace nearcut {

/// Checks that `file` has the cells and the calendar of `grid`, and rotates its longitude
/// `source_indices` to the order of `grid`.
[[nodiscard]] Status align_to_grid(CfFile& file, const Grid& grid);

/// Checks that `variable` means the same as `merged`, which gets a type that holds the stored
/// values of both. Leaves the packings unchanged.
[[nodiscard]] Status merge_variable_metadata(const DatasetVariable& variable,
                                             DatasetVariable& merged);

}  // namespace nearcut
