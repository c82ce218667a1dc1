// Finds the groups of 8 cells that hold a valid cell. The include guard toggles, as in simd-inl.h.
#if defined(NEARCUT_FILTERS_COMMON_OCCUPIED_GROUPS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef NEARCUT_FILTERS_COMMON_OCCUPIED_GROUPS_INL_H
#undef NEARCUT_FILTERS_COMMON_OCCUPIED_GROUPS_INL_H
#else
#define NEARCUT_FILTERS_COMMON_OCCUPIED_GROUPS_INL_H
#endif

#include "filters/common/columns.h"
#include "filters/common/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearcut::HWY_NAMESPACE {

/// Returns a bit for each of the 64 bytes from word `first_word` on that is nonzero in any of
/// `bitmaps`. Words from `word_count` on are not read, and count as zero.
template <std::size_t kBitmapCount>
HWY_INLINE std::uint64_t find_occupied_groups(const std::uint64_t* const (&bitmaps)[kBitmapCount],
                                              std::size_t first_word, std::size_t word_count) {
  constexpr VectorTag<std::uint64_t> kWords;
  std::uint64_t groups = 0;
#pragma GCC unroll 2
  for (std::size_t offset = 0; offset < 8; offset += hn::MaxLanes(kWords)) {
    const std::size_t word = first_word + offset;
    if (word >= word_count) {
      break;
    }
    const auto is_present = hn::FirstN(kWords, std::min<std::size_t>(word_count - word, 8));
    auto words = hn::Zero(kWords);
#pragma GCC unroll 8
    for (const std::uint64_t* bitmap : bitmaps) {
      words = hn::Or(words, hn::MaskedLoad(is_present, kWords, bitmap + word));
    }
#if HWY_TARGET == HWY_SCALAR
    groups |= find_nonzero_bytes(words.raw) << 8 * offset;
#else
    constexpr VectorTag<std::uint8_t> kBytes;
    groups |= convert_mask_to_bits(kBytes, hn::Ne(hn::BitCast(kBytes, words), hn::Zero(kBytes)))
              << 8 * offset;
#endif
  }
  return groups;
}

}  // namespace nearcut::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
