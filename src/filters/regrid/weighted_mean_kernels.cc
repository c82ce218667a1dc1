#include "filters/regrid/weighted_mean_kernels.h"

#include <algorithm>
#include <limits>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "filters/regrid/weighted_mean_kernels.cc"
#include <hwy/foreach_target.h>

#include "filters/common/simd-inl.h"

// With N lanes, a batch consists of groups of N target rows, and a group of tiles of N source
// columns. A tile holds a vector of value sums and a vector of weight sums for each of its rows.
// Transposing the tile in place turns these into two vectors for each of its columns.

HWY_BEFORE_NAMESPACE();
namespace nearcut::HWY_NAMESPACE {
namespace {

constexpr std::int64_t kLanes = kDoubleLaneCount;
/// The elements of a vector of value sums and a vector of weight sums.
constexpr std::int64_t kPairSize = 2 * kLanes;
constexpr std::int64_t kTileSize = kLanes * kPairSize;
/// The vectors of adjacent source columns whose sums stay in registers.
constexpr std::int64_t kStripVectorCount = 4;
constexpr std::int64_t kStripWidth = kStripVectorCount * kLanes;

struct Sums {
  DoubleVector values;
  DoubleVector weights;
};

HWY_INLINE Sums load_sums(const double* pair) {
  return {hn::Load(kDoubles, pair), hn::Load(kDoubles, pair + kLanes)};
}

double* get_group(RowBatch batch, std::int64_t batch_row) {
  return batch.sums + batch_row / kLanes * get_row_stride(batch.source_width) * kPairSize;
}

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
                                 std::size_t x, bool is_continued, double* sums) {
  Sums strip[kStripVectorCount];
#pragma GCC unroll 8
  for (std::int64_t index = 0; index < kStripVectorCount; ++index) {
    strip[index] = is_continued ? load_sums(sums + index * kTileSize)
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
    hn::Store(strip[index].values, kDoubles, sums + index * kTileSize);
    hn::Store(strip[index].weights, kDoubles, sums + index * kTileSize + kLanes);
  }
}

template <typename T>
void accumulate_typed_rows(const SourceRows source, std::int64_t width, double* row_sums,
                           bool is_continued) {
  constexpr std::uint64_t kStripBits = ~std::uint64_t{0} >> (64 - kStripWidth);
  const std::int64_t row_word_count = get_row_word_count(width);
  for (std::int64_t word = 0; word < row_word_count; ++word) {
    std::uint64_t valid_columns = 0;
    for (const Tap& tap : source.taps) {
      valid_columns |=
          source.column.validity[(tap.source_index - source.first_index) * row_word_count + word];
    }
    const std::int64_t end = std::min(width, (word + 1) * 64);
    for (std::int64_t x = word * 64; x < end; x += kStripWidth) {
      if (((valid_columns >> (x & 63)) & kStripBits) != 0) {
        accumulate_strip<T>(source, row_word_count, x, is_continued, row_sums + x * kPairSize);
      } else {
        accumulate_strip<T>({}, row_word_count, x, is_continued, row_sums + x * kPairSize);
      }
    }
  }
}

HWY_INLINE void transpose_vectors([[maybe_unused]] DoubleVector (&vectors)[kLanes]) {
#if HWY_TARGET != HWY_SCALAR
#pragma GCC unroll 8
  for (std::int64_t stage = 1; stage < kLanes; stage *= 2) {
    DoubleVector shuffled[kLanes];
#pragma GCC unroll 8
    for (std::int64_t index = 0; index < kLanes / 2; ++index) {
      shuffled[index] = hn::ConcatEven(kDoubles, vectors[2 * index + 1], vectors[2 * index]);
      shuffled[index + kLanes / 2] =
          hn::ConcatOdd(kDoubles, vectors[2 * index + 1], vectors[2 * index]);
    }
#pragma GCC unroll 8
    for (std::int64_t index = 0; index < kLanes; ++index) {
      vectors[index] = shuffled[index];
    }
  }
#endif
}

/// Transposes the value sums or the weight sums of one tile.
HWY_INLINE void transpose_sums(double* sums) {
  DoubleVector vectors[kLanes];
#pragma GCC unroll 8
  for (std::int64_t index = 0; index < kLanes; ++index) {
    vectors[index] = hn::Load(kDoubles, sums + index * kPairSize);
  }
  transpose_vectors(vectors);
#pragma GCC unroll 8
  for (std::int64_t index = 0; index < kLanes; ++index) {
    hn::Store(vectors[index], kDoubles, sums + index * kPairSize);
  }
}

HWY_INLINE Sums sum_source_columns(const double* group, std::span<const Tap> taps) {
  Sums total{hn::Zero(kDoubles), hn::Zero(kDoubles)};
  for (const Tap& tap : taps) {
    const Sums column = load_sums(group + tap.source_index * kPairSize);
    const DoubleVector weight = hn::Set(kDoubles, tap.weight);
    total.values = hn::Add(total.values, hn::Mul(column.values, weight));
    total.weights = hn::Add(total.weights, hn::Mul(column.weights, weight));
  }
  return total;
}

/// Rounds a mean that is within rounding error of an integer, so that the mean of equal packed
/// values decodes exactly as they do.
HWY_INLINE DoubleVector round_near_integers(DoubleVector means) {
  const DoubleVector rounding_addend = hn::Set(kDoubles, 0x1.8p52);
  const DoubleVector rounded = hn::Sub(hn::Add(means, rounding_addend), rounding_addend);
  const DoubleVector tolerance = hn::Mul(hn::Abs(means), hn::Set(kDoubles, 0x1p-47));
  return hn::IfThenElse(hn::Lt(hn::Abs(hn::Sub(means, rounded)), tolerance), rounded, means);
}

/// Returns NaN for a missing cell.
HWY_INLINE DoubleVector compute_means(Sums sums, DoubleVector min_weights, const Column& source) {
  DoubleVector means = hn::Div(sums.values, sums.weights);
  if (!is_floating_point(source.type)) {
    means = round_near_integers(means);
  }
  return hn::IfThenElse(hn::Lt(sums.weights, min_weights),
                        hn::Set(kDoubles, std::numeric_limits<double>::quiet_NaN()),
                        apply_packing(means, source.scale, source.offset));
}

void compute_group_means(const double* group, const BatchTargets& targets, std::int64_t first_row,
                         const Column source, MutableColumn output) {
  const DoubleVector row_factors = hn::LoadU(kDoubles, &targets.row_threshold_factors[first_row]);
  const std::int64_t stride = get_row_stride(targets.width);
  const Tap* taps = targets.taps.data();
  for (std::int64_t x = 0; x < targets.width; x += kLanes) {
    DoubleVector means[kLanes];
#pragma GCC unroll 8
    for (std::int64_t index = 0; index < kLanes; ++index) {
      const TargetColumn& column = targets.columns[x + index];
      means[index] =
          compute_means(sum_source_columns(group, {taps, column.tap_count}),
                        hn::Mul(row_factors, hn::Set(kDoubles, column.threshold_factor)), source);
      taps += column.tap_count;
    }
    transpose_vectors(means);
#pragma GCC unroll 8
    for (std::int64_t row = 0; row < kLanes; ++row) {
      const std::size_t cell = (first_row + row) * stride + x;
      hn::Store(means[row], kDoubles, static_cast<double*>(output.values) + cell);
      output.validity[cell / 64] |= convert_mask_to_bits(kDoubles, hn::Eq(means[row], means[row]))
                                    << (cell % 64);
    }
  }
}

}  // namespace

void accumulate_source_rows(const SourceRows& source, RowBatch batch, std::int64_t batch_row,
                            bool is_continued) {
  double* row_sums = get_group(batch, batch_row) + batch_row % kLanes * kPairSize;
  visit_data_type(source.column.type, [&]<typename T>(T) {
    accumulate_typed_rows<T>(source, batch.source_width, row_sums, is_continued);
  });
}

void compute_batch_means(RowBatch batch, const BatchTargets& targets, const Column& source,
                         MutableColumn output) {
  std::fill_n(output.validity, kBatchRowCount * get_row_word_count(targets.width), 0);
  for (std::int64_t first_row = 0; first_row < kBatchRowCount; first_row += kLanes) {
    double* group = get_group(batch, first_row);
    for (std::int64_t x = 0; x < batch.source_width; x += kLanes) {
      transpose_sums(group + x * kPairSize);
      transpose_sums(group + x * kPairSize + kLanes);
    }
    compute_group_means(group, targets, first_row, source, output);
  }
}

}  // namespace nearcut::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearcut {

HWY_EXPORT(accumulate_source_rows);
HWY_EXPORT(compute_batch_means);

void accumulate_source_rows(const SourceRows& source, RowBatch batch, std::int64_t batch_row,
                            bool is_continued) {
  HWY_DYNAMIC_DISPATCH(accumulate_source_rows)(source, batch, batch_row, is_continued);
}

void compute_batch_means(RowBatch batch, const BatchTargets& targets, const Column& source,
                         MutableColumn output) {
  HWY_DYNAMIC_DISPATCH(compute_batch_means)(batch, targets, source, output);
}

}  // namespace nearcut
#endif
