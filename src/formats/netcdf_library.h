#pragma once

#include <filesystem>
#include <mutex>
#include <string_view>

#include "base/result.h"

namespace nearcut {

/// libnetcdf and HDF5 are not thread-safe. Hold this process-wide lock around every call to them.
[[nodiscard]] std::unique_lock<std::recursive_mutex> lock_netcdf_library();

/// Converts the return value of a libnetcdf function. `operation` is a verb phrase, such as "open".
[[nodiscard]] Status check_netcdf_status(int status, std::string_view operation,
                                         const std::filesystem::path& path);

}  // namespace nearcut
