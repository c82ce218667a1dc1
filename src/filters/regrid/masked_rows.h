#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "filters/regrid/row_sums.h"
#include "memory/arena.h"

namespace nearcut {

/// A few source rows of 16-bit values, whose missing cells hold `zero`. They are small enough for
/// the L1 cache. A view of memory from an arena.
struct MaskedRows {
  static constexpr std::size_t kMaxRowCount = 10;
  /// The missing cells before the first row, and the most after each row. The padding after a row
  /// is also that before the next.
  static constexpr std::int64_t kLeadingPadding = 128;
  static constexpr std::int64_t kMaxRowPadding = 1024;

  /// Returns the size of a bitmap with the padding, after which 128 bytes are readable.
  [[nodiscard]] static constexpr std::size_t count_bitmap_words(std::size_t row_stride,
                                                                std::size_t row_count) {
    return (kLeadingPadding + row_count * row_stride) / kCellsPerValidityWord + 16;
  }

  MaskedRows() = default;
  MaskedRows(std::int64_t source_width, std::int64_t row_padding, Arena& arena);

  [[nodiscard]] std::size_t get_word_stride() const { return row_stride / kCellsPerValidityWord; }
  [[nodiscard]] std::int16_t* get_cells(std::size_t row) const {
    return &cells[kLeadingPadding + row * row_stride];
  }

  /// Returns a view for reading whose first row is `row`.
  [[nodiscard]] MaskedRows skip_rows(std::size_t row) const {
    MaskedRows rows = *this;
    rows.cells = cells.subspan(row * row_stride);
    rows.validity += row * get_word_stride();
    return rows;
  }

  /// Makes all cells missing. `stored_zero` is RowSums::stored_zero for values of `type`.
  void clear_cells(DataType type, std::int32_t stored_zero);

  /// Replaces the rows by `rows` of `column`.
  void copy_rows(const Column& column, IndexRange rows, std::int32_t stored_zero);

  std::int64_t width = 0;
  std::size_t row_stride = 0;
  std::span<std::int16_t> cells;
  std::span<std::uint64_t> own_validity;
  /// The word of column 0 in the first row, in `own_validity` or another bitmap with the padding.
  const std::uint64_t* validity = nullptr;
  /// A cell is its stored value, exclusive or `bias`. That makes it signed.
  std::uint16_t bias = 0;
  std::int16_t zero = 0;
};

/// Dense rows of stored values that have a validity word for each strip of 32 columns.
struct StripRows {
  const std::uint16_t* cells;
  const std::uint32_t* validity;
  std::size_t row_count;
  std::size_t strip_count;
};

/// Writes `source` to `rows`, starting at `destination`, one of their cells.
using StripMasker = void(const StripRows& source, const MaskedRows& rows,
                         std::int16_t* destination);
[[nodiscard]] StripMasker* get_strip_masker();

}  // namespace nearcut
