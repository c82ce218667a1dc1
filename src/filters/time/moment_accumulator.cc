#include "filters/time/moment_accumulator.h"

#include <algorithm>
#include <limits>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "filters/time/moment_accumulator.cc"
#include <hwy/foreach_target.h>

#include "filters/common/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearcut::HWY_NAMESPACE {
namespace {

constexpr hn::Rebind<std::int32_t, DoubleTag> kCounts;

HWY_INLINE void add_where(DoubleMask mask, DoubleVector addends, double* sums) {
  hn::Store(hn::Add(hn::Load(kDoubles, sums), hn::IfThenElseZero(mask, addends)), kDoubles, sums);
}

// Unlike Min() and Max(), comparisons treat signed zeros alike on every instruction set.
HWY_INLINE void update_minima(DoubleMask mask, DoubleVector values, double* minima) {
  const DoubleVector previous = hn::Load(kDoubles, minima);
  hn::Store(hn::IfThenElse(hn::And(mask, hn::Lt(values, previous)), values, previous), kDoubles,
            minima);
}

HWY_INLINE void update_maxima(DoubleMask mask, DoubleVector values, double* maxima) {
  const DoubleVector previous = hn::Load(kDoubles, maxima);
  hn::Store(hn::IfThenElse(hn::And(mask, hn::Gt(values, previous)), values, previous), kDoubles,
            maxima);
}

/// Requires the counts to include `values`.
HWY_INLINE void update_deviations(const MomentAccumulator& state, std::int64_t index,
                                  DoubleMask is_valid, DoubleVector values) {
  double* means = &state.running_means[index];
  const DoubleVector deviations = hn::Sub(values, hn::Load(kDoubles, means));
  add_where(is_valid, hn::Div(deviations, load_as_doubles(&state.counts[index])), means);
  add_where(is_valid, hn::Mul(deviations, hn::Sub(values, hn::Load(kDoubles, means))),
            &state.squared_deviations[index]);
}

HWY_INLINE void update_counts(std::uint64_t validity_bits, std::int32_t* counts) {
  const auto is_valid = hn::LoadMaskBits(kCounts, reinterpret_cast<std::uint8_t*>(&validity_bits));
  hn::Store(hn::Sub(hn::Load(kCounts, counts), hn::VecFromMask(kCounts, is_valid)), kCounts,
            counts);
}

template <bool kHasOnlySums>
HWY_INLINE void update_moments(const MomentAccumulator& state, std::int64_t index,
                               DoubleVector values, std::uint64_t validity_bits) {
  update_counts(validity_bits, &state.counts[index]);
  const DoubleMask is_valid = convert_bits_to_mask(validity_bits);
  if (kHasOnlySums || !state.sums.empty()) {
    add_where(is_valid, values, &state.sums[index]);
  }
  if (!kHasOnlySums && !state.minima.empty()) {
    update_minima(is_valid, values, &state.minima[index]);
  }
  if (!kHasOnlySums && !state.maxima.empty()) {
    update_maxima(is_valid, values, &state.maxima[index]);
  }
  if (!kHasOnlySums && !state.running_means.empty()) {
    update_deviations(state, index, is_valid, values);
  }
}

template <typename T, bool kHasOnlySums>
void accumulate_typed_moments(const MomentAccumulator state, IndexRange rows, const Column column) {
  const T* values = static_cast<const T*>(column.values);
  const std::uint64_t* validity = column.validity;
  for (std::int64_t row = rows.begin; row < rows.end; ++row) {
    for (std::int64_t x = 0; x < state.width; x += 64, values += 64, ++validity) {
      std::uint64_t bits = *validity;
      const std::int64_t cell_count = bits == 0 ? 0 : std::min<std::int64_t>(64, state.width - x);
      for (std::int64_t cell = 0; cell < cell_count; cell += kDoubleLaneCount) {
        update_moments<kHasOnlySums>(
            state, row * state.row_stride + x + cell,
            apply_packing(load_as_doubles(values + cell), column.scale, column.offset), bits);
        bits >>= kDoubleLaneCount;
      }
    }
  }
}

/// The pairwise update of Chan, Golub and LeVeque. Requires the counts before merging.
HWY_INLINE void merge_deviations(const MomentAccumulator& left, const MomentAccumulator& right,
                                 std::size_t index, DoubleMask has_samples) {
  const DoubleVector left_counts = load_as_doubles(&left.counts[index]);
  const DoubleVector right_counts = load_as_doubles(&right.counts[index]);
  const DoubleVector differences = hn::Sub(hn::Load(kDoubles, &right.running_means[index]),
                                           hn::Load(kDoubles, &left.running_means[index]));
  const DoubleVector mean_shifts =
      hn::Mul(differences, hn::Div(right_counts, hn::Add(left_counts, right_counts)));
  add_where(has_samples, mean_shifts, &left.running_means[index]);
  add_where(has_samples,
            hn::Add(hn::Load(kDoubles, &right.squared_deviations[index]),
                    hn::Mul(hn::Mul(differences, left_counts), mean_shifts)),
            &left.squared_deviations[index]);
}

HWY_INLINE DoubleVector compute_moment(const MomentAccumulator& state, Moment moment,
                                       std::int64_t index, DoubleVector counts) {
  switch (moment) {
    case Moment::sum:
      return hn::Load(kDoubles, &state.sums[index]);
    case Moment::mean:
      return hn::Div(hn::Load(kDoubles, &state.sums[index]), counts);
    case Moment::min:
      return hn::Load(kDoubles, &state.minima[index]);
    case Moment::max:
      return hn::Load(kDoubles, &state.maxima[index]);
    default:
      const auto variances = hn::Div(hn::Load(kDoubles, &state.squared_deviations[index]), counts);
      return moment == Moment::variance ? variances : hn::Sqrt(variances);
  }
}

}  // namespace

void accumulate_moments(const MomentAccumulator& state, IndexRange rows, const Column& column) {
  const bool has_only_sums = !state.sums.empty() && state.minima.empty() && state.maxima.empty() &&
                             state.running_means.empty();
  visit_data_type(column.type, [&]<typename T>(T) {
    (has_only_sums ? accumulate_typed_moments<T, true>
                   : accumulate_typed_moments<T, false>)(state, rows, column);
  });
}

void merge_moments(const MomentAccumulator& left, const MomentAccumulator& right) {
  for (std::size_t index = 0; index < left.counts.size(); index += kDoubleLaneCount) {
    const auto has_samples = hn::Gt(load_as_doubles(&right.counts[index]), hn::Zero(kDoubles));
    if (!left.sums.empty()) {
      add_where(has_samples, hn::Load(kDoubles, &right.sums[index]), &left.sums[index]);
    }
    if (!left.minima.empty()) {
      update_minima(has_samples, hn::Load(kDoubles, &right.minima[index]), &left.minima[index]);
    }
    if (!left.maxima.empty()) {
      update_maxima(has_samples, hn::Load(kDoubles, &right.maxima[index]), &left.maxima[index]);
    }
    if (!left.running_means.empty()) {
      merge_deviations(left, right, index, has_samples);
    }
    hn::Store(
        hn::Add(hn::Load(kCounts, &left.counts[index]), hn::Load(kCounts, &right.counts[index])),
        kCounts, &left.counts[index]);
  }
}

void write_real_moment(const MomentAccumulator& state, Moment moment, IndexRange rows,
                       MutableColumn output) {
  std::fill_n(output.validity, rows.size() * get_row_word_count(state.width), 0);
  for (std::int64_t row = rows.begin; row < rows.end; ++row) {
    for (std::int64_t x = 0; x < state.width; x += kDoubleLaneCount) {
      const std::int64_t index = row * state.row_stride + x;
      const std::size_t cell = (row - rows.begin) * get_row_stride(state.width) + x;
      const DoubleVector counts = load_as_doubles(&state.counts[index]);
      const DoubleVector values = compute_moment(state, moment, index, counts);
      const auto is_valid = hn::And(hn::Gt(counts, hn::Zero(kDoubles)), hn::Eq(values, values));
      hn::Store(values, kDoubles, static_cast<double*>(output.values) + cell);
      output.validity[cell / 64] |= convert_mask_to_bits(kDoubles, is_valid) << (cell % 64);
    }
  }
}

}  // namespace nearcut::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearcut {

MomentAccumulator allocate_moments(std::span<const Moment> moments, std::int64_t row_count,
                                   std::int64_t width, Arena& arena) {
  const std::int64_t row_stride = round_up(width, Arena::kAlignment / sizeof(double));
  const std::int64_t cell_count =
      round_up(row_count * row_stride, Arena::kAlignment / sizeof(std::int32_t));
  const auto allocate_if_needed = [&](std::initializer_list<Moment> users) {
    const bool is_needed = std::ranges::find_first_of(moments, users) != moments.end();
    return arena.allocate_array<double>(is_needed ? cell_count : 0);
  };
  return {width,
          row_stride,
          arena.allocate_array<std::int32_t>(cell_count),
          allocate_if_needed({Moment::sum, Moment::mean}),
          allocate_if_needed({Moment::min}),
          allocate_if_needed({Moment::max}),
          allocate_if_needed({Moment::variance, Moment::standard_deviation}),
          allocate_if_needed({Moment::variance, Moment::standard_deviation})};
}

void reset_moments(const MomentAccumulator& accumulator) {
  std::ranges::fill(accumulator.counts, 0);
  std::ranges::fill(accumulator.sums, 0);
  std::ranges::fill(accumulator.minima, std::numeric_limits<double>::infinity());
  std::ranges::fill(accumulator.maxima, -std::numeric_limits<double>::infinity());
  std::ranges::fill(accumulator.running_means, 0);
  std::ranges::fill(accumulator.squared_deviations, 0);
}

void accumulate_moments(const MomentAccumulator& accumulator, IndexRange rows,
                        const Column& column) {
  NEARCUT_DISPATCH(accumulate_moments)(accumulator, rows, column);
}

void merge_moments(const MomentAccumulator& left, const MomentAccumulator& right) {
  NEARCUT_DISPATCH(merge_moments)(left, right);
}

void write_moment(const MomentAccumulator& accumulator, Moment moment, IndexRange rows,
                  MutableColumn output) {
  if (moment != Moment::count) {
    return NEARCUT_DISPATCH(write_real_moment)(accumulator, moment, rows, output);
  }
  const std::int64_t width = accumulator.width;
  for (std::int64_t row = rows.begin; row < rows.end; ++row) {
    std::copy_n(
        &accumulator.counts[row * accumulator.row_stride], width,
        static_cast<std::int32_t*>(output.values) + (row - rows.begin) * get_row_stride(width));
  }
  set_all_valid(width, std::span(output.validity, rows.size() * get_row_word_count(width)));
}

}  // namespace nearcut
#endif
