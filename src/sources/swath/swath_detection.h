#pragma once

#include <filesystem>
#include <vector>

#include "sources/cf/cf_file.h"

namespace nearcut {

/// Returns whether `paths` are the granules of a swath or a track: if the profile says so, if the
/// first follows a convention for them, or if the first two have different positions. An unreadable
/// source counts as a grid, whose scan reports the error.
[[nodiscard]] bool are_swath_sources(const std::vector<std::filesystem::path>& paths,
                                     const CfOptions& options);

}  // namespace nearcut
