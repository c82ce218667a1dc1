#pragma once

#include "formats/output/spooled_writer.h"

namespace nearcut {

/// Writes a header and one row per cell: its coordinates, then the value of each variable.
[[nodiscard]] Status write_csv_file(const ResultSpool& spool, const File& file);

}  // namespace nearcut
