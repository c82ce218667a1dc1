// The arithmetic of both passes of a regrid. The include guard toggles, as in simd-inl.h.
#if defined(NEARCUT_FILTERS_REGRID_SUMS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEARCUT_FILTERS_REGRID_SUMS_INL_H
#undef NEARCUT_FILTERS_REGRID_SUMS_INL_H
#else
#define NEARCUT_FILTERS_REGRID_SUMS_INL_H
#endif

#include <cmath>

#include "filters/common/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearcut::HWY_NAMESPACE {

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

}  // namespace nearcut::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
