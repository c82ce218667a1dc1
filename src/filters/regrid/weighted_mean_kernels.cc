#include "filters/regrid/weighted_mean_kernels.h"

#include <algorithm>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "filters/regrid/weighted_mean_kernels.cc"
#include <hwy/foreach_target.h>

#include "filters/common/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearcut::HWY_NAMESPACE {
namespace {

constexpr std::int64_t kLanes = kDoubleLaneCount;
/// The vectors of adjacent source columns whose sums stay in registers.
constexpr std::int64_t kStripVectorCount = kLanes == 8 ? 8 : 4;
constexpr std::int64_t kStripWidth = kStripVectorCount * kLanes;

struct Sums {
  DoubleVector values;
  DoubleVector weights;
};

template <typename T>
HWY_INLINE void add_valid_cells(const T* values, DoubleVector valid_lanes, DoubleVector weight,
                                Sums& sums) {
  const DoubleVector valid_weights = hn::And(valid_lanes, weight);
  DoubleVector cells = load_as_doubles(values);
  if constexpr (std::is_floating_point_v<T>) {
    cells = hn::And(valid_lanes, cells);  // A zero weight does not cancel NaN.
  }
  sums.values = hn::Add(sums.values, hn::Mul(cells, valid_weights));
  sums.weights = hn::Add(sums.weights, valid_weights);
}

/// Adds the strip of `source` that starts at column `x` to `sums`.
template <typename T>
HWY_INLINE void accumulate_strip(const SourceRows& source, std::int64_t row_word_count,
                                 std::size_t x, bool is_continued, RowSums sums) {
  Sums strip[kStripVectorCount];
#pragma GCC unroll 8
  for (std::int64_t index = 0; index < kStripVectorCount; ++index) {
    const std::size_t offset = x + index * kLanes;
    strip[index] = is_continued ? Sums{hn::Load(kDoubles, sums.values + offset),
                                       hn::Load(kDoubles, sums.weights + offset)}
                                : Sums{hn::Zero(kDoubles), hn::Zero(kDoubles)};
  }
  for (const Tap& tap : source.taps) {
    const std::size_t row_word = (tap.source_index - source.first_index) * row_word_count;
    const T* values = static_cast<const T*>(source.column.values) + row_word * 64 + x;
    const std::uint64_t bits = source.column.validity[row_word + x / 64] >> (x % 64);
#pragma GCC unroll 8
    for (std::int64_t index = 0; index < kStripVectorCount; ++index) {
      add_valid_cells(values + index * kLanes, expand_bits_to_lanes(bits >> (index * kLanes)),
                      hn::Set(kDoubles, tap.weight), strip[index]);
    }
  }
#pragma GCC unroll 8
  for (std::int64_t index = 0; index < kStripVectorCount; ++index) {
    hn::Store(strip[index].values, kDoubles, sums.values + x + index * kLanes);
    hn::Store(strip[index].weights, kDoubles, sums.weights + x + index * kLanes);
  }
}

template <typename T>
void accumulate_typed_rows(const SourceRows source, RowSums sums, bool is_continued) {
  constexpr std::uint64_t kStripBits = ~std::uint64_t{0} >> (64 - kStripWidth);
  const std::int64_t row_word_count = get_row_word_count(sums.source_width);
  for (std::int64_t word = 0; word < row_word_count; ++word) {
    std::uint64_t valid_columns = 0;
    for (const Tap& tap : source.taps) {
      valid_columns |=
          source.column.validity[(tap.source_index - source.first_index) * row_word_count + word];
    }
    const std::int64_t end = std::min(sums.source_width, (word + 1) * 64);
    for (std::int64_t x = word * 64; x < end; x += kStripWidth) {
      if (((valid_columns >> (x & 63)) & kStripBits) != 0) {
        accumulate_strip<T>(source, row_word_count, x, is_continued, sums);
      } else {
        accumulate_strip<T>({}, row_word_count, x, is_continued, sums);
      }
    }
  }
}

/// Adds the lanes of each argument that are `kDistance` apart. The sums of `first` go to the lower
/// lane of each pair, and those of `second` to the upper one.
template <std::int64_t kDistance, std::int64_t kMaxSpan, typename Tag = DoubleTag>
HWY_INLINE DoubleVector add_lane_pairs(hn::Vec<Tag> first, hn::Vec<Tag> second) {
  // Unqualified, because the scalar instruction set does not declare these functions.
  if constexpr (2 * kDistance == kLanes) {
    const DoubleVector lower_halves = ConcatLowerLower(Tag(), second, first);
    return kDistance >= kMaxSpan ? lower_halves
                                 : hn::Add(lower_halves, ConcatUpperUpper(Tag(), second, first));
  } else if constexpr (kDistance == 2) {
    return hn::Add(OddEvenBlocks(second, first), SwapAdjacentBlocks(OddEvenBlocks(first, second)));
  } else {
    return hn::Add(InterleaveLower(Tag(), first, second), InterleaveUpper(Tag(), first, second));
  }
}

/// Returns the products of one vector of taps of block `block`, from position `position` on.
template <bool kIsFinite>
HWY_INLINE Sums multiply_taps(RowSums sums, const TargetColumns& columns, std::int64_t block,
                              std::int64_t position) {
  const DoubleVector weights =
      hn::Load(kDoubles, &columns.block_weights[block * kTapBlockSize + position]);
  const std::int64_t offset = columns.block_offsets[block] + position;
  DoubleVector values = hn::LoadU(kDoubles, sums.values + offset);
  if constexpr (!kIsFinite) {
    // A zero weight does not cancel the infinity of another target cell.
    values = hn::IfThenElseZero(hn::Gt(weights, hn::Zero(kDoubles)), values);
  }
  return {hn::Mul(values, weights), hn::Mul(hn::LoadU(kDoubles, sums.weights + offset), weights)};
}

HWY_INLINE Sums add_sums(Sums left, Sums right) {
  return {hn::Add(left.values, right.values), hn::Add(left.weights, right.weights)};
}

/// With the default `kDistance`, returns the sums of the kLanes target cells from `cell` on.
///
/// Each instruction set adds in the same order: over the blocks of a cell, then the positions in a
/// block that are 4 apart, then 2, then 1. Where those are lanes of one vector, the addition also
/// merges the vectors of two cells. Positions from `kMaxSpan` on hold zeros, which are not added.
template <bool kIsFinite, std::int64_t kMaxSpan, std::int64_t kDistance = 1>
HWY_INLINE Sums sum_taps(RowSums sums, const TargetColumns& columns, std::int64_t cell,
                         std::int64_t position = 0) {
  if constexpr (kDistance == kTapBlockSize) {
    const std::int64_t block_count = kMaxSpan <= kTapBlockSize ? 1 : columns.blocks_per_cell;
    Sums total = multiply_taps<kIsFinite>(sums, columns, cell * block_count, position);
    for (std::int64_t block = 1; block < block_count; ++block) {
      total = add_sums(
          total, multiply_taps<kIsFinite>(sums, columns, cell * block_count + block, position));
    }
    return total;
  } else if constexpr (kDistance >= kMaxSpan && kDistance >= kLanes) {
    return sum_taps<kIsFinite, kMaxSpan, 2 * kDistance>(sums, columns, cell, position);
  } else {
    constexpr bool kMergesCells = kDistance < kLanes;
    const Sums first = sum_taps<kIsFinite, kMaxSpan, 2 * kDistance>(sums, columns, cell, position);
    const Sums second = sum_taps<kIsFinite, kMaxSpan, 2 * kDistance>(
        sums, columns, cell + (kMergesCells ? kDistance : 0),
        position + (kMergesCells ? 0 : kDistance));
    if constexpr (kMergesCells) {
      return {add_lane_pairs<kDistance, kMaxSpan>(first.values, second.values),
              add_lane_pairs<kDistance, kMaxSpan>(first.weights, second.weights)};
    } else {
      return add_sums(first, second);
    }
  }
}

/// Rounds a mean that is within rounding error of an integer, so that the mean of equal packed
/// values decodes exactly as they do.
HWY_INLINE DoubleVector round_near_integers(DoubleVector means) {
  const DoubleVector rounding_addend = hn::Set(kDoubles, 0x1.8p52);
  const DoubleVector rounded = hn::Sub(hn::Add(means, rounding_addend), rounding_addend);
  const DoubleVector tolerance = hn::Mul(hn::Abs(means), hn::Set(kDoubles, 0x1p-47));
  return hn::IfThenElse(hn::Lt(hn::Abs(hn::Sub(means, rounded)), tolerance), rounded, means);
}

template <bool kIsInteger, std::int64_t kMaxSpan>
void write_means(RowSums sums, const TargetColumns columns, double row_threshold_factor,
                 MutableColumn output) {
  for (std::int64_t first = 0; first < columns.width; first += 64) {
    std::uint64_t word = 0;
    for (std::int64_t cell = first; cell < std::min(first + 64, columns.width); cell += kLanes) {
      const Sums total = sum_taps<kIsInteger, kMaxSpan>(sums, columns, cell);
      const DoubleVector means = hn::Div(total.values, total.weights);
      hn::Store(kIsInteger ? round_near_integers(means) : means, kDoubles,
                static_cast<double*>(output.values) + cell);
      const DoubleVector min_weights =
          hn::Mul(hn::Set(kDoubles, row_threshold_factor),
                  hn::Load(kDoubles, &columns.threshold_factors[cell]));
      const DoubleMask is_valid = hn::And(hn::Eq(means, means), hn::Ge(total.weights, min_weights));
      word |= convert_mask_to_bits(kDoubles, is_valid) << (cell - first);
    }
    output.validity[first / 64] = word;
  }
}

template <bool kIsInteger>
auto select_mean_kernel(std::int64_t max_span) {
  if (max_span <= kTapBlockSize / 2) {
    return write_means<kIsInteger, kTapBlockSize / 2>;
  }
  return max_span <= kTapBlockSize ? write_means<kIsInteger, kTapBlockSize>
                                   : write_means<kIsInteger, INT64_MAX>;
}

}  // namespace

void accumulate_source_rows(const SourceRows& source, RowSums sums, bool is_continued) {
  visit_data_type(source.column.type,
                  [&]<typename T>(T) { accumulate_typed_rows<T>(source, sums, is_continued); });
}

void compute_row_means(RowSums sums, const TargetColumns& columns, double row_threshold_factor,
                       DataType source_type, MutableColumn output) {
  const auto kernel = is_floating_point(source_type) ? select_mean_kernel<false>(columns.max_span)
                                                     : select_mean_kernel<true>(columns.max_span);
  kernel(sums, columns, row_threshold_factor, output);
}

}  // namespace nearcut::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearcut {

void accumulate_source_rows(const SourceRows& source, RowSums sums, bool is_continued) {
  NEARCUT_DISPATCH(accumulate_source_rows)(source, sums, is_continued);
}

void compute_row_means(RowSums sums, const TargetColumns& columns, double row_threshold_factor,
                       DataType source_type, MutableColumn output) {
  NEARCUT_DISPATCH(compute_row_means)(sums, columns, row_threshold_factor, source_type, output);
}

}  // namespace nearcut
#endif
