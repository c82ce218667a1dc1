#pragma once

#include <bit>
#include <cmath>
#include <cstring>

#include "filters/regrid/compressed_rows.h"
#include "storage/codec/strip_kernels.h"

// Adds one strip of 16-bit cells to the RowSums of the target rows that read it. Each kernel rounds
// as accumulate_source_rows() does: one FMA per cell and one addition per weight, from top to
// bottom. Strips are added from left to right, because a kernel may write zeros to the sums of all
// columns of a strip.

namespace nearcut::strips {

static_assert(kRowSumPadding >= std::int64_t{kStripWidth});

/// A bit for each row of a chunk.
using RowSet = unsigned __int128;
static_assert(kMaxCompressedRowCount <= 8 * sizeof(RowSet));

[[nodiscard]] inline RowSet get_rows_before(std::size_t row) {
  return row < 8 * sizeof(RowSet) ? (RowSet{1} << row) - 1 : ~RowSet{0};
}

/// The weights of this many leading rows of a target are added by a lookup.
inline constexpr std::size_t kHeadRowCount = 4;

/// A TargetRow, in the rows of a chunk.
struct alignas(64) StripTarget {
  /// If `has_head`, the sum of the weights of each subset of the leading rows.
  double head_weights[1 << kHeadRowCount];
  /// The rows of the later targets.
  RowSet later_rows;
  double* values;
  double* weights;
  std::uint8_t* occupied_groups;
  const Tap* taps;
  /// All bits are clear if the first row is also that of an earlier target, and otherwise set.
  Word first_row_mask;
  std::uint8_t first_row;
  std::uint8_t row_count;
  bool is_continued;
  bool has_head;

  /// Marks the groups of the `bits` of the strip at `column`, of which none lies before column 0.
  void mark_groups(std::int64_t column, Word bits) const {
    const std::size_t first_column = std::max<std::int64_t>(column, 0);
    const std::uint64_t shifted = std::uint64_t{bits} >> (first_column - column)
                                                             << first_column % kSourceGroupSize;
    std::uint8_t* const bytes = occupied_groups + first_column / kSourceGroupSize / 8;
    const auto groups = static_cast<std::uint16_t>(load_unaligned<std::uint16_t>(bytes) |
                                                   find_nonzero_bytes(shifted)
                                                       << first_column / kSourceGroupSize % 8);
    std::memcpy(bytes, &groups, sizeof(groups));
  }
};

/// The targets of the rows of one chunk row.
struct StripTargets {
  /// `targets` are those of CompressedRows::accumulate_rows(). Row 0 of the chunks has the source
  /// index `first_index`.
  void assign_targets(std::span<const TargetRow> targets, std::int64_t first_index, bool is_signed);

  StripTarget elements[kMaxCompressedTargetCount];
  /// For each of `rows`, the first element that reads it.
  std::uint8_t first_targets[kMaxCompressedRowCount];
  IndexRange rows;
  RowSet row_set;
  /// An exclusive or with this maps stored values to unsigned ones of the same order.
  std::uint16_t bias;
  /// RowSums::stored_zero after that mapping.
  std::uint16_t biased_zero;
};

/// Iterates over the targets that read a set of rows within StripTargets::rows.
class TargetCursor {
 public:
  TargetCursor(const StripTargets& targets, RowSet rows) : targets_(targets), rows_(rows) {}

  [[nodiscard]] bool has_target() const { return rows_ != 0; }

  [[nodiscard]] const StripTarget& take_target() {
    const int low_count = std::countr_zero(static_cast<std::uint64_t>(rows_));
    const int high_count = std::countr_zero(static_cast<std::uint64_t>(rows_ >> 64));
    const int row = low_count + (high_count & -(low_count >> 6));
    index_ = std::max<std::size_t>(index_, targets_.first_targets[row]);
    rows_ &= targets_.elements[index_].later_rows;
    return targets_.elements[index_++];
  }

 private:
  const StripTargets& targets_;
  RowSet rows_;
  std::size_t index_ = 0;
};

/// The decoded cells of a strip. Both arrays are indexed by the rows of the chunk.
struct StripCells {
  /// The index in RowSums of the first column, which may be negative.
  std::int64_t column;
  const Word* selection;
  const std::uint16_t* values;
  std::size_t row_stride;
};

/// The stored values `first` to `first + span`, modulo 65,536.
struct CyclicRange {
  std::uint16_t first;
  std::uint16_t span;

  [[nodiscard]] bool contains(std::uint16_t value) const {
    return static_cast<std::uint16_t>(value - first) <= span;
  }
};

/// Returns the rows with a nonzero word. The bits from `row_count` on are arbitrary.
[[nodiscard]] inline RowSet find_occupied_rows(PortableKernels, const Word* words,
                                               std::size_t row_count) {
  RowSet rows = 0;
  while (row_count-- > 0) {
    rows = rows << 1 | RowSet{words[row_count] != 0};
  }
  return rows;
}

/// Returns the cells of one row of a strip that are in `range`.
[[nodiscard]] inline Word find_cells_in_range(PortableKernels, const std::uint16_t* cells,
                                              CyclicRange range) {
  Word bits = 0;
  for (std::size_t x = 0; x < kStripWidth; ++x) {
    bits |= Word{range.contains(cells[x])} << x;
  }
  return bits;
}

/// `occupied_rows` holds at least those rows of `targets` that have a selected cell.
inline void sum_cells(PortableKernels, const StripTargets& targets, const StripCells& cells,
                      RowSet occupied_rows) {
  for (TargetCursor cursor(targets, occupied_rows); cursor.has_target();) {
    const StripTarget& target = cursor.take_target();
    for (std::size_t tap = 0; tap < target.row_count; ++tap) {
      const std::size_t row = target.first_row + tap;
      const double weight = target.taps[tap].weight;
      target.mark_groups(cells.column, cells.selection[row]);
      visit_set_bits(cells.selection[row], [&](int x) {
        const int value = cells.values[row * cells.row_stride + x] ^ targets.bias;
        double& sum = target.values[cells.column + x];
        sum = std::fma(value - targets.biased_zero, weight, sum);
        target.weights[cells.column + x] += weight;
      });
    }
  }
}

}  // namespace nearcut::strips
