#pragma once

#include "formats/output/result_writer.h"

namespace nearcut {

/// Opens a writer of an uncompressed Zarr v2 group with consolidated metadata.
[[nodiscard]] Result<std::unique_ptr<ResultWriter>> open_zarr_writer(
    const ResultDescription& description, const std::filesystem::path& path, WriterMode mode);

}  // namespace nearcut
