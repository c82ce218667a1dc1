#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "grid/dataset.h"

namespace nearcut {

inline constexpr std::int64_t kTimeStepsPerPage = 512;

/// Returns a binary form of `dataset` from which parse_dataset() restores it exactly.
[[nodiscard]] std::string serialize_dataset(const Dataset& dataset);

/// Returns ErrorCode::invalid_argument for malformed `bytes` or an inconsistent dataset.
[[nodiscard]] Result<Dataset> parse_dataset(std::string_view bytes);

/// Splits `dataset` into blobs: one that does not depend on time, then one per page of time steps.
/// An append changes only the last pages. The blobs hold neither the name nor the version. The
/// pages of omitted steps are absent.
[[nodiscard]] std::vector<std::string> split_dataset_into_blobs(const Dataset& dataset);

/// Returns the header and the last pages of a version's `blob_count` blobs. The pages cover the
/// segment of step `time_index` and all later ones.
[[nodiscard]] Result<std::vector<std::string>> load_suffix_blobs(
    std::int64_t blob_count, std::int64_t time_index,
    const std::function<Result<std::string>(std::int64_t blob_index)>& load_blob);

/// `blobs` are the result of either function above.
[[nodiscard]] Result<Dataset> assemble_dataset_from_blobs(const std::string& name,
                                                          std::int64_t version,
                                                          const std::vector<std::string>& blobs);

}  // namespace nearcut
