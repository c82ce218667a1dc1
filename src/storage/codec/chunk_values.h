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
  /// Byte 0 of every element, then byte 1, and so on.
  byte_planes,
  /// Bit 0 of every element of one byte, then bit 1, and so on. Only CellSelector reads this.
  bit_planes,
};

/// The row-major values of a block of cells, in the layout that decompression leaves them in.
struct ChunkValues {
  ValueLayout layout = ValueLayout::plain;
  std::size_t element_bytes = 1;
  ByteSpan bytes;
};

/// Calls `visitor` with a zero of the unsigned type of `element_bytes` bytes.
template <typename Visitor>
void visit_element_size(std::size_t element_bytes, const Visitor& visitor) {
  switch (element_bytes) {
    case 1:
      return visitor(std::uint8_t{});
    case 2:
      return visitor(std::uint16_t{});
    case 4:
      return visitor(std::uint32_t{});
    default:
      return visitor(std::uint64_t{});
  }
}

/// Copies the cells of `selection` out of `values`, which holds `region`. The rows of all time
/// steps follow each other in `destination`, `row_stride` elements apart. Writes no other byte.
void copy_cells(const ChunkValues& values, const Region& region, const Region& selection,
                std::byte* destination, std::int64_t row_stride);

}  // namespace nearcut
