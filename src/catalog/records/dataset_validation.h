#pragma once

#include <string_view>

#include "base/result.h"
#include "catalog/records/dataset_splice.h"
#include "grid/dataset.h"

// These functions return ErrorCode::invalid_argument, unless they state another code.

namespace nearcut {

[[nodiscard]] Status validate_dataset_name(std::string_view name);

/// Checks the invariants that grid/dataset.h states, on which planning and reading rely.
[[nodiscard]] Status validate_dataset(const Dataset& dataset);

/// Checks that the source of `change`, a valid dataset, has the grid, layout, variables, units and
/// flags of `base`, and that the change does not remove all steps.
[[nodiscard]] Status validate_change(const Dataset& base, const DatasetChange& change);

enum class DataOrigin : std::uint8_t { ingested, synthetic };

/// Returns ErrorCode::already_exists if the replacement would discard data. Synthetic data replace
/// only synthetic data. Ingested data must have every variable, time step and cell of `existing`,
/// and the same units and standard names (or else long names).
[[nodiscard]] Status validate_replacement(const Dataset& existing, DataOrigin existing_origin,
                                          const Dataset& replacement,
                                          DataOrigin replacement_origin);

}  // namespace nearcut
