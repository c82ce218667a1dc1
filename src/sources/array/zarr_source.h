#pragma once

#include <filesystem>

#include "base/result.h"
#include "sources/array/array_source.h"

namespace nearcut {

/// Returns whether `directory` holds the metadata of a Zarr v2 or v3 group.
[[nodiscard]] bool is_zarr_store(const std::filesystem::path& directory);

/// Opens a Zarr v2 or v3 group, with dimension names and fill values as xarray writes them.
[[nodiscard]] Result<ArraySource> open_zarr_source(const std::filesystem::path& directory);

}  // namespace nearcut
