#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include "filters/regrid/row_averager.h"

// Between regular grids, the longitude weights of a target cell are small multiples of one unit. An
// int16 row can then be summed along longitude exactly, before any conversion to float64.

namespace nearcut {

/// Returns equivalent weights whose longitude taps are integers and fit IntegerBlock, if there are
/// any. The result does not depend on regions, so all tasks of a query sum in the same way.
[[nodiscard]] std::optional<RegridWeights> convert_to_integer_taps(const RegridWeights& weights,
                                                                   bool is_target_periodic);

/// The taps on kTapCount consecutive source columns of each of kCellCount target cells. In arrays
/// of 16-bit lanes, lane 2 * cell + tap % 2 belongs to a tap.
struct alignas(32) IntegerBlock {
  static constexpr std::int64_t kCellCount = 8;
  static constexpr std::int64_t kTapCount = 8;
  /// The size of the part of a validity row that each half of the cells reads.
  static constexpr std::int64_t kWindowBytes = 16;
  static constexpr int kFirstPairBit = 9;
  using Lanes = std::array<std::uint16_t, 2 * kCellCount>;

  std::array<Lanes, kTapCount / 2> pair_weights;
  /// For each lane, the indices of the two bytes in its window that hold the bits of the cell.
  Lanes byte_indices;
  /// Moves the bit of the lane's tap in pair p from those bytes to bit kFirstPairBit + 2 * p.
  Lanes bit_multipliers;
  /// The bits of both windows that belong to a tap.
  std::array<std::uint8_t, 2 * kWindowBytes> window_masks;
  std::array<std::uint32_t, kCellCount> first_columns;
  std::array<std::uint32_t, 2> window_offsets;
};

/// The longitude weights of a row of target cells, in groups of IntegerBlock::kCellCount cells.
struct IntegerColumns {
  std::int64_t width = 0;
  std::int64_t blocks_per_group = 0;
  /// No block has a weight beyond this many pairs of taps.
  std::int64_t pair_count = 0;
  std::span<IntegerBlock> blocks;
  std::span<double> threshold_factors;
  /// Scratch for the validity of one source row.
  std::span<std::uint64_t> valid_columns;
};

/// `mapping` comes from convert_to_integer_taps().
[[nodiscard]] IntegerColumns allocate_integer_columns(const AxisMapping& mapping, IndexRange lon,
                                                      Arena& arena);

void fill_integer_columns(const RegridWeights& weights, IndexRange lon,
                          const IntegerColumns& columns);

}  // namespace nearcut
