#pragma once

#include "output/result_writer.h"

namespace nearcut {

/// Opens a writer of a NetCDF-4 file.
[[nodiscard]] Result<std::unique_ptr<ResultWriter>> open_netcdf_writer(
    const ResultDescription& description, const std::filesystem::path& path, WriterMode mode);

}  // namespace nearcut
