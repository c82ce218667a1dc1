#include "filters/regrid/weighted_mean_kernels.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <utility>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "filters/regrid/weighted_mean_kernels.cc"
#include <hwy/foreach_target.h>

#include "filters/common/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearcut::HWY_NAMESPACE {
namespace {

constexpr std::int64_t kLanes = kDoubleLaneCount;
/// The source rows whose pointers and weights fit in registers.
constexpr std::size_t kMaxPassRowCount = kLanes > 1 ? 5 : 1;

/// The sum along longitude uses vectors of one tap block, or of one target group.
using BlockTag = hn::CappedTag<double, kTapBlockSize>;
using BlockVector = hn::Vec<BlockTag>;
constexpr BlockTag kBlock;
constexpr std::int64_t kBlockLanes = hn::MaxLanes(kBlock);
static_assert(kTapBlockSize == kTargetGroupSize);

template <typename Vector>
struct Sums {
  Vector values;
  Vector weights;
};

/// Rounds once on every instruction set.
template <typename Vector>
HWY_INLINE Vector multiply_add(Vector left, Vector right, Vector addend) {
#if HWY_TARGET == HWY_SCALAR
  return Vector(std::fma(left.raw, right.raw, addend.raw));
#else
  return hn::MulAdd(left, right, addend);
#endif
}

/// Returns a bit for each byte of `word` that is not zero.
HWY_INLINE std::uint64_t find_nonzero_bytes(std::uint64_t word) {
  constexpr std::uint64_t kLowBits = 0x7f7f7f7f7f7f7f7f;
  const std::uint64_t high_bits = (((word & kLowBits) + kLowBits) | word) & ~kLowBits;
  return high_bits * 0x0002040810204081 >> 56;
}

/// Stores `groups` in word `word_index` of the occupied groups, and zeroes the sums of the groups
/// that leave it.
HWY_INLINE void replace_occupied_groups(const RowSums& sums, std::size_t word_index,
                                        std::uint64_t groups) {
  for (std::uint64_t stale = std::exchange(sums.occupied_groups[word_index], groups) & ~groups;
       stale != 0; stale &= stale - 1) {
    const std::size_t first = (word_index * 64 + std::countr_zero(stale)) * kSourceGroupSize;
#pragma GCC unroll 2
    for (std::size_t offset = 0; offset < kSourceGroupSize; offset += kLanes) {
      hn::Store(hn::Zero(kDoubles), kDoubles, sums.values + first + offset);
      hn::Store(hn::Zero(kDoubles), kDoubles, sums.weights + first + offset);
    }
  }
}

/// Source rows that are added in one pass over the sums.
template <typename T, std::size_t kRowCount>
class RowPass {
 public:
  HWY_INLINE RowPass(const SourceRows& source, const Tap* taps, std::size_t row_word_count)
      : row_word_count_(row_word_count) {
#pragma GCC unroll 8
    for (std::size_t row = 0; row < kRowCount; ++row) {
      const std::size_t word = (taps[row].source_index - source.first_index) * row_word_count;
      values_[row] = static_cast<const T*>(source.column.values) + word * kCellsPerValidityWord;
      validity_[row] = source.column.validity + word;
      weights_[row] = hn::Set(kDoubles, taps[row].weight);
    }
  }

  /// Returns one word of the bitmap of the source groups with a valid cell.
  [[nodiscard]] HWY_INLINE std::uint64_t find_occupied_groups(std::size_t word_index) const {
    std::uint64_t groups = 0;
    const std::size_t first_word = word_index * kSourceGroupSize;
    for (std::size_t word = std::min(first_word + kSourceGroupSize, row_word_count_);
         word-- > first_word;) {
      std::uint64_t valid_columns = 0;
#pragma GCC unroll 8
      for (std::size_t row = 0; row < kRowCount; ++row) {
        valid_columns |= validity_[row][word];
      }
      groups = groups << 8 | find_nonzero_bytes(valid_columns);
    }
    return groups;
  }

  template <bool kIsContinued>
  HWY_INLINE void accumulate_group(std::size_t group, const RowSums& sums) const {
    Sums<DoubleVector> totals[kSourceGroupSize / kLanes];
#pragma GCC unroll 8
    for (std::size_t row = 0; row < kRowCount; ++row) {
      const std::uint8_t bits = reinterpret_cast<const std::uint8_t*>(validity_[row])[group];
#pragma GCC unroll 2
      for (std::int64_t bit = 0; bit < kSourceGroupSize; bit += kLanes) {
        const std::size_t x = group * kSourceGroupSize + bit;
        const DoubleVector valid_lanes = expand_bits_to_lanes<kSourceGroupSize>(bits, bit);
        const DoubleVector weights = hn::And(valid_lanes, weights_[row]);
        DoubleVector cells = load_as_doubles(values_[row] + x);
        if constexpr (std::is_floating_point_v<T>) {
          cells = hn::And(valid_lanes, cells);  // A zero weight does not cancel NaN.
        }
        auto& total = totals[bit / kLanes];
        if (row == 0) {
          total = kIsContinued ? Sums<DoubleVector>{hn::Load(kDoubles, sums.values + x),
                                                    hn::Load(kDoubles, sums.weights + x)}
                               : Sums<DoubleVector>{hn::Zero(kDoubles), hn::Zero(kDoubles)};
        }
        total = {multiply_add(cells, weights, total.values),
                 kIsContinued || row > 0 ? hn::Add(total.weights, weights) : weights};
        if (row + 1 == kRowCount) {
          hn::Store(total.values, kDoubles, sums.values + x);
          hn::Store(total.weights, kDoubles, sums.weights + x);
        }
      }
    }
  }

 private:
  DoubleVector weights_[kRowCount];
  const T* values_[kRowCount];
  const std::uint64_t* validity_[kRowCount];
  std::size_t row_word_count_;
};

/// Adds `kRowCount` rows of `source`, from `tap_index` on, to `output`.
template <typename T, std::size_t kRowCount, bool kIsContinued>
HWY_NOINLINE void accumulate_pass(const SourceRows& source, std::size_t tap_index,
                                  const RowSums& output) {
  // A copy of the whole structure would wait for the stores of its members.
  const RowSums sums{output.values, output.weights, output.occupied_groups, output.source_width};
  const RowPass<T, kRowCount> pass(source, &source.taps[tap_index],
                                   get_row_word_count(sums.source_width));
  for (std::int64_t word = 0; word + 1 < get_group_word_count(sums.source_width); ++word) {
    std::uint64_t groups = pass.find_occupied_groups(word);
    if constexpr (kIsContinued) {
      sums.occupied_groups[word] |= groups;
    } else {
      replace_occupied_groups(sums, word, groups);
    }
    for (; groups != 0; groups &= groups - 1) {
      pass.template accumulate_group<kIsContinued>(word * 64 + std::countr_zero(groups), sums);
    }
  }
}

template <typename T, std::size_t kRowCount = kMaxPassRowCount>
void accumulate_typed_rows(const SourceRows& source, const RowSums& sums, bool is_continued,
                           std::size_t tap_index = 0) {
  for (; tap_index + kRowCount <= source.taps.size(); tap_index += kRowCount) {
    std::exchange(is_continued, true)
        ? accumulate_pass<T, kRowCount, true>(source, tap_index, sums)
        : accumulate_pass<T, kRowCount, false>(source, tap_index, sums);
  }
  if constexpr (kRowCount > 1) {
    accumulate_typed_rows<T, kRowCount - 1>(source, sums, is_continued, tap_index);
  } else if (!is_continued) {
    for (std::int64_t word = 0; word < get_group_word_count(sums.source_width); ++word) {
      replace_occupied_groups(sums, word, 0);
    }
  }
}

/// Adds the lanes of each argument that are `kDistance` apart. The sums of `first` go to the lower
/// lane of each pair, and those of `second` to the upper one. Narrower vectors are just added.
template <std::int64_t kDistance, typename Tag = BlockTag>
HWY_INLINE BlockVector add_lane_pairs(hn::Vec<Tag> first, hn::Vec<Tag> second) {
  // Unqualified, because the scalar instruction set does not declare these functions.
  if constexpr (kDistance >= kBlockLanes) {
    return hn::Add(first, second);
  } else if constexpr (kDistance == 2) {
    return hn::Add(ConcatUpperLower(Tag(), second, first), ConcatLowerUpper(Tag(), second, first));
  } else {
    return hn::Add(InterleaveLower(Tag(), first, second), InterleaveUpper(Tag(), first, second));
  }
}

/// Returns the sums over the blocks of target cell `cell` of one vector of taps, from `position`
/// on. `kBlockCount` is columns.blocks_per_cell, or 0 if that is not a constant.
template <bool kIsFinite, std::size_t kBlockCount>
HWY_INLINE Sums<BlockVector> sum_blocks(const RowSums& sums, const TargetColumns& columns,
                                        std::size_t cell, std::size_t position) {
  const std::size_t block_count = kBlockCount > 0 ? kBlockCount : columns.blocks_per_cell;
  const std::int32_t* const offsets = &columns.block_offsets[cell * block_count];
  const double* const weights = &columns.block_weights[cell * block_count * kTapBlockSize];
  Sums<BlockVector> total{hn::Zero(kBlock), hn::Zero(kBlock)};
#pragma GCC unroll 3
  for (std::size_t block = 0; block < block_count; ++block) {
    const BlockVector taps = hn::Load(kBlock, weights + block * kTapBlockSize + position);
    const std::size_t offset = offsets[block] + position;
    BlockVector values = hn::LoadU(kBlock, sums.values + offset);
    if constexpr (!kIsFinite) {
      // A zero weight does not cancel the infinity of another target cell.
      values = hn::IfThenElseZero(hn::Gt(taps, hn::Zero(kBlock)), values);
    }
    total = {multiply_add(values, taps, total.values),
             multiply_add(hn::LoadU(kBlock, sums.weights + offset), taps, total.weights)};
  }
  return total;
}

/// With the default `kDistance`, returns the sums of the kBlockLanes target cells from `cell` on.
///
/// Each instruction set adds in the same order: over the blocks of a cell, then the positions in a
/// block that are 1 apart, then 2. Where those are lanes of one vector, the addition also merges
/// the vectors of two cells.
template <bool kIsFinite, std::size_t kBlockCount, std::int64_t kDistance = kTapBlockSize / 2>
HWY_INLINE Sums<BlockVector> sum_taps(const RowSums& sums, const TargetColumns& columns,
                                      std::size_t cell, std::size_t position = 0) {
  if constexpr (kDistance == 0) {
    return sum_blocks<kIsFinite, kBlockCount>(sums, columns, cell, position);
  } else {
    constexpr bool kMergesCells = kDistance < kBlockLanes;
    const auto first =
        sum_taps<kIsFinite, kBlockCount, kDistance / 2>(sums, columns, cell, position);
    const auto second = sum_taps<kIsFinite, kBlockCount, kDistance / 2>(
        sums, columns, cell + (kMergesCells ? kDistance : 0),
        position + (kMergesCells ? 0 : kDistance));
    return {add_lane_pairs<kDistance>(first.values, second.values),
            add_lane_pairs<kDistance>(first.weights, second.weights)};
  }
}

/// Rounds a mean that is within rounding error of an integer, so that the mean of equal packed
/// values decodes exactly as they do.
HWY_INLINE BlockVector round_near_integers(BlockVector means) {
  const BlockVector rounding_addend = hn::Set(kBlock, 0x1.8p52);
  const BlockVector rounded = hn::Sub(hn::Add(means, rounding_addend), rounding_addend);
  const BlockVector tolerance = hn::Mul(hn::Abs(means), hn::Set(kBlock, 0x1p-47));
  return hn::IfThenElse(hn::Lt(hn::Abs(hn::Sub(means, rounded)), tolerance), rounded, means);
}

/// Returns a bit for each of at most 64 `windows` that may hold an occupied source group.
HWY_INLINE std::uint64_t find_occupied_windows(const RowSums& sums,
                                               std::span<const GroupWindow> windows) {
  std::uint64_t occupied = 0;
  for (std::size_t index = windows.size(); index-- > 0;) {
    const GroupWindow& window = windows[index];
    std::uint64_t groups = 0;
    std::memcpy(&groups, reinterpret_cast<const char*>(sums.occupied_groups) + window.byte_offset,
                sizeof(groups));
    occupied += occupied +
                std::uint64_t{((groups & window.mask) | std::uint64_t{window.is_truncated}) != 0};
  }
  return occupied;
}

template <bool kIsInteger, std::size_t kBlockCount>
void write_means(const RowSums sums, const TargetColumns columns, double row_threshold_factor,
                 MutableColumn output) {
  auto* const output_values = static_cast<double*>(output.values);
  std::fill_n(output_values, columns.width, 0);
  std::fill_n(output.validity, get_row_word_count(columns.width), 0);
  const auto write_vector = [&](std::size_t cell) HWY_ATTR {
    const auto total = sum_taps<kIsInteger, kBlockCount>(sums, columns, cell);
    const BlockVector means = hn::Div(total.values, total.weights);
    hn::Store(kIsInteger ? round_near_integers(means) : means, kBlock, output_values + cell);
    const BlockVector min_weights = hn::Mul(hn::Set(kBlock, row_threshold_factor),
                                            hn::Load(kBlock, &columns.threshold_factors[cell]));
    const auto is_valid = hn::And(hn::Eq(means, means), hn::Ge(total.weights, min_weights));
    output.validity[cell / 64] |= convert_mask_to_bits(kBlock, is_valid) << cell % 64;
  };
  const std::size_t group_count = columns.group_windows.size();
  for (std::size_t first = 0; first < group_count; first += 64) {
    std::uint64_t groups = find_occupied_windows(
        sums, columns.group_windows.subspan(first, std::min<std::size_t>(64, group_count - first)));
    for (; groups != 0; groups &= groups - 1) {
      for (std::size_t offset = 0; offset < kTargetGroupSize; offset += kBlockLanes) {
        write_vector((first + std::countr_zero(groups)) * kTargetGroupSize + offset);
      }
    }
  }
}

template <bool kIsInteger>
auto select_mean_kernel(std::size_t block_count) {
  constexpr std::array kKernels = {write_means<kIsInteger, 0>, write_means<kIsInteger, 1>,
                                   write_means<kIsInteger, 2>, write_means<kIsInteger, 3>};
  return kKernels[block_count < kKernels.size() ? block_count : 0];
}

}  // namespace

void accumulate_source_rows(const SourceRows& source, const RowSums& sums, bool is_continued) {
  visit_data_type(source.column.type,
                  [&]<typename T>(T) { accumulate_typed_rows<T>(source, sums, is_continued); });
}

void compute_row_means(RowSums sums, const TargetColumns& columns, double row_threshold_factor,
                       DataType source_type, MutableColumn output) {
  const auto kernel = is_floating_point(source_type)
                          ? select_mean_kernel<false>(columns.blocks_per_cell)
                          : select_mean_kernel<true>(columns.blocks_per_cell);
  kernel(sums, columns, row_threshold_factor, output);
}

}  // namespace nearcut::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearcut {

void accumulate_source_rows(const SourceRows& source, const RowSums& sums, bool is_continued) {
  NEARCUT_DISPATCH(accumulate_source_rows)(source, sums, is_continued);
}

void compute_row_means(RowSums sums, const TargetColumns& columns, double row_threshold_factor,
                       DataType source_type, MutableColumn output) {
  NEARCUT_DISPATCH(compute_row_means)(sums, columns, row_threshold_factor, source_type, output);
}

}  // namespace nearcut
#endif
