#pragma once

#include "output/point_columns.h"
#include "output/spooled_writer.h"

namespace nearcut {

/// Writes a header and one row per cell: its coordinates, then the value of each variable. With
/// one thread, it needs about 1 MiB of memory. `point_columns` may be null, and apply only if the
/// result has their positions.
[[nodiscard]] Status write_csv_file(const ResultSpool& spool, const File& file,
                                    std::int64_t max_thread_count,
                                    const PointColumns* point_columns);

/// Joins `fields` with commas, and escapes those that are not numbers.
[[nodiscard]] std::string format_csv_fields(std::span<const std::string> fields);

}  // namespace nearcut
