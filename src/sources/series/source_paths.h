#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"

namespace nearcut {

/// Returns the NetCDF files and Zarr stores that `arguments` name, sorted and each once. An
/// argument is a source, a directory to search recursively, or a list of paths: a file ending in
/// .txt, .lst or .list, or "-" for standard input. A warning names the other files of the
/// directories, except documents and checksums.
[[nodiscard]] Result<std::vector<std::filesystem::path>> find_source_paths(
    const std::vector<std::string>& arguments, std::vector<std::string>& warnings);

}  // namespace nearcut
