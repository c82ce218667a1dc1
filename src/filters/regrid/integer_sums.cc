#include "filters/regrid/integer_sums.h"

#include <algorithm>
#include <bit>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "filters/regrid/integer_sums.cc"
#include <hwy/foreach_target.h>

#include "filters/common/occupied_groups-inl.h"
#include "filters/regrid/sums-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearcut::HWY_NAMESPACE {
namespace {

/// The source rows that share one search for occupied groups.
constexpr std::size_t kMaxPassRowCount = 5;

struct PassRow {
  const std::int16_t* values;
  /// Has at least kValidityWindowBytes.
  const std::uint64_t* validity;
  /// Includes the unit weight.
  double weight;
  std::int16_t stored_zero;
};

/// Adds `rows` to the `sums` of one target group.
void accumulate_cells(std::span<const PassRow> rows, const IntegerGroup& group,
                      std::span<const PairLanes> multipliers, Sums<double*> sums) {
  for (const PassRow& row : rows) {
    for (std::int64_t cell = 0; cell < kTargetGroupSize; ++cell) {
      Sums<std::int64_t> total{};
      std::size_t column = group.offsets[cell];
      for (const PairLanes& pair : multipliers) {
        for (const std::int64_t multiplier : pair.lanes[cell]) {
          const auto is_valid =
              static_cast<std::int64_t>(row.validity[column / 64] >> column % 64 & 1);
          total.values += (multiplier & -is_valid) * (row.values[column++] - row.stored_zero);
          total.weights += multiplier & -is_valid;
        }
      }
      sums.values[cell] = std::fma(total.values, row.weight, sums.values[cell]);
      sums.weights[cell] = std::fma(total.weights, row.weight, sums.weights[cell]);
    }
  }
}

#if HWY_TARGET <= HWY_AVX2
// Highway 1.0 lacks these operations. AVX-512 uses the same width, which is one target group.

struct IntegerSums {
  __m256i values;
  __m256i weights;
};

HWY_INLINE __m256i load_lanes(const void* lanes) {
  return _mm256_load_si256(static_cast<const __m256i*>(lanes));
}

HWY_INLINE __m256i load_halves(const void* lower, const void* upper) {
  return _mm256_loadu2_m128i(static_cast<const __m128i_u*>(upper),
                             static_cast<const __m128i_u*>(lower));
}

/// Returns for each cell the int32 sum of the first `kPairCount` pairs of a slice, and two int16
/// parts of the sum of their multipliers.
template <int kPairCount>
HWY_INLINE IntegerSums sum_slice(const std::int16_t* values, const std::size_t* offsets,
                                 __m256i validity, const IntegerGroup& group,
                                 const PairLanes* multipliers) {
  __m256i pairs[kSlicePairCount];
#pragma GCC unroll 4
  for (int cell = 0; cell < 4; ++cell) {
    pairs[cell] = load_halves(values + offsets[cell], values + offsets[cell + 4]);
  }
  // Two interleavings transpose cells and pairs.
#pragma GCC unroll 2
  for (int pass = 0; pass < 2; ++pass) {
    const __m256i first = pairs[0];
    const __m256i second = pairs[1];
    pairs[0] = _mm256_unpacklo_epi32(first, pairs[2]);
    pairs[1] = _mm256_unpackhi_epi32(first, pairs[2]);
    pairs[2] = _mm256_unpacklo_epi32(second, pairs[3]);
    pairs[3] = _mm256_unpackhi_epi32(second, pairs[3]);
  }
  IntegerSums total{};
#pragma GCC unroll 4
  for (int pair = 0; pair < kPairCount; ++pair) {
    const __m256i weights = _mm256_sign_epi16(load_lanes(&multipliers[pair]),
                                              validity & load_lanes(&group.validity_bits[pair]));
    total = {_mm256_add_epi32(total.values, _mm256_madd_epi16(pairs[pair], weights)),
             _mm256_add_epi16(total.weights, weights)};
  }
  return total;
}

constexpr std::int64_t kGroupVectorCount = kTargetGroupSize / kDoubleLaneCount;

HWY_INLINE void add_weighted(__m256i integers, DoubleVector weight, DoubleVector* totals) {
#if HWY_TARGET <= HWY_AVX3
  const hn::Vec256<std::int32_t> parts[] = {{integers}};
#else
  const hn::Vec128<std::int32_t> parts[] = {{_mm256_castsi256_si128(integers)},
                                            {_mm256_extracti128_si256(integers, 1)}};
#endif
#pragma GCC unroll 2
  for (std::int64_t index = 0; index < kGroupVectorCount; ++index) {
    totals[index] = multiply_add(hn::PromoteTo(kDoubles, parts[index]), weight, totals[index]);
  }
}

/// The vector form of accumulate_cells(), for a last slice of `kLastPairCount` pairs.
template <int kLastPairCount, bool kHasOneSlice>
void accumulate_slices(std::span<const PassRow> rows, const IntegerGroup& group,
                       std::span<const PairLanes> multipliers, Sums<double*> sums) {
  std::size_t offsets[kTargetGroupSize];
#pragma GCC unroll 8
  for (std::int64_t cell = 0; cell < kTargetGroupSize; ++cell) {
    offsets[cell] = group.offsets[cell];
  }
  Sums<DoubleVector[kGroupVectorCount]> totals;
#pragma GCC unroll 2
  for (std::int64_t index = 0; index < kGroupVectorCount; ++index) {
    totals.values[index] = hn::Load(kDoubles, sums.values + index * kDoubleLaneCount);
    totals.weights[index] = hn::Load(kDoubles, sums.weights + index * kDoubleLaneCount);
  }
  const PairLanes* const last_slice = &multipliers.last(kLastPairCount).front();
  for (const PassRow& row : rows) {
    const auto* bytes = reinterpret_cast<const std::uint8_t*>(row.validity);
    const __m256i window =
        load_halves(bytes + group.window_offsets[0], bytes + group.window_offsets[1]);
    __m256i indices = load_lanes(group.byte_indices);
    const std::int16_t* values = row.values;
    IntegerSums total{};
    const auto add_slice = [&](IntegerSums slice) HWY_ATTR {
      total = {_mm256_add_epi32(total.values, slice.values),
               _mm256_add_epi16(total.weights, slice.weights)};
    };
    for (const PairLanes* slice = multipliers.data(); !kHasOneSlice && slice != last_slice;
         slice += kSlicePairCount, values += kSliceWidth) {
      add_slice(sum_slice<kSlicePairCount>(values, offsets, _mm256_shuffle_epi8(window, indices),
                                           group, slice));
      indices = _mm256_add_epi8(indices, _mm256_set1_epi8(1));
    }
    add_slice(sum_slice<kLastPairCount>(values, offsets, _mm256_shuffle_epi8(window, indices),
                                        group, last_slice));
    const DoubleVector weight = hn::Set(kDoubles, row.weight);
    const __m256i zero_sums = _mm256_madd_epi16(total.weights, _mm256_set1_epi16(row.stored_zero));
    add_weighted(_mm256_sub_epi32(total.values, zero_sums), weight, totals.values);
    add_weighted(_mm256_madd_epi16(total.weights, _mm256_set1_epi16(1)), weight, totals.weights);
  }
#pragma GCC unroll 2
  for (std::int64_t index = 0; index < kGroupVectorCount; ++index) {
    hn::Store(totals.values[index], kDoubles, sums.values + index * kDoubleLaneCount);
    hn::Store(totals.weights[index], kDoubles, sums.weights + index * kDoubleLaneCount);
  }
}

template <bool kHasOneSlice>
constexpr std::array kSliceKernels = {
    accumulate_slices<1, kHasOneSlice>, accumulate_slices<2, kHasOneSlice>,
    accumulate_slices<3, kHasOneSlice>, accumulate_slices<4, kHasOneSlice>};
#endif

HWY_INLINE void accumulate_group(std::span<const PassRow> rows, const IntegerTaps& taps,
                                 std::size_t index, const RowSums& sums) {
  const IntegerGroup& group = taps.groups[index];
  const std::size_t pair_count = group.pair_count > 0 ? group.pair_count : taps.pair_stride;
  auto* kernel = accumulate_cells;
#if HWY_TARGET <= HWY_AVX2
  if (group.pair_count > 0) {
    kernel =
        (pair_count <= kSlicePairCount ? kSliceKernels<true>
                                       : kSliceKernels<false>)[(pair_count - 1) % kSlicePairCount];
  }
#endif
  kernel(rows, group, taps.multipliers.subspan(index * taps.pair_stride, pair_count),
         {sums.values + index * kTargetGroupSize, sums.weights + index * kTargetGroupSize});
}

}  // namespace

void accumulate_integer_rows(const SourceRows& source, const IntegerTaps& taps,
                             const TargetColumns& columns, const RowSums& sums, bool is_continued) {
  const std::size_t row_word_count = get_row_word_count(sums.source_width);
  const std::size_t group_word_count = get_group_word_count(sums.source_width) - 1;
  if (!is_continued) {
    std::fill_n(sums.values, taps.groups.size() * kTargetGroupSize, 0);
    std::fill_n(sums.weights, taps.groups.size() * kTargetGroupSize, 0);
    std::fill_n(sums.occupied_groups, group_word_count, 0);
  }
  for (std::size_t first = 0; first < source.taps.size(); first += kMaxPassRowCount) {
    const std::size_t row_count = std::min(kMaxPassRowCount, source.taps.size() - first);
    PassRow rows[kMaxPassRowCount];
    const std::uint64_t* bitmaps[kMaxPassRowCount];
    std::array<std::uint64_t, 2> padded_bitmaps[kMaxPassRowCount];
    for (std::size_t row = 0; row < kMaxPassRowCount; ++row) {
      const Tap& tap = source.taps[first + std::min(row, row_count - 1)];
      const std::size_t word = (tap.source_index - source.first_index) * row_word_count;
      bitmaps[row] = source.column.validity + word;
      rows[row] = {
          static_cast<const std::int16_t*>(source.column.values) + word * kCellsPerValidityWord,
          bitmaps[row], tap.weight * taps.unit_weight, static_cast<std::int16_t>(sums.stored_zero)};
      if (row_word_count == 1) {
        padded_bitmaps[row] = {*bitmaps[row], 0};
        rows[row].validity = padded_bitmaps[row].data();
      }
    }
    for (std::size_t word = 0; word < group_word_count; ++word) {
      sums.occupied_groups[word] |=
          find_occupied_groups(bitmaps, word * kSourceGroupSize, row_word_count);
    }
    visit_occupied_targets(sums, columns.word_windows, [&](std::size_t group) HWY_ATTR {
      accumulate_group({rows, row_count}, taps, group, sums);
    });
  }
}

}  // namespace nearcut::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearcut {

void accumulate_integer_rows(const SourceRows& source, const IntegerTaps& taps,
                             const TargetColumns& columns, const RowSums& sums, bool is_continued) {
  NEARCUT_DISPATCH(accumulate_integer_rows)(source, taps, columns, sums, is_continued);
}

}  // namespace nearcut
#endif
