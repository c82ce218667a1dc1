#pragma once

#include <cstddef>
#include <cstdint>

#include "base/bytes.h"
#include "grid/region.h"

namespace nearcut {

enum class ValueLayout : std::uint8_t {
  /// One element that stands for all cells.
  constant,
  /// One element after another.
  plain,
};

/// The row-major values of a block of cells, in the layout that decompression leaves them in.
struct ChunkValues {
  ValueLayout layout = ValueLayout::plain;
  std::size_t element_bytes = 1;
  ByteSpan bytes;
};

/// Copies the cells of `selection` out of `values`, which holds `region`. The rows of all time
/// steps follow each other in `destination`, `row_stride` elements apart. Writes no other byte.
void copy_cells(const ChunkValues& values, const Region& region, const Region& selection,
                std::byte* destination, std::int64_t row_stride);

}  // namespace nearcut
