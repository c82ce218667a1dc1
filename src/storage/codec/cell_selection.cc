#include "storage/codec/cell_selection.h"

#include <algorithm>
#include <cstring>

#include "base/simd_target.h"
#include "storage/chunk_grid.h"
#include "storage/codec/lz4.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "storage/codec/cell_selection.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "base/mask_bits-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nearcut::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr int kBitsPerByte = 8;
constexpr std::int64_t kBitsPerWord = 64;
/// The bytes of each bit plane that are compared at once.
constexpr std::size_t kStepBytes = 128;
static_assert(kStepBytes <= kCodecPaddingBytes);

/// Rows of bits, before and after which kStepBytes are readable.
struct BitRows {
  const std::uint8_t* bits;
  std::size_t first_bit;
  std::size_t row_bit_count;
};

using ByteTag = hn::CappedTag<std::uint8_t, 64>;
using WordTag = hn::CappedTag<std::uint64_t, 8>;
constexpr std::size_t kVectorBytes = hn::MaxLanes(WordTag()) * sizeof(std::uint64_t);
constexpr std::size_t kStepVectorCount = kStepBytes / kVectorBytes;

template <typename Tag>
HWY_INLINE hn::Vec<Tag> load_words(Tag, const std::uint8_t* bytes) {
  hn::Vec<Tag> words;
  std::memcpy(&words.raw, bytes, sizeof(std::uint64_t) * hn::MaxLanes(Tag()));
  return words;
}

/// Sets the `bits` of the cells of one step that are in `range`. Both bounds are compared from the
/// least significant plane up.
HWY_INLINE void test_bit_planes(const std::uint8_t* planes, std::size_t plane_bytes,
                                ByteRange range, std::uint8_t* bits) {
  const WordTag tag;
  hn::Vec<WordTag> reaches_minimum[kStepVectorCount];
  hn::Vec<WordTag> exceeds_maximum[kStepVectorCount];
  const auto compare_plane = [&](auto& results, bool is_bound_bit_set) HWY_ATTR {
#pragma GCC unroll 4
    for (std::size_t index = 0; index < kStepVectorCount; ++index) {
      const auto plane = load_words(tag, planes + index * kVectorBytes);
      results[index] = is_bound_bit_set ? results[index] & plane : results[index] | plane;
    }
  };
#pragma GCC unroll 4
  for (std::size_t index = 0; index < kStepVectorCount; ++index) {
    reaches_minimum[index] = hn::Set(tag, UINT64_MAX);
    exceeds_maximum[index] = hn::Zero(tag);
  }
#pragma GCC unroll 8
  for (int bit = 0; bit < kBitsPerByte; ++bit, planes += plane_bytes) {
    compare_plane(reaches_minimum, (range.minimum >> bit & 1) != 0);
    compare_plane(exceeds_maximum, (range.maximum >> bit & 1) != 0);
  }
#pragma GCC unroll 4
  for (std::size_t index = 0; index < kStepVectorCount; ++index) {
    auto* words = reinterpret_cast<std::uint64_t*>(bits + index * kVectorBytes);
    hn::Store(hn::Load(tag, words) | hn::AndNot(exceeds_maximum[index], reaches_minimum[index]),
              tag, words);
  }
}

/// Sets the `bits` of the `values` that are in `range`.
HWY_INLINE void test_bytes(std::span<const std::uint8_t> values, ByteRange range,
                           std::uint64_t* bits) {
  const ByteTag tag;
  for (std::size_t index = 0; index < values.size(); index += hn::Lanes(tag)) {
    const auto vector = hn::LoadU(tag, &values[index]);
    const auto clamped =
        hn::Clamp(vector, hn::Set(tag, range.minimum), hn::Set(tag, range.maximum));
    const std::uint64_t word = convert_mask_to_bits(tag, hn::Eq(vector, clamped));
    bits[index / kBitsPerWord] |= word << index % kBitsPerWord;
  }
}

/// Requires rows of `destination` that are at least one vector long.
template <typename Tag>
HWY_INLINE void copy_bit_rows(Tag tag, const BitRows source, const Region& selection,
                              const BitmapRows destination) {
  constexpr std::int64_t kLaneCount = hn::MaxLanes(Tag());
  const IndexRange row_bits{destination.first_bit, destination.first_bit + selection.lon.size()};
  const std::int64_t row_count = selection.lat.size();
  for (std::int64_t next_word = row_bits.begin / kBitsPerWord;
       next_word * kBitsPerWord < row_bits.end; next_word += kLaneCount) {
    const std::int64_t first_word = std::min(next_word, destination.row_word_count - kLaneCount);
    const hn::RebindToSigned<Tag> signed_tag;
    const auto word_begins = hn::ShiftLeft<6>(hn::Iota(signed_tag, first_word));
    const auto get_bits_from = [&](std::int64_t bit) HWY_ATTR {
      const auto shift = hn::Clamp(hn::Set(signed_tag, bit) - word_begins, hn::Zero(signed_tag),
                                   hn::Set(signed_tag, kBitsPerWord));
      const auto half_shift = hn::ShiftRight<1>(hn::BitCast(tag, shift));
      return hn::Set(tag, UINT64_MAX) << half_shift << (hn::BitCast(tag, shift) - half_shift);
    };
    const auto replaced_bits = get_bits_from(row_bits.begin);
    const auto copied_bits = hn::AndNot(get_bits_from(row_bits.end), replaced_bits);
    std::size_t bit =
        kStepBytes * kBitsPerByte + source.first_bit + first_word * kBitsPerWord - row_bits.begin;
    for (std::int64_t row = 0; row < row_count; ++row, bit += source.row_bit_count) {
      const std::uint8_t* bytes = source.bits - kStepBytes + bit / kBitsPerByte;
      const int shift = static_cast<int>(bit % kBitsPerByte);
      const auto bits = hn::ShiftRightSame(load_words(tag, bytes), shift) |
                        hn::ShiftLeftSame(load_words(tag, bytes + 1), kBitsPerByte - shift);
      std::uint64_t* words = destination.words + row * destination.row_word_count + first_word;
      hn::StoreU((bits & copied_bits) | hn::AndNot(replaced_bits, hn::LoadU(tag, words)), tag,
                 words);
    }
  }
}

void copy_selected_bits(const BitRows& source, const Region& selection, BitmapRows destination) {
  if (static_cast<std::size_t>(destination.row_word_count) >= hn::Lanes(WordTag())) {
    copy_bit_rows(WordTag(), source, selection, destination);
  } else {
    copy_bit_rows(hn::CappedTag<std::uint64_t, 1>(), source, selection, destination);
  }
}

}  // namespace

void select_chunk_cells(const ChunkValues& values, const Region& region, const Region& selection,
                        std::span<const ByteRange> ranges, BitmapRows destination) {
  // Whole rows of the chunk are tested, into a bitmap with one step of padding at each end.
  alignas(64) std::uint64_t
      scratch[(lz4::kMaxBlockBytes / kBitsPerByte + 2 * kStepBytes) / sizeof(std::uint64_t)];
  auto* const padded_bits = reinterpret_cast<std::uint8_t*>(scratch);
  std::uint8_t* const bits = padded_bits + kStepBytes;
  const std::size_t first_cell = get_first_cell_index(region, selection);
  const std::size_t first_byte = first_cell / kBitsPerByte;
  const std::size_t bit_count = first_cell % kBitsPerByte +
                                (selection.lat.size() - 1) * region.lon.size() +
                                selection.lon.size();
  const std::size_t byte_count = divide_rounding_up(bit_count, std::size_t{kBitsPerByte});
  const auto* bytes = reinterpret_cast<const std::uint8_t*>(values.bytes.data());
  std::memset(padded_bits, 0, round_up(byte_count, kStepBytes) + 2 * kStepBytes);
  for (const ByteRange range : ranges) {
    if (values.layout == ValueLayout::bit_planes) {
      for (std::size_t offset = 0; offset < byte_count; offset += kStepBytes) {
        test_bit_planes(bytes + first_byte + offset, values.bytes.size() / kBitsPerByte, range,
                        bits + offset);
      }
    } else if (values.layout != ValueLayout::constant) {
      test_bytes({bytes + first_byte * kBitsPerByte, bit_count}, range,
                 reinterpret_cast<std::uint64_t*>(bits));
    } else if (range.minimum <= *bytes && *bytes <= range.maximum) {
      std::memset(bits, 0xff, byte_count);
    }
  }
  copy_selected_bits({bits, first_cell % kBitsPerByte, static_cast<std::size_t>(region.lon.size())},
                     selection, destination);
}

}  // namespace nearcut::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearcut {
namespace {

std::vector<ByteRange> list_byte_ranges(const ByteSet& bytes) {
  std::vector<ByteRange> ranges;
  for (int byte = 0; byte <= UINT8_MAX; ++byte) {
    if (bytes[byte]) {
      if (ranges.empty() || ranges.back().maximum != byte - 1) {
        ranges.push_back({.minimum = static_cast<std::uint8_t>(byte)});
      }
      ranges.back().maximum = byte;
    }
  }
  return ranges;
}

}  // namespace

ByteSet compute_selected_bytes(DataType type, const Packing& packing,
                               const ValueConstraint& constraint) {
  ByteSet bytes;
  for (int byte = 0; byte <= UINT8_MAX; ++byte) {
    const double stored = type == DataType::int8 ? static_cast<std::int8_t>(byte) : byte;
    const double decoded = stored * packing.scale + packing.offset;
    bytes[byte] = constraint.inclusive_min <= decoded && decoded <= constraint.inclusive_max &&
                  !packing.is_missing_value(stored);
  }
  return bytes;
}

void fill_bit_rows(bool value, const Region& selection, BitmapRows destination) {
  const std::int64_t end_bit = destination.first_bit + selection.lon.size();
  const std::int64_t row_count = selection.lat.size();
  for (std::int64_t bit = destination.first_bit; bit < end_bit; bit += 64 - bit % 64) {
    const std::uint64_t kept_bits = ~(UINT64_MAX << bit % 64);
    const std::uint64_t bits =
        value ? UINT64_MAX >> std::max<std::int64_t>(64 - (end_bit - bit), 0) << bit % 64 : 0;
    for (std::int64_t row = 0; row < row_count; ++row) {
      std::uint64_t& word = destination.words[row * destination.row_word_count + bit / 64];
      word = (word & kept_bits) | bits;
    }
  }
}

void CellSelector::update_packing(std::int64_t time_index) {
  if (const Packing& packing = variable_.get_packing(time_index); &packing != packing_) {
    packing_ = &packing;
    selected_bytes_ = compute_selected_bytes(variable_.stored_type, packing, constraint_);
    ranges_ = list_byte_ranges(selected_bytes_);
  }
}

const ByteSet& CellSelector::get_selected_bytes(std::int64_t time_index) {
  update_packing(time_index);
  return selected_bytes_;
}

void CellSelector::select_cells(const ChunkValues& values, const Region& region,
                                const Region& selection, BitmapRows destination) {
  update_packing(selection.time.begin);
  NEARCUT_DISPATCH(select_chunk_cells)(values, region, selection, ranges_, destination);
}

}  // namespace nearcut
#endif
