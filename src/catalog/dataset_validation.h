#pragma once

#include <string_view>

#include "base/result.h"
#include "grid/dataset.h"

// These functions return ErrorCode::invalid_argument.

namespace nearcut {

[[nodiscard]] Status validate_dataset_name(std::string_view name);

/// Checks the invariants that grid/dataset.h states, on which planning and reading rely.
[[nodiscard]] Status validate_dataset(const Dataset& dataset);

/// Checks that the valid dataset `appended` describes the stored shards of `base` as `base` does,
/// and adds one extent.
[[nodiscard]] Status validate_append(const Dataset& base, const Dataset& appended);

}  // namespace nearcut
