#include "filters/regrid/weighted_mean_kernels.h"

#include <algorithm>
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
constexpr std::int64_t kCellsPerByte = 8;

struct Sums {
  DoubleVector values;
  DoubleVector weights;
};

HWY_INLINE Sums add_sums(Sums left, Sums right) {
  return {hn::Add(left.values, right.values), hn::Add(left.weights, right.weights)};
}

template <typename T>
HWY_INLINE Sums multiply_valid_cells(const T* values, DoubleVector valid_lanes,
                                     DoubleVector weight) {
  const DoubleVector valid_weights = hn::And(valid_lanes, weight);
  DoubleVector cells = load_as_doubles(values);
  if constexpr (std::is_floating_point_v<T>) {
    cells = hn::And(valid_lanes, cells);  // A zero weight does not cancel NaN.
  }
  return {hn::Mul(cells, valid_weights), valid_weights};
}

/// Adds the first `kRowCount` rows of `source` to `sums`, in one pass.
template <typename T, std::size_t kRowCount, bool kIsContinued>
HWY_NOINLINE void accumulate_pass(const SourceRows& source, const RowSums sums) {
  const std::int64_t row_word_count = get_row_word_count(sums.source_width);
  const T* values[kRowCount];
  const std::uint8_t* validity[kRowCount];
  DoubleVector weights[kRowCount];
#pragma GCC unroll 8
  for (std::size_t row = 0; row < kRowCount; ++row) {
    const std::size_t word = (source.taps[row].source_index - source.first_index) * row_word_count;
    values[row] = static_cast<const T*>(source.column.values) + word * kCellsPerValidityWord;
    validity[row] = reinterpret_cast<const std::uint8_t*>(source.column.validity + word);
    weights[row] = hn::Set(kDoubles, source.taps[row].weight);
  }
  // Starting from +0 matters only if a valid cell is -0.
  constexpr bool kOmitsZero = !kIsContinued && std::is_integral_v<T>;
  const auto accumulate_byte = [&](std::size_t byte) HWY_ATTR {
    Sums totals[kCellsPerByte / kLanes];
#pragma GCC unroll 8
    for (std::size_t row = 0; row < kRowCount; ++row) {
      const std::uint8_t bits = validity[row][byte];
#pragma GCC unroll 2
      for (std::int64_t bit = 0; bit < kCellsPerByte; bit += kLanes) {
        const std::size_t x = byte * kCellsPerByte + bit;
        Sums& total = totals[bit / kLanes];
        if (row == 0) {
          total = kIsContinued ? Sums{hn::Load(kDoubles, sums.values + x),
                                      hn::Load(kDoubles, sums.weights + x)}
                               : Sums{hn::Zero(kDoubles), hn::Zero(kDoubles)};
        }
        const Sums term = multiply_valid_cells(
            values[row] + x, expand_bits_to_lanes<kCellsPerByte>(bits, bit), weights[row]);
        total = kOmitsZero && row == 0 ? term : add_sums(total, term);
        if (row + 1 == kRowCount) {
          hn::Store(total.values, kDoubles, sums.values + x);
          hn::Store(total.weights, kDoubles, sums.weights + x);
        }
      }
    }
  };
  const std::size_t byte_count = divide_rounding_up(sums.source_width, kCellsPerByte);
  for (std::size_t byte = 0; byte < byte_count;) {
    std::uint64_t valid_columns = 0;
#pragma GCC unroll 8
    for (const std::uint8_t* bytes : validity) {
      valid_columns |= *reinterpret_cast<const std::uint64_t*>(bytes + byte);
    }
    const std::size_t end = std::min(byte + sizeof(valid_columns), byte_count);
    if (valid_columns == 0) {
#pragma GCC unroll 16
      for (std::int64_t x = 0; x < (kIsContinued ? 0 : kCellsPerValidityWord); x += kLanes) {
        hn::Store(hn::Zero(kDoubles), kDoubles, sums.values + byte * kCellsPerByte + x);
        hn::Store(hn::Zero(kDoubles), kDoubles, sums.weights + byte * kCellsPerByte + x);
      }
      byte = end;
    }
    for (; byte < end; ++byte) {
      accumulate_byte(byte);
    }
  }
}

template <typename T, std::size_t kRowCount = kMaxPassRowCount>
void accumulate_typed_rows(SourceRows source, RowSums sums, bool is_continued) {
  for (; source.taps.size() >= kRowCount; source.taps = source.taps.subspan(kRowCount)) {
    std::exchange(is_continued, true) ? accumulate_pass<T, kRowCount, true>(source, sums)
                                      : accumulate_pass<T, kRowCount, false>(source, sums);
  }
  if constexpr (kRowCount > 1) {
    accumulate_typed_rows<T, kRowCount - 1>(source, sums, is_continued);
  } else if (!is_continued) {
    std::fill_n(sums.values, sums.source_width, 0);
    std::fill_n(sums.weights, sums.source_width, 0);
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
