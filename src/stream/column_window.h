#pragma once

#include <cstdint>
#include <span>

#include "memory/arena.h"
#include "stream/buffer.h"

namespace nearcut {

/// Moves the start of each of `columns` by `cell_count`, a multiple of kCellsPerValidityWord.
void skip_column_cells(std::span<Column> columns, std::int64_t cell_count);

/// Returns a copy in `arena` of the cells of `column` in `rows` and `selection`, which count from
/// its first cell.
[[nodiscard]] Column copy_window(Column column, std::int64_t source_stride, IndexRange rows,
                                 IndexRange selection, Arena& arena);

}  // namespace nearcut
