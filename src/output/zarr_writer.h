#pragma once

#include "output/compressed_chunks.h"
#include "output/result_writer.h"

namespace nearcut {

/// Opens a writer of an uncompressed Zarr v2 group with consolidated metadata.
[[nodiscard]] Result<std::unique_ptr<ResultWriter>> open_zarr_writer(
    const ResultDescription& description, const std::filesystem::path& path, WriterMode mode);

/// Creates the same group with compressed data variables, and syncs it.
[[nodiscard]] Status write_compressed_zarr(const ResultDescription& description,
                                           const std::filesystem::path& path,
                                           const CompressedChunkSource& produce_chunks);

}  // namespace nearcut
