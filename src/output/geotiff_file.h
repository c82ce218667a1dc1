#pragma once

#include "output/spooled_writer.h"

namespace nearcut {

/// Returns ErrorCode::invalid_argument unless the result is a map of equally spaced cells, with at
/// most 4,096 bands.
[[nodiscard]] Status check_geotiff_shape(const ResultDescription& description);

/// Writes one band for each variable, time step and level.
[[nodiscard]] Status write_geotiff_file(const ResultSpool& spool,
                                        const std::filesystem::path& path);

}  // namespace nearcut
