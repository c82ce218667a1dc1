// Loads vectors of a MomentAccumulator. The include guard toggles, as in simd-inl.h.
#if defined(NEARCUT_FILTERS_STATISTICS_MOMENT_STATE_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEARCUT_FILTERS_STATISTICS_MOMENT_STATE_INL_H
#undef NEARCUT_FILTERS_STATISTICS_MOMENT_STATE_INL_H
#else
#define NEARCUT_FILTERS_STATISTICS_MOMENT_STATE_INL_H
#endif

#include "filters/common/simd-inl.h"
#include "filters/statistics/moment_accumulator.h"

HWY_BEFORE_NAMESPACE();
namespace nearcut::HWY_NAMESPACE {

HWY_INLINE DoubleVector load_cells(std::span<const double> array, std::size_t index) {
  return hn::LoadU(kDoubles, &array[index]);
}

HWY_INLINE DoubleVector load_counts(const MomentAccumulator& state, std::size_t index) {
  return hn::Abs(load_as_doubles(&state.counts[index]));
}

HWY_INLINE DoubleVector load_weights(const MomentAccumulator& state, std::size_t index) {
  return state.weights.empty() ? load_counts(state, index) : load_cells(state.weights, index);
}

HWY_INLINE DoubleVector compute_slopes(const MomentAccumulator& state, std::size_t index) {
  return hn::Div(load_cells(state.deviation_products, index),
                 load_cells(state.squared_covariate_deviations, index));
}

/// One vector of the arrays `counts`, `sums` and `weights` of a MomentAccumulator.
struct SampleSums {
  DoubleVector counts;
  DoubleVector sums;
  DoubleVector weights;

  [[nodiscard]] HWY_INLINE DoubleMask has_equal_samples() const {
    return hn::Gt(counts, hn::Zero(kDoubles));
  }

  [[nodiscard]] HWY_INLINE DoubleVector get_totals() const {
    return hn::IfThenElse(has_equal_samples(), hn::Mul(sums, weights), sums);
  }

  [[nodiscard]] HWY_INLINE DoubleVector get_means() const {
    return hn::IfThenElse(hn::And(has_equal_samples(), hn::Gt(weights, hn::Zero(kDoubles))), sums,
                          hn::Div(sums, weights));
  }
};

HWY_INLINE SampleSums load_sums(const MomentAccumulator& state, std::size_t index) {
  return {load_as_doubles(&state.counts[index]), load_cells(state.sums, index),
          load_weights(state, index)};
}

}  // namespace nearcut::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
