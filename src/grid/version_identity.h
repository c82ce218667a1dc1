#pragma once

#include <string_view>
#include <tuple>

#include "grid/dataset.h"

namespace nearcut {

/// Equal results denote the same data. The version number alone does not, since it can be used
/// again after a catalog restore.
[[nodiscard]] inline auto get_version_identity(const Dataset& dataset) {
  const auto& stamps = dataset.version_stamps;
  return std::tuple(std::string_view(dataset.uuid), dataset.version, get_step_count(dataset),
                    stamps.empty() ? 0 : stamps.back().generation_hash);
}

}  // namespace nearcut
