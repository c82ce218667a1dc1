#pragma once

#include <filesystem>

#include "base/result.h"
#include "sources/array/array_source.h"

namespace nearcut {

/// Returns whether `path` is a file that starts with the signature of NetCDF-3 or HDF5.
[[nodiscard]] bool has_netcdf_signature(const std::filesystem::path& path);

[[nodiscard]] ExactNumber get_netcdf_default_fill_value(DataType type);

/// Opens a NetCDF-3 or NetCDF-4 file. libnetcdf reads only its metadata.
[[nodiscard]] Result<ArraySource> open_netcdf_source(const std::filesystem::path& path);

}  // namespace nearcut
