#pragma once

#include <filesystem>
#include <string>

#include "base/result.h"

namespace nearcut {

/// Returns the shared library at `path`. A path that ends in .py is compiled by the Python client,
/// whose messages go to standard error.
[[nodiscard]] Result<std::string> read_filter_library(const std::filesystem::path& path);

}  // namespace nearcut
