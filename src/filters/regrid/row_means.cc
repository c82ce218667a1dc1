#include "filters/regrid/row_means.h"

#include <algorithm>
#include <utility>

#include "filters/common/deterministic_math.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "filters/regrid/row_means.cc"
#include <hwy/foreach_target.h>

#include "filters/common/occupied_groups-inl.h"
#include "filters/regrid/sums-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearcut::HWY_NAMESPACE {
namespace {

/// The sum along longitude uses vectors of one tap block.
using BlockTag = hn::CappedTag<double, kTapBlockSize>;
using BlockVector = hn::Vec<BlockTag>;
constexpr BlockTag kBlock;
constexpr std::int64_t kBlockLanes = hn::MaxLanes(kBlock);

/// Combines the taps of a cell into the sums of RowSums::values and RowSums::weights.
template <bool kIsFinite>
struct TapAddition {
  static HWY_INLINE BlockVector get_identity() { return hn::Zero(kBlock); }
  static HWY_INLINE BlockVector combine(BlockVector left, BlockVector right) {
    return hn::Add(left, right);
  }
  static HWY_INLINE Sums<BlockVector> add_block(Sums<BlockVector> total, const RowSums& sums,
                                                std::size_t offset, BlockVector taps) {
    BlockVector values = hn::LoadU(kBlock, sums.values + offset);
    if constexpr (!kIsFinite) {
      // A zero weight does not cancel the infinity of another target cell.
      values = hn::IfThenElseZero(hn::Gt(taps, hn::Zero(kBlock)), values);
    }
    return {multiply_add(values, taps, total.values),
            multiply_add(hn::LoadU(kBlock, sums.weights + offset), taps, total.weights)};
  }
};

/// Combines them into the minima of RowSums::minima and RowSums::negated_maxima.
struct TapMinimum {
  static HWY_INLINE BlockVector get_identity() { return hn::Set(kBlock, kInfinity); }
  static HWY_INLINE BlockVector combine(BlockVector left, BlockVector right) {
    return hn::Min(left, right);
  }
  static HWY_INLINE Sums<BlockVector> add_block(Sums<BlockVector> total, const RowSums& sums,
                                                std::size_t offset, BlockVector taps) {
    const auto is_tap = hn::Gt(taps, hn::Zero(kBlock));
    const auto extend = [&](BlockVector minima, const double* array) HWY_ATTR {
      return hn::IfThenElse(is_tap, hn::Min(minima, hn::LoadU(kBlock, array + offset)), minima);
    };
    return {extend(total.values, sums.minima), extend(total.weights, sums.negated_maxima)};
  }
};

/// Combines the lanes of each argument that are `kDistance` apart. The results of `first` go to the
/// lower lane of each pair, and those of `second` to the upper one. Narrower vectors are just
/// combined.
template <typename Operation, std::int64_t kDistance, typename Tag = BlockTag>
HWY_INLINE BlockVector combine_lane_pairs(hn::Vec<Tag> first, hn::Vec<Tag> second) {
  // Unqualified, because the scalar instruction set does not declare these functions.
  if constexpr (kDistance >= kBlockLanes) {
    return Operation::combine(first, second);
  } else if constexpr (kDistance == 2) {
    return Operation::combine(ConcatUpperLower(Tag(), second, first),
                              ConcatLowerUpper(Tag(), second, first));
  } else {
    return Operation::combine(InterleaveLower(Tag(), first, second),
                              InterleaveUpper(Tag(), first, second));
  }
}

/// Combines the blocks of target cell `cell` in one vector of taps, from `position` on.
/// `kBlockCount` is columns.blocks_per_cell, or 0 if that is not a constant.
template <typename Operation, std::size_t kBlockCount>
HWY_INLINE Sums<BlockVector> combine_blocks(const RowSums& sums, const TargetColumns& columns,
                                            std::size_t cell, std::size_t position) {
  const std::size_t block_count = kBlockCount > 0 ? kBlockCount : columns.blocks_per_cell;
  const std::int32_t* const offsets = &columns.block_offsets[cell * block_count];
  const double* const weights = &columns.block_weights[cell * block_count * kTapBlockSize];
  Sums<BlockVector> total{Operation::get_identity(), Operation::get_identity()};
#pragma GCC unroll 3
  for (std::size_t block = 0; block < block_count; ++block) {
    total = Operation::add_block(total, sums, offsets[block] + position,
                                 hn::Load(kBlock, weights + block * kTapBlockSize + position));
  }
  return total;
}

/// With the default `kDistance`, returns the results of the kBlockLanes target cells from `cell`
/// on.
///
/// Each instruction set adds in the same order: over the blocks of a cell, then the positions in a
/// block that are 1 apart, then 2. Where those are lanes of one vector, the addition also merges
/// the vectors of two cells.
template <typename Operation, std::size_t kBlockCount, std::int64_t kDistance = kTapBlockSize / 2>
HWY_INLINE Sums<BlockVector> combine_taps(const RowSums& sums, const TargetColumns& columns,
                                          std::size_t cell, std::size_t position = 0) {
  if constexpr (kDistance == 0) {
    return combine_blocks<Operation, kBlockCount>(sums, columns, cell, position);
  } else {
    constexpr bool kMergesCells = kDistance < kBlockLanes;
    const auto first =
        combine_taps<Operation, kBlockCount, kDistance / 2>(sums, columns, cell, position);
    const auto second = combine_taps<Operation, kBlockCount, kDistance / 2>(
        sums, columns, cell + (kMergesCells ? kDistance : 0),
        position + (kMergesCells ? 0 : kDistance));
    return {combine_lane_pairs<Operation, kDistance>(first.values, second.values),
            combine_lane_pairs<Operation, kDistance>(first.weights, second.weights)};
  }
}

/// Returns the results of one vector of target cells.
template <typename Operation, std::size_t kBlockCount>
HWY_INLINE Sums<DoubleVector> combine_cells(const RowSums& sums, const TargetColumns& columns,
                                            std::size_t cell) {
  const auto lower = combine_taps<Operation, kBlockCount>(sums, columns, cell);
#if HWY_TARGET <= HWY_AVX3
  const auto upper = combine_taps<Operation, kBlockCount>(sums, columns, cell + kBlockLanes);
  return {hn::Combine(kDoubles, upper.values, lower.values),
          hn::Combine(kDoubles, upper.weights, lower.weights)};
#else
  return lower;
#endif
}

/// Sums one vector of target cells from their blocks.
template <bool kIsFinite, std::size_t kBlockCount>
struct BlockKernel {
  static HWY_INLINE Sums<DoubleVector> sum_cells(const RowSums& sums, const TargetColumns& columns,
                                                 std::size_t cell) {
    return combine_cells<TapAddition<kIsFinite>, kBlockCount>(sums, columns, cell);
  }
};

/// Reads sums that are already those of target cells.
struct IdentityKernel {
  static HWY_INLINE Sums<DoubleVector> sum_cells(const RowSums& sums, const TargetColumns&,
                                                 std::size_t cell) {
    return {hn::Load(kDoubles, sums.values + cell), hn::Load(kDoubles, sums.weights + cell)};
  }
};

/// Returns the products of one tap of a vector of target cells.
template <bool kIsFinite>
HWY_INLINE DoubleVector multiply_taps(DoubleVector terms, const double* tap_weights) {
  const DoubleVector weights = hn::Load(kDoubles, tap_weights);
  const DoubleVector zeros = hn::Zero(kDoubles);
  return multiply_add(kIsFinite ? terms : hn::IfThenElseZero(hn::Gt(weights, zeros), terms),
                      weights, zeros);
}

#if HWY_TARGET <= HWY_AVX3
/// Sums one target group with a cell in each lane, in the order of BlockKernel.
template <bool kIsFinite, std::size_t kShapeIndex>
struct PermutationKernel {
  static constexpr std::int64_t kVectorCount = kPermutationShapes[kShapeIndex].vector_count;
  static constexpr std::int64_t kTapCount = kPermutationShapes[kShapeIndex].tap_count;
  static_assert(kVectorCount <= 2 && kTapCount < kTapBlockSize);

  static HWY_INLINE Sums<DoubleVector> sum_cells(const RowSums& sums, const TargetColumns& columns,
                                                 std::size_t cell) {
    const std::size_t offset = columns.group_offsets[cell / kTargetGroupSize];
    return {sum_array<kIsFinite>(sums.values + offset, columns, cell),
            sum_array<true>(sums.weights + offset, columns, cell)};
  }

  template <bool kIsArrayFinite>
  static HWY_INLINE DoubleVector sum_array(const double* array, const TargetColumns& columns,
                                           std::size_t cell) {
    const DoubleVector first = hn::LoadU(kDoubles, array);
    const DoubleVector last = hn::LoadU(kDoubles, array + (kVectorCount - 1) * kDoubleLaneCount);
    DoubleVector total = hn::Zero(kDoubles);
#pragma GCC unroll 8
    for (std::int64_t tap = 0; tap < kTapCount; ++tap) {
      const std::size_t element = cell * kTapCount + tap * kTargetGroupSize;
      const __m512i indices =
          _mm512_maskz_cvtepu8_epi64(0xff, _mm_loadu_si64(&columns.tap_columns[element]));
      const DoubleVector products = multiply_taps<kIsArrayFinite>(
          {_mm512_permutex2var_pd(first.raw, indices, last.raw)}, &columns.tap_weights[element]);
      total = tap == 0 ? products : hn::Add(total, products);
    }
    return total;
  }
};
#elif HWY_TARGET == HWY_AVX2
/// Sums one vector of target cells that have two taps, in the order of BlockKernel.
template <bool kIsFinite>
struct PairKernel {
  static HWY_INLINE Sums<DoubleVector> sum_cells(const RowSums& sums, const TargetColumns& columns,
                                                 std::size_t cell) {
    return {sum_array<kIsFinite>(sums.values, columns, cell),
            sum_array<true>(sums.weights, columns, cell)};
  }

  template <bool kIsArrayFinite>
  static HWY_INLINE DoubleVector sum_array(const double* array, const TargetColumns& columns,
                                           std::size_t cell) {
    constexpr hn::Half<DoubleTag> kPair;
    const std::int32_t* const offsets = &columns.block_offsets[cell];
    const DoubleVector even_cells = hn::Combine(kDoubles, hn::LoadU(kPair, array + offsets[2]),
                                                hn::LoadU(kPair, array + offsets[0]));
    const DoubleVector odd_cells = hn::Combine(kDoubles, hn::LoadU(kPair, array + offsets[3]),
                                               hn::LoadU(kPair, array + offsets[1]));
    const double* const weights = &columns.tap_weights[2 * cell - cell % kTargetGroupSize];
    return hn::Add(
        multiply_taps<kIsArrayFinite>(hn::InterleaveLower(kDoubles, even_cells, odd_cells),
                                      weights),
        multiply_taps<kIsArrayFinite>(hn::InterleaveUpper(kDoubles, even_cells, odd_cells),
                                      weights + kTargetGroupSize));
  }
};
#endif

/// A mean within this many ulp of a possible stored value is rounded to it. This exceeds the error
/// of sums over tens of thousands of rows and columns, and is at most 4e-12 of the mean.
constexpr std::uint64_t kMaxRoundingUlps = 16384;

/// The constants of one row of means.
struct MeanSettings {
  double row_threshold_factor = 0;
  double stored_zero = 0;
  /// The mantissa bits that are zero in every stored value, less those of the rounding error. 0
  /// for float64, whose means are clamped instead.
  std::uint64_t fraction_bits = 0;
};

HWY_INLINE MeanSettings make_mean_settings(const RowSums& sums, double row_threshold_factor,
                                           DataType source_type) {
  const int stored_bit_count = source_type == DataType::float32 ? 24 : 16;
  return {row_threshold_factor, static_cast<double>(sums.stored_zero),
          source_type == DataType::float64
              ? 0
              : (std::uint64_t{1} << (53 - stored_bit_count)) - 2 * kMaxRoundingUlps};
}

/// Rounds a mean that is within rounding error of a number with the precision of the stored values.
/// The mean then lies within their range, and that of equal values decodes exactly as they do.
HWY_INLINE DoubleVector round_near_stored_values(DoubleVector means, const MeanSettings& settings) {
  constexpr VectorTag<std::uint64_t> kBits;
  const auto biased = hn::Add(hn::BitCast(kBits, means), hn::Set(kBits, kMaxRoundingUlps));
  const auto is_near =
      hn::Eq(hn::And(biased, hn::Set(kBits, settings.fraction_bits)), hn::Zero(kBits));
  const auto rounded = hn::And(biased, hn::Set(kBits, -2 * kMaxRoundingUlps));
  return hn::BitCast(kDoubles, hn::IfThenElse(is_near, rounded, hn::BitCast(kBits, means)));
}

/// Writes the means of one target group, and returns their validity.
template <bool kIsInteger, typename Kernel>
HWY_INLINE std::uint8_t write_group(const RowSums& sums, const TargetColumns& columns,
                                    MeanSettings settings, std::size_t group, double* output) {
  std::uint64_t validity = 0;
#pragma GCC unroll 2
  for (std::int64_t offset = 0; offset < kTargetGroupSize; offset += kDoubleLaneCount) {
    const std::size_t cell = group * kTargetGroupSize + offset;
    const Sums<DoubleVector> total = Kernel::sum_cells(sums, columns, cell);
    const DoubleVector means = hn::Div(total.values, total.weights);
    // The sign of a sum that underflows to zero would depend on the number of padding taps.
    hn::Store(hn::Add(kIsInteger || settings.fraction_bits != 0
                          ? round_near_stored_values(means, settings)
                          : means,
                      hn::Set(kDoubles, settings.stored_zero)),
              kDoubles, output + cell);
    const DoubleVector min_weights = hn::Mul(hn::Set(kDoubles, settings.row_threshold_factor),
                                             hn::Load(kDoubles, &columns.threshold_factors[cell]));
    const DoubleMask is_covered = hn::Gt(total.weights, min_weights);
    validity |= convert_mask_to_bits(
                    kDoubles, kIsInteger ? is_covered : hn::And(is_covered, hn::Eq(means, means)))
                << offset;
  }
  return static_cast<std::uint8_t>(validity);
}

template <bool kIsInteger, typename Kernel>
void write_means(const RowSums& row_sums, const TargetColumns& target_columns,
                 MeanSettings settings, MutableColumn output) {
  // Stores of validity bytes cannot alias these copies, so their members stay in registers.
  const RowSums sums{row_sums.values, row_sums.weights, row_sums.occupied_groups};
  const TargetColumns columns = target_columns;
  std::fill_n(output.validity, columns.word_windows.size(), 0);
  visit_occupied_targets(sums, columns.word_windows, [&](std::size_t group) HWY_ATTR {
    reinterpret_cast<std::uint8_t*>(output.validity)[group] = write_group<kIsInteger, Kernel>(
        sums, columns, settings, group, static_cast<double*>(output.values));
  });
}

/// Rounding can move a mean of float64 values outside their range. Clamping it to that range makes
/// the mean of equal values exact.
template <std::size_t kBlockCount>
void clamp_means(const RowSums& row_sums, const TargetColumns& target_columns,
                 MutableColumn output) {
  const RowSums sums = row_sums;
  const TargetColumns columns = target_columns;
  const std::uint64_t* const validity[] = {output.validity};
  const std::size_t word_count = columns.word_windows.size();
  for (std::size_t word = 0; word < word_count; word += 8) {
    visit_set_bits(find_occupied_groups(validity, word, word_count), [&](int group) HWY_ATTR {
      for (std::int64_t offset = 0; offset < kTargetGroupSize; offset += kDoubleLaneCount) {
        const std::size_t cell = (8 * word + group) * kTargetGroupSize + offset;
        const auto [minima, negated_maxima] =
            combine_cells<TapMinimum, kBlockCount>(sums, columns, cell);
        double* const means = static_cast<double*>(output.values) + cell;
        const DoubleVector clamped = select_smaller(
            select_larger(hn::Load(kDoubles, means), minima), hn::Neg(negated_maxima));
        hn::Store(hn::Add(clamped, hn::Zero(kDoubles)), kDoubles, means);
      }
    });
  }
}

template <bool kIsInteger, template <bool, std::size_t> typename Kernel, std::size_t... kIndices>
auto get_mean_writer(std::size_t index, std::index_sequence<kIndices...>) {
  static constexpr std::array kWriters = {write_means<kIsInteger, Kernel<kIsInteger, kIndices>>...};
  return kWriters[index];
}

template <bool kIsInteger>
auto select_mean_writer(const TargetColumns& columns) {
#if HWY_TARGET <= HWY_AVX3
  if (columns.shape_index) {
    return get_mean_writer<kIsInteger, PermutationKernel>(
        *columns.shape_index, std::make_index_sequence<kPermutationShapes.size()>());
  }
#elif HWY_TARGET == HWY_AVX2
  if (columns.shape_index && kPermutationShapes[*columns.shape_index].tap_count == 2) {
    return write_means<kIsInteger, PairKernel<kIsInteger>>;
  }
#endif
  constexpr std::int64_t kMaxUnrolledBlockCount = kDoubleLaneCount > 1 ? 3 : 0;
  return get_mean_writer<kIsInteger, BlockKernel>(
      columns.blocks_per_cell <= kMaxUnrolledBlockCount ? columns.blocks_per_cell : 0,
      std::make_index_sequence<kMaxUnrolledBlockCount + 1>());
}

}  // namespace

void compute_row_means(const RowSums& sums, const TargetColumns& columns,
                       double row_threshold_factor, DataType source_type, MutableColumn output) {
  const auto writer = is_floating_point(source_type) ? select_mean_writer<false>(columns)
                                                     : select_mean_writer<true>(columns);
  writer(sums, columns, make_mean_settings(sums, row_threshold_factor, source_type), output);
  if (source_type == DataType::float64) {
    (columns.blocks_per_cell == 1 ? clamp_means<1> : clamp_means<0>)(sums, columns, output);
  }
}

void compute_block_means(const RowSums& row_sums, std::span<double> threshold_factors,
                         double row_threshold_factor, MutableColumn output) {
  const RowSums sums{row_sums.values, row_sums.weights, row_sums.occupied_groups};
  const TargetColumns columns{.threshold_factors = threshold_factors};
  const MeanSettings settings = make_mean_settings(row_sums, row_threshold_factor, DataType::int16);
  const std::size_t word_count = get_row_word_count(row_sums.source_width);
  std::fill_n(output.validity, word_count, 0);
  for (std::size_t word = 0; word < word_count; word += kTargetGroupsPerWord) {
    for (std::uint64_t groups = sums.occupied_groups[word / kTargetGroupsPerWord]; groups != 0;
         groups &= groups - 1) {
      const std::size_t group = word * kTargetGroupsPerWord + std::countr_zero(groups);
      reinterpret_cast<std::uint8_t*>(output.validity)[group] = write_group<true, IdentityKernel>(
          sums, columns, settings, group, static_cast<double*>(output.values));
    }
  }
}

}  // namespace nearcut::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearcut {

void compute_row_means(const RowSums& sums, const TargetColumns& columns,
                       double row_threshold_factor, DataType source_type, MutableColumn output) {
  NEARCUT_DISPATCH(compute_row_means)(sums, columns, row_threshold_factor, source_type, output);
}

void compute_block_means(const RowSums& sums, std::span<double> threshold_factors,
                         double row_threshold_factor, MutableColumn output) {
  NEARCUT_DISPATCH(compute_block_means)(sums, threshold_factors, row_threshold_factor, output);
}

}  // namespace nearcut
#endif
