// The last step of both row averagers. Highway includes this file once per instruction set, so the
// include guard toggles.
#if defined(NEARCUT_FILTERS_REGRID_MEANS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEARCUT_FILTERS_REGRID_MEANS_INL_H
#undef NEARCUT_FILTERS_REGRID_MEANS_INL_H
#else
#define NEARCUT_FILTERS_REGRID_MEANS_INL_H
#endif

#include <algorithm>
#include <cmath>

#include "filters/common/simd-inl.h"
#include "filters/regrid/row_averager.h"

HWY_BEFORE_NAMESPACE();
namespace nearcut::HWY_NAMESPACE {

/// Vectors of target cells. Wider ones are no faster, because fewer of them can be skipped.
using TargetTag = hn::CappedTag<double, 4>;
using TargetVector = hn::Vec<TargetTag>;
inline constexpr TargetTag kTargets;
inline constexpr std::int64_t kTargetLanes = hn::MaxLanes(kTargets);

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

/// Rounds a mean that is within rounding error of an integer, so that the mean of equal packed
/// values decodes exactly as they do.
HWY_INLINE TargetVector round_near_integers(TargetVector means) {
  const TargetVector rounding_addend = hn::Set(kTargets, 0x1.8p52);
  const TargetVector rounded = hn::Sub(hn::Add(means, rounding_addend), rounding_addend);
  const TargetVector tolerance = hn::Mul(hn::Abs(means), hn::Set(kTargets, 0x1p-47));
  return hn::IfThenElse(hn::Lt(hn::Abs(hn::Sub(means, rounded)), tolerance), rounded, means);
}

HWY_INLINE void clear_mean_row(const MeanRow& row, std::int64_t width) {
  std::fill_n(static_cast<double*>(row.cells.values), width, 0);
  std::fill_n(row.cells.validity, get_row_word_count(width), 0);
}

/// Writes one vector of a cleared row, from `cell` on.
template <bool kIsInteger>
HWY_INLINE void write_mean_vector(const Sums<TargetVector>& sums, const double* threshold_factors,
                                  std::size_t cell, const MeanRow& row) {
  const TargetVector means = hn::Div(sums.values, sums.weights);
  hn::Store(kIsInteger ? round_near_integers(means) : means, kTargets,
            static_cast<double*>(row.cells.values) + cell);
  const TargetVector min_weights = hn::Mul(hn::Set(kTargets, row.threshold_factor),
                                           hn::Load(kTargets, threshold_factors + cell));
  const auto is_valid = hn::And(hn::Eq(means, means), hn::Ge(sums.weights, min_weights));
  row.cells.validity[cell / 64] |= convert_mask_to_bits(kTargets, is_valid) << cell % 64;
}

}  // namespace nearcut::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
