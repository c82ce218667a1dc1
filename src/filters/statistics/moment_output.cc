// Turns the state of a MomentAccumulator into statistics.

#include <algorithm>

#include "filters/common/column_kernels.h"
#include "filters/common/deterministic_math.h"
#include "filters/statistics/moment_accumulator.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "filters/statistics/moment_output.cc"
#include <hwy/foreach_target.h>

#include "filters/statistics/moment_state-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearcut::HWY_NAMESPACE {
namespace {

HWY_INLINE DoubleVector compute_correlation(const MomentAccumulator& state, std::size_t index) {
  const DoubleVector ratios =
      hn::Div(load_cells(state.deviation_products, index),
              hn::Mul(hn::Sqrt(load_cells(state.squared_deviations, index)),
                      hn::Sqrt(load_cells(state.squared_covariate_deviations, index))));
  return select_larger(select_smaller(ratios, hn::Set(kDoubles, 1)), hn::Set(kDoubles, -1));
}

HWY_INLINE DoubleVector compute_slope_errors(const MomentAccumulator& state, std::size_t index) {
  const DoubleVector degrees_of_freedom = hn::Sub(load_counts(state, index), hn::Set(kDoubles, 2));
  const DoubleVector divisors =
      hn::Mul(degrees_of_freedom, load_cells(state.squared_covariate_deviations, index));
  return hn::IfThenElse(hn::Gt(divisors, hn::Zero(kDoubles)),
                        hn::Sqrt(hn::Div(load_cells(state.squared_residuals, index), divisors)),
                        hn::Set(kDoubles, kNan));
}

HWY_INLINE DoubleVector compute_moment(const MomentAccumulator& state, Moment moment,
                                       std::size_t index, DoubleVector weights) {
  switch (moment) {
    case Moment::total_weight:
      return weights;
    case Moment::sum:
      return load_sums(state, index).get_totals();
    case Moment::mean:
      return state.sums.empty() ? load_cells(state.running_means, index)
                                : load_sums(state, index).get_means();
    case Moment::min:
      return load_cells(state.minima, index);
    case Moment::max:
      return load_cells(state.maxima, index);
    case Moment::slope:
      return compute_slopes(state, index);
    case Moment::intercept:
      return hn::Sub(
          load_cells(state.running_means, index),
          hn::Mul(compute_slopes(state, index), load_cells(state.covariate_means, index)));
    case Moment::slope_error:
      return compute_slope_errors(state, index);
    case Moment::time_of_min:
      return load_cells(state.times_of_minima, index);
    case Moment::time_of_max:
      return load_cells(state.times_of_maxima, index);
    case Moment::correlation:
      return compute_correlation(state, index);
    default:
      const auto variances = hn::Div(load_cells(state.squared_deviations, index), weights);
      return moment == Moment::variance ? variances : hn::Sqrt(variances);
  }
}

/// Writes the vectors `compute_values(accumulator_index, output_cell)`, in which NaN is missing.
template <typename Function>
HWY_INLINE void write_rows(const MomentAccumulator& state, IndexRange rows, MutableColumn output,
                           const Function& compute_values) {
  std::size_t first_cell = 0;
  for (std::int64_t row = rows.begin; row < rows.end; ++row) {
    for (std::int64_t x = 0; x < state.width; x += 64, first_cell += 64) {
      const std::int64_t cell_count = std::min<std::int64_t>(64, state.width - x);
      std::uint64_t bits = 0;
      for (std::int64_t cell = 0; cell < cell_count; cell += kDoubleLaneCount) {
        const auto values = compute_values(row * state.row_stride + x + cell, first_cell + cell);
        hn::Store(values, kDoubles, static_cast<double*>(output.values) + first_cell + cell);
        bits |= convert_mask_to_bits(kDoubles, hn::Eq(values, values)) << cell;
      }
      output.validity[first_cell / 64] = bits & (~std::uint64_t{0} >> (64 - cell_count));
    }
  }
}

}  // namespace

void write_real_moment(const MomentAccumulator state, Moment moment, IndexRange rows,
                       MutableColumn output, MinimumCoverage coverage) {
  write_rows(state, rows, output, [&](std::size_t index, std::size_t) HWY_ATTR {
    const DoubleVector weights = load_weights(state, index);
    const auto is_covered =
        hn::And(hn::Ge(load_counts(state, index), hn::Set(kDoubles, coverage.count)),
                hn::Ge(weights, hn::Set(kDoubles, coverage.weight)));
    return hn::IfThenElse(is_covered, compute_moment(state, moment, index, weights),
                          hn::Set(kDoubles, kNan));
  });
}

void subtract_means(const MomentAccumulator state, IndexRange rows, MutableColumn output) {
  write_rows(state, rows, output, [&](std::size_t index, std::size_t cell) HWY_ATTR {
    return hn::Sub(hn::Load(kDoubles, static_cast<const double*>(output.values) + cell),
                   compute_moment(state, Moment::mean, index, load_weights(state, index)));
  });
}

}  // namespace nearcut::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearcut {

void write_moment(const MomentAccumulator& accumulator, Moment moment, IndexRange rows,
                  MutableColumn output, MinimumCoverage coverage) {
  if (moment != Moment::count) {
    return NEARCUT_DISPATCH(write_real_moment)(
        accumulator, moment, rows, output,
        moment == Moment::total_weight ? MinimumCoverage{.count = 0} : coverage);
  }
  const std::int64_t width = accumulator.width;
  for (std::int64_t row = rows.begin; row < rows.end; ++row) {
    std::ranges::transform(
        accumulator.counts.subspan(row * accumulator.row_stride, width),
        static_cast<std::int32_t*>(output.values) + (row - rows.begin) * get_row_stride(width),
        [](std::int32_t count) { return std::abs(count); });
  }
  set_all_valid(width, std::span(output.validity, rows.size() * get_row_word_count(width)));
}

void subtract_means(const MomentAccumulator& accumulator, IndexRange rows, const Column& column,
                    MutableColumn output) {
  unpack_column_with_fill(column, kNan,
                          std::span(static_cast<double*>(output.values),
                                    rows.size() * get_row_stride(accumulator.width)));
  NEARCUT_DISPATCH(subtract_means)(accumulator, rows, output);
}

}  // namespace nearcut
#endif
