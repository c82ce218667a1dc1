// Highway includes this file once per instruction set, after <hwy/foreach_target.h>, so the include
// guard toggles.
#if defined(NEARCUT_BASE_MASK_BITS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEARCUT_BASE_MASK_BITS_INL_H
#undef NEARCUT_BASE_MASK_BITS_INL_H
#else
#define NEARCUT_BASE_MASK_BITS_INL_H
#endif

#include <hwy/highway.h>

#include <cstdint>
#include <type_traits>

HWY_BEFORE_NAMESPACE();
namespace nearcut::HWY_NAMESPACE {

/// Returns one bit per lane. This is the only safe conversion of a mask to an integer, so the
/// linters reject Highway's own functions elsewhere.
template <typename Tag>
HWY_INLINE std::uint64_t convert_mask_to_bits(Tag tag, hwy::HWY_NAMESPACE::Mask<Tag> mask) {
#if HWY_TARGET <= HWY_AVX3
  // GCC 12 may fuse a comparison with the widening of its mask, and then spill only the narrow
  // mask, leaving the upper bits undefined. This barrier prevents the fusion
  // (journal/measurements/sanitizers.md).
  asm("" : "+k"(mask.raw));
#endif
  std::conditional_t<hwy::HWY_NAMESPACE::MaxLanes(Tag()) <= 8, std::uint8_t, std::uint64_t> bits =
      0;
  hwy::HWY_NAMESPACE::StoreMaskBits(tag, mask, reinterpret_cast<std::uint8_t*>(&bits));
  return bits;
}

}  // namespace nearcut::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
