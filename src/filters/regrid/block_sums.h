#pragma once

#include <cstdint>
#include <span>

#include "filters/common/axis_mapping.h"
#include "filters/regrid/masked_rows.h"
#include "filters/regrid/row_sums.h"

// If each target column is a **block** of whole source columns of equal width, 16-bit values are
// summed along longitude first, as integers. Each source row then adds one product per target cell.

namespace nearcut {

inline constexpr std::int64_t kMaxBlockSize = 120;

/// Returns the source columns per target column of a conservative regrid of `whole_axis`, the
/// longitudes of a whole dataset, to `resolution`. Returns 0 unless they are blocks. No box affects
/// the result, so none affects the arithmetic of a cell.
[[nodiscard]] std::int64_t find_block_size(const Axis& whole_axis, double resolution);

[[nodiscard]] constexpr bool is_summed_in_blocks(DataType type) {
  return type == DataType::int16 || type == DataType::uint16;
}

/// Returns the padding of MaskedRows that accumulate_blocks() needs.
[[nodiscard]] constexpr std::int64_t get_block_row_padding(std::int64_t block_size) {
  return 8 * block_size + 64;
}

/// The constants of the vector kernels. A group of 8 targets spans `block_size` bytes of a bitmap,
/// so they are the same for all groups. Bits count from the byte in which the group starts.
struct alignas(64) BlockTables {
  /// The bits of a block are counted in parts of this size, each of which lies within 8 bytes.
  static constexpr std::int64_t kPartSize = 56;
  static constexpr std::size_t kMaxPartCount = 3;

  BlockTables() = default;
  BlockTables(std::int64_t block_size, std::int64_t first_bit);

  /// For each part and target, its bytes and its bits in them.
  std::uint8_t part_bytes[kMaxPartCount][8][8] = {};
  std::uint64_t part_masks[kMaxPartCount][8] = {};
  /// The bits of each target, if the group lies within 8 bytes.
  std::uint64_t group_masks[8] = {};
  /// The first part with 4 bytes per target.
  std::uint8_t narrow_bytes[8][4] = {};
  std::uint32_t narrow_masks[8] = {};
  /// For the first and the second 4 columns of each target, their indices and their factors.
  std::int16_t tap_columns[2][8][4] = {};
  std::int16_t tap_factors[2][8][4] = {};
  /// 1 for each column of a block, and then zeros.
  std::int16_t column_factors[kMaxBlockSize + 8] = {};
};

/// The blocks of the target columns of a region.
struct ColumnBlocks {
  ColumnBlocks() = default;
  /// `lon_mapping` must outlive the object.
  ColumnBlocks(const AxisMapping& lon_mapping, IndexRange target_lon, std::int64_t size);

  const AxisMapping* mapping = nullptr;
  IndexRange targets;
  std::int64_t source_begin = 0;
  std::int64_t block_size = 0;
  /// Block i starts at source column `first_column + i * block_size`, and the region clips it. This
  /// is false only beside a gap of the source.
  bool is_contiguous = true;
  std::int64_t first_column = 0;
  BlockTables tables;
};

/// For each target column and each row from `first_row` on, from top to bottom, computes the sum s
/// of the valid cells less MaskedRows::zero, and their number n. Then `value = fma(s, weight,
/// value)` and `weight_sum = fma(n, weight, weight_sum)`, with one of `taps` per row. The columns
/// and groups of `sums` are those of the target, and a group whose bit is clear holds arbitrary
/// numbers.
void accumulate_blocks(const MaskedRows& all_rows, std::size_t first_row, std::span<const Tap> taps,
                       const ColumnBlocks& blocks, const RowSums& sums);

}  // namespace nearcut
