#pragma once

#include "output/spooled_writer.h"

namespace nearcut {

/// Writes a header and one row per cell: its coordinates, then the value of each variable. With
/// one thread, it needs about 1 MiB of memory.
[[nodiscard]] Status write_csv_file(const ResultSpool& spool, const File& file,
                                    std::int64_t max_thread_count);

}  // namespace nearcut
