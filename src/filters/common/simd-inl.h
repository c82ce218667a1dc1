// Vector access to columns and bitmaps. Highway includes this file once per instruction set, after
// <hwy/foreach_target.h>, so the include guard toggles.
#if defined(NEARCUT_FILTERS_COMMON_SIMD_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEARCUT_FILTERS_COMMON_SIMD_INL_H
#undef NEARCUT_FILTERS_COMMON_SIMD_INL_H
#else
#define NEARCUT_FILTERS_COMMON_SIMD_INL_H
#endif

#include <hwy/highway.h>

#include <array>
#include <cstdint>
#include <type_traits>

#include "base/mask_bits-inl.h"
#include "base/simd_target.h"
#include "stream/buffer.h"

HWY_BEFORE_NAMESPACE();
namespace nearcut::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

/// Vectors have at most 64 bytes, the alignment of columns.
template <typename T>
using VectorTag = hn::CappedTag<T, 64 / sizeof(T)>;
using DoubleTag = VectorTag<double>;
using DoubleVector = hn::Vec<DoubleTag>;
using DoubleMask = hn::Mask<DoubleTag>;

inline constexpr DoubleTag kDoubles;
inline constexpr std::int64_t kDoubleLaneCount = hn::MaxLanes(kDoubles);

/// Loads one vector of stored values as float64, without scale and offset.
template <typename T>
HWY_INLINE DoubleVector load_as_doubles(const T* values) {
  const auto stored = hn::LoadU(hn::Rebind<T, DoubleTag>(), values);
  if constexpr (std::is_same_v<T, double>) {
    return stored;
  } else if constexpr (std::is_same_v<T, std::int64_t>) {
    return hn::ConvertTo(kDoubles, stored);
  } else if constexpr (std::is_same_v<T, std::uint32_t>) {
    const auto widened = hn::PromoteTo(hn::RebindToUnsigned<DoubleTag>(), stored);
    return hn::ConvertTo(kDoubles, hn::BitCast(hn::RebindToSigned<DoubleTag>(), widened));
  } else if constexpr (sizeof(T) == 4) {
    return hn::PromoteTo(kDoubles, stored);
#if HWY_TARGET <= HWY_AVX3
  } else if constexpr (std::is_same_v<T, std::int16_t>) {
    // Highway 1.0 cannot widen by four, which makes the conversion cheaper.
    return hn::ConvertTo(kDoubles, hn::Vec512<std::int64_t>{_mm512_cvtepi16_epi64(stored.raw)});
  } else if constexpr (std::is_same_v<T, std::int8_t>) {
    return hn::ConvertTo(kDoubles, hn::Vec512<std::int64_t>{_mm512_cvtepi8_epi64(stored.raw)});
#endif
  } else {
    return hn::PromoteTo(kDoubles, hn::PromoteTo(hn::Rebind<std::int32_t, DoubleTag>(), stored));
  }
}

HWY_INLINE DoubleVector apply_packing(DoubleVector stored, double scale, double offset) {
  return hn::Add(hn::Mul(stored, hn::Set(kDoubles, scale)), hn::Set(kDoubles, offset));
}

// Unlike Min() and Max(), comparisons treat signed zeros and NaN alike on every instruction set.
HWY_INLINE DoubleVector select_smaller(DoubleVector previous, DoubleVector values) {
  return hn::IfThenElse(hn::Lt(values, previous), values, previous);
}

HWY_INLINE DoubleVector select_larger(DoubleVector previous, DoubleVector values) {
  return hn::IfThenElse(hn::Gt(values, previous), values, previous);
}

/// Returns the vector whose lane i has all bits set if bit `first_bit` + i of `bits` is set, and
/// none otherwise. Only the low `kBitCount` bits are used, and `first_bit` is a multiple of the
/// lane count. A load from a table is cheaper than computing this, and than a move into a mask
/// register.
template <std::size_t kBitCount = kDoubleLaneCount>
HWY_INLINE DoubleVector expand_bits_to_lanes(std::uint64_t bits, std::size_t first_bit = 0) {
  constexpr std::size_t kPatternCount = 1 << kBitCount;
  alignas(64) static constexpr auto kPatterns = [] {
    std::array<std::uint64_t, kPatternCount * kBitCount> lanes{};
    for (std::size_t index = 0; index < lanes.size(); ++index) {
      lanes[index] = -((index / kBitCount >> index % kBitCount) & 1);
    }
    return lanes;
  }();
  return hn::BitCast(kDoubles,
                     hn::Load(VectorTag<std::uint64_t>(),
                              kPatterns.data() + bits % kPatternCount * kBitCount + first_bit));
}

/// Returns the mask whose lane i is bit i of `bits`.
HWY_INLINE DoubleMask convert_bits_to_mask(std::uint64_t bits) {
  if constexpr (HWY_TARGET <= HWY_AVX3) {
    return hn::LoadMaskBits(kDoubles, reinterpret_cast<const std::uint8_t*>(&bits));
  }
  return hn::MaskFromVec(expand_bits_to_lanes(bits));
}

#if HWY_TARGET <= HWY_AVX3
/// Joins the masks of `kCellCount` cells in the mask registers.
template <std::int64_t kLaneCount, std::int64_t kCellCount, typename Function>
HWY_INLINE auto join_masks(std::int64_t first_cell, const Function& compute_mask) {
  if constexpr (kCellCount == kLaneCount) {
    auto mask = compute_mask(first_cell).raw;
    asm("" : "+k"(mask));  // See convert_mask_to_bits().
    return mask;
  } else {
    constexpr std::int64_t kHalf = kCellCount / 2;
    const auto lower = join_masks<kLaneCount, kHalf>(first_cell, compute_mask);
    const auto upper = join_masks<kLaneCount, kHalf>(first_cell + kHalf, compute_mask);
    if constexpr (kCellCount == 16) {
      return _mm512_kunpackb(upper, lower);
    } else if constexpr (kCellCount == 32) {
      return _mm512_kunpackw(upper, lower);
    } else {
      return _mm512_kunpackd(upper, lower);
    }
  }
}
#endif

/// Returns one bitmap word from the masks `compute_mask(first_cell)` of its vectors.
template <typename Tag, typename Function>
HWY_INLINE std::uint64_t compute_bitmap_word(Tag tag, const Function& compute_mask) {
  constexpr std::int64_t kLaneCount = hn::MaxLanes(Tag());
  std::uint64_t word = 0;
#if HWY_TARGET <= HWY_AVX3
  if constexpr (kLaneCount >= 8) {
    return join_masks<kLaneCount, kCellsPerValidityWord>(0, compute_mask);
  }
#elif HWY_TARGET == HWY_AVX2
  if constexpr (sizeof(hn::TFromD<Tag>) == 2) {
    // AVX2 extracts only masks of bytes, and narrowing two masks costs no more than one.
#pragma GCC unroll 2
    for (std::int64_t cell = 0; cell < kCellsPerValidityWord; cell += 2 * kLaneCount) {
      const __m256i bytes =
          _mm256_packs_epi16(compute_mask(cell).raw, compute_mask(cell + kLaneCount).raw);
      const auto bits =
          static_cast<std::uint32_t>(_mm256_movemask_epi8(_mm256_permute4x64_epi64(bytes, 0xd8)));
      word |= std::uint64_t{bits} << cell;
    }
    return word;
  }
#endif
#pragma GCC unroll 8
  for (std::int64_t cell = 0; cell < kCellsPerValidityWord; cell += kLaneCount) {
    word |= convert_mask_to_bits(tag, compute_mask(cell)) << cell;
  }
  return word;
}

}  // namespace nearcut::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
