#pragma once

#include <optional>

#include "filters/regrid/target_columns.h"

// Between regular grids, all longitude weights are often small multiples of one unit.

namespace nearcut {

/// The taps of a target cell are read in slices of this many pairs of source columns.
inline constexpr std::int64_t kSlicePairCount = 4;
inline constexpr std::int64_t kSliceWidth = 2 * kSlicePairCount;
/// The validity of each half of a target group is read with one load of this size.
inline constexpr std::int64_t kValidityWindowBytes = 16;

/// An element for each cell of a target group and each source column of one pair.
struct alignas(32) PairLanes {
  std::int16_t lanes[kTargetGroupSize][2];
};

/// The source columns of a target group.
struct alignas(32) IntegerGroup {
  /// Selects from the validity window the two bytes of each cell's first slice, twice.
  std::uint8_t byte_indices[kTargetGroupSize][4];
  /// The bit of each column of a slice within such two bytes.
  PairLanes validity_bits[kSlicePairCount];
  /// The first source column of each cell. Its slices lie within the padded row.
  std::int32_t offsets[kTargetGroupSize];
  std::int32_t window_offsets[2];
  /// The pairs up to the last tap of any cell, or 0 if a validity window is too small.
  std::int32_t pair_count;
};

struct IntegerTaps {
  double unit_weight = 0;
  /// The pairs of each group in `multipliers`, which are whole slices.
  std::int64_t pair_stride = 0;
  std::span<IntegerGroup> groups;
  /// The weights over `unit_weight`.
  std::span<PairLanes> multipliers;
};

/// Returns the unit of the weights of `mapping`, if they have one and integer sums are faster. The
/// result is that of the whole axis, so that no value depends on a region.
[[nodiscard]] std::optional<double> find_unit_weight(const AxisMapping& mapping);

[[nodiscard]] IntegerTaps allocate_integer_taps(const AxisMapping& mapping, double unit_weight,
                                                IndexRange lon, Arena& arena);

void fill_integer_taps(const AxisMapping& mapping, IndexRange lon, const IntegerTaps& taps);

}  // namespace nearcut
