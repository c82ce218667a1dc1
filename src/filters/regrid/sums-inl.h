// The arithmetic of both passes of a regrid. The include guard toggles, as in simd-inl.h.
#if defined(NEARCUT_FILTERS_REGRID_SUMS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEARCUT_FILTERS_REGRID_SUMS_INL_H
#undef NEARCUT_FILTERS_REGRID_SUMS_INL_H
#else
#define NEARCUT_FILTERS_REGRID_SUMS_INL_H
#endif

#include <bit>
#include <cmath>
#include <cstring>

#include "filters/common/simd-inl.h"
#include "filters/regrid/row_sums.h"
#include "filters/regrid/target_columns.h"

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

/// Returns a bit for each target group of `window` that may read an occupied source group.
HWY_INLINE std::uint64_t find_occupied_targets(const RowSums& sums, const WordWindow& window) {
  constexpr VectorTag<std::uint64_t> kWords;
  std::uint64_t source_groups = 0;
  std::memcpy(&source_groups,
              reinterpret_cast<const char*>(sums.occupied_groups) + window.byte_offset,
              sizeof(source_groups));
  std::uint64_t target_groups = window.truncated_groups;
#pragma GCC unroll 2
  for (std::int64_t group = 0; group < kTargetGroupsPerWord; group += kDoubleLaneCount) {
    const auto selected =
        hn::And(hn::Set(kWords, source_groups), hn::Load(kWords, &window.masks[group]));
    target_groups |= convert_mask_to_bits(kWords, hn::Ne(selected, hn::Zero(kWords))) << group;
  }
  return target_groups;
}

/// Calls `visitor(group_index)` for each target group that may read an occupied source group.
template <typename Visitor>
HWY_INLINE void visit_occupied_targets(const RowSums& sums, std::span<const WordWindow> windows,
                                       const Visitor& visitor) {
  for (std::size_t first_word = 0; first_word < windows.size(); first_word += 8) {
    std::uint64_t groups = 0;
    for (std::size_t word = std::min(first_word + 8, windows.size()); word-- > first_word;) {
      groups = groups << 8 | find_occupied_targets(sums, windows[word]);
    }
    for (; groups != 0; groups &= groups - 1) {
      visitor(first_word * kTargetGroupsPerWord + std::countr_zero(groups));
    }
  }
}

}  // namespace nearcut::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
