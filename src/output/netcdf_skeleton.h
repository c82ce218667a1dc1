#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

#include "output/compressed_chunks.h"
#include "result/description.h"

namespace nearcut {

/// Creates a NetCDF-4 file that is complete except for the values of its data variables, and
/// returns the offset of each of these. A variable's chunks follow each other in row-major order,
/// so writing values changes no metadata.
[[nodiscard]] Result<std::vector<std::uint64_t>> create_netcdf_skeleton(
    const ResultDescription& description, const std::filesystem::path& path);

/// Returns the offsets that create_netcdf_skeleton() returned for `path`.
[[nodiscard]] Result<std::vector<std::uint64_t>> read_netcdf_offsets(
    const ResultDescription& description, const std::filesystem::path& path);

/// Creates the whole file, with compressed data variables.
[[nodiscard]] Status write_compressed_netcdf(const ResultDescription& description,
                                             const std::filesystem::path& path,
                                             const CompressedChunkSource& produce_chunks);

}  // namespace nearcut
