#pragma once

#include <filesystem>
#include <mutex>
#include <string_view>

#include "base/shared_library.h"

namespace nearcut {

/// libnetcdf and HDF5 are not thread-safe. Hold this process-wide lock around every call to them.
[[nodiscard]] std::unique_lock<std::recursive_mutex> lock_netcdf_library();

/// Prepares the calling thread for NEARCUT_CALL_NETCDF. Only source files need libnetcdf, and
/// loading its 35 dependencies would double the start-up time of every command
/// (journal/design/command-start.md).
[[nodiscard]] Status load_netcdf_library();

[[nodiscard]] const Result<SharedLibrary>& get_netcdf_library();

/// Requires that load_netcdf_library() has succeeded.
#define NEARCUT_CALL_NETCDF(...) NEARCUT_CALL_LIBRARY(*::nearcut::get_netcdf_library(), __VA_ARGS__)

/// Converts the return value of a libnetcdf function. `operation` is a verb phrase, such as "open".
[[nodiscard]] Status check_netcdf_status(int status, std::string_view operation,
                                         const std::filesystem::path& path);

}  // namespace nearcut
