#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "grid/dataset.h"

namespace nearcut {

/// Returns a binary form of `dataset` from which parse_dataset() restores it exactly.
[[nodiscard]] std::string serialize_dataset(const Dataset& dataset);

/// Returns ErrorCode::invalid_argument for malformed `bytes` or an inconsistent dataset.
[[nodiscard]] Result<Dataset> parse_dataset(std::string_view bytes);

/// Splits `dataset` into blobs: one that does not depend on time, then one per page of time steps.
/// An append changes only the last pages. The blobs hold neither the name nor the version.
[[nodiscard]] std::vector<std::string> split_dataset_into_blobs(const Dataset& dataset);

[[nodiscard]] Result<Dataset> assemble_dataset_from_blobs(const std::string& name,
                                                          std::int64_t version,
                                                          const std::vector<std::string>& blobs);

}  // namespace nearcut
