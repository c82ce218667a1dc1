#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>

#include "base/simd_target.h"
#include "storage/codec/lz4.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "storage/codec/lz4_encoder.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace nearcut::lz4::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

/// A sequence takes as long to decode as 30 bytes take to read, so short matches stay literals.
constexpr int kMinMatchLength = 12;
/// A match up to this length is split into pieces that need no branch in the decoder.
constexpr int kMaxSplitMatchLength = 256;
constexpr int kPieceLength = kMatchCopyBytes;
/// The format ends a block with this many literals, and starts no match in its last 12 bytes.
constexpr int kFinalLiteralCount = 5;
static_assert(kFinalLiteralCount + kMinMatchLength >= 12);

constexpr int kWindowBytes = 64;
constexpr int kHalfWindowBytes = kWindowBytes / 2;
constexpr int kHashBitCount = 10;

using ByteTag = hn::CappedTag<std::uint8_t, kWindowBytes>;

/// Returns a word whose bit i is set if byte i of the two windows is different.
HWY_INLINE std::uint64_t compare_windows(const std::uint8_t* left, const std::uint8_t* right) {
  const ByteTag tag;
  std::uint64_t equal_bits = 0;
#pragma GCC unroll 4
  for (std::size_t index = 0; index < kWindowBytes; index += hn::Lanes(tag)) {
    std::uint64_t bits = 0;
    hn::StoreMaskBits(tag, hn::Eq(hn::LoadU(tag, left + index), hn::LoadU(tag, right + index)),
                      reinterpret_cast<std::uint8_t*>(&bits));
    equal_bits |= bits << index;
  }
  return ~equal_bits;
}

/// Returns the number of equal bytes from `position` on, and `offset` bytes earlier.
HWY_INLINE int match_forward(const std::uint8_t* position, int offset, int max_length) {
  int length = 0;
  for (int step = kWindowBytes; step == kWindowBytes && length < max_length; length += step) {
    step = std::countr_zero(compare_windows(position + length, position + length - offset));
  }
  return std::min(length, max_length);
}

/// Like match_forward(), for the bytes before `position`.
HWY_INLINE int match_backward(const std::uint8_t* position, int offset, int max_length) {
  int length = 0;
  for (int step = kWindowBytes; step == kWindowBytes && length < max_length; length += step) {
    const std::uint8_t* window = position - length - kWindowBytes;
    step = std::countl_zero(compare_windows(window, window - offset));
  }
  return std::min(length, max_length);
}

/// Returns a bit for each anchor in the window: the byte after a run of three or more. A window of
/// noise has none, so its first zero or else its first change stands in, and repeats are still
/// found.
HWY_INLINE std::uint64_t find_anchors(const std::uint8_t* window) {
  static constexpr std::array<std::uint8_t, kWindowBytes> kZeros = {};
  const std::uint64_t changes = compare_windows(window, window - 1);
  const std::uint64_t run_ends =
      changes & ~compare_windows(window - 1, window - 2) & ~compare_windows(window - 2, window - 3);
  const std::uint64_t zeros = changes & ~compare_windows(window, kZeros.data());
  const std::uint64_t substitutes = zeros != 0 ? zeros : changes;
  return run_ends != 0 ? run_ends : substitutes & -substitutes;
}

/// Shuffled grid data are runs and noise. The encoder therefore hashes only anchors, and extends a
/// match from an anchor in both directions.
class BlockEncoder {
 public:
  BlockEncoder(ByteSpan input, MutableByteSpan output)
      : input_(reinterpret_cast<const std::uint8_t*>(input.data())),
        match_end_(static_cast<int>(input.size()) - kFinalLiteralCount),
        output_(reinterpret_cast<std::uint8_t*>(output.data())),
        capacity_(output.size()) {}

  HWY_INLINE std::optional<std::size_t> encode_block() {
    for (int window = 1; window < match_end_; window += kWindowBytes) {
      for (std::uint64_t anchors = find_anchors(input_ + window); anchors != 0;
           anchors &= anchors - 1) {
        if (const int anchor = window + std::countr_zero(anchors); anchor < match_end_) {
          visit_anchor(anchor);
        }
      }
    }
    if (match_end_ > literal_begin_) {
      encode_run(match_end_);
    }
    write_sequence(match_end_ + kFinalLiteralCount, /*offset=*/0, kBaseMatchLength);
    return size_ <= capacity_ ? std::optional(size_) : std::nullopt;
  }

 private:
  struct Run {
    std::uint16_t end = 0;
    std::uint16_t length = 0;
  };

  HWY_INLINE void visit_anchor(int anchor) {
    std::uint64_t key = 0;
    std::memcpy(&key, input_ + anchor - 2, sizeof(key));
    std::uint64_t& bucket = buckets_[key * 0x9e3779b97f4a7c15 >> (64 - kHashBitCount)];
    if (anchor > literal_begin_) {
      const int run_length = encode_run(anchor);
      Run& longest_run = longest_runs_[input_[anchor - 1]];
      std::uint32_t best = rank_candidate(anchor, longest_run.end);
#pragma GCC unroll 4
      for (int shift = 0; shift < 64; shift += 16) {
        best = std::max(best, rank_candidate(anchor, static_cast<std::uint16_t>(bucket >> shift)));
      }
      if (best >> 16 >= kMinMatchLength) {
        encode_match(anchor, static_cast<std::uint16_t>(best));
      }
      if (run_length > longest_run.length) {
        longest_run = {static_cast<std::uint16_t>(anchor), static_cast<std::uint16_t>(run_length)};
      }
    }
    bucket = bucket << 16 | anchor;
  }

  /// Returns the length of the match within one window around the anchor, above its 16-bit offset.
  [[nodiscard]] HWY_INLINE std::uint32_t rank_candidate(int anchor, int candidate) const {
    const std::uint64_t differences =
        compare_windows(input_ + anchor - kHalfWindowBytes, input_ + candidate - kHalfWindowBytes);
    // The added bits stop both counts at half a window, without a test for zero.
    const int before = std::min(__builtin_clzll(differences << 32 | 1U << 31),
                                std::min(candidate, anchor - literal_begin_));
    const int after = __builtin_ctzll(differences >> 32 | std::uint64_t{1} << 32);
    const int offset = anchor - candidate;
    return std::min(before + after, offset) << 16 | offset;
  }

  /// Encodes the run that ends at `anchor`, unless it is short enough to join the anchor's match.
  /// Returns its length.
  HWY_INLINE int encode_run(int anchor) {
    const int run_length = 1 + match_backward(input_ + anchor, 1, anchor - 1);
    const int length = std::min(run_length, anchor - literal_begin_);
    if (length < kHalfWindowBytes) {
      return run_length;
    }
    // A copy of an earlier run does not overlap its source, so it needs no branch in the decoder.
    const Run source = longest_runs_[input_[anchor - 1]];
    if (length <= kMaxSplitMatchLength && source.length >= std::min(length, kPieceLength)) {
      for (int begin = anchor - length; begin + kHalfWindowBytes <= anchor; begin += kPieceLength) {
        write_sequence(begin, begin - (source.end - source.length),
                       std::min(anchor - begin, kPieceLength));
      }
    } else {
      const int repeat_count = std::min(length, run_length - 1);
      write_sequence(anchor - repeat_count, /*offset=*/1, repeat_count);
    }
    return run_length;
  }

  HWY_INLINE void encode_match(int anchor, int offset) {
    const int before =
        match_backward(input_ + anchor, offset, anchor - std::max(literal_begin_, offset));
    // A match that overlaps its source within a vector would be decoded a byte at a time.
    const int max_length = offset < kPieceLength ? offset : kMaxBlockBytes;
    const int length = std::min(
        max_length,
        before + match_forward(input_ + anchor, offset, std::min(max_length, match_end_ - anchor)));
    if (length >= kMinMatchLength) {
      write_match(anchor - before, offset, length);
    }
  }

  HWY_INLINE void write_match(int begin, int offset, int length) {
    do {
      const int piece_length =
          length > kMaxSplitMatchLength ? length : std::min(length, kPieceLength);
      write_sequence(begin, offset, piece_length);
      begin += piece_length;
      length -= piece_length;
    } while (length >= kMinMatchLength);
  }

  /// Writes the literals up to `match_begin`, and a match unless `offset` is 0.
  HWY_INLINE void write_sequence(int match_begin, std::uint16_t offset, int match_length) {
    const std::uint8_t* literals = input_ + literal_begin_;
    const std::size_t literal_length = match_begin - literal_begin_;
    const std::size_t match_field = match_length - kBaseMatchLength;
    literal_begin_ = match_begin + match_length;
    // The few bytes that this estimate omits fall into the padding.
    if (size_ + literal_length + (literal_length + match_field) / 256 > capacity_) {
      size_ = capacity_ + 1;
      return;
    }
    std::uint8_t* output = output_ + size_;
    *output++ =
        std::min(literal_length, kExtendedField) << 4 | std::min(match_field, kExtendedField);
    output = write_extension(output, literal_length);
    for (std::size_t index = 0; index <= literal_length; index += kWindowBytes) {
      std::memcpy(output + index, literals + index, kWindowBytes);
    }
    output += literal_length;
    if (offset != 0) {
      std::memcpy(output, &offset, sizeof(offset));
      output = write_extension(output + sizeof(offset), match_field);
    }
    size_ = output - output_;
  }

  /// Writes the extension bytes of a length field, if it has any, and returns their end.
  static HWY_INLINE std::uint8_t* write_extension(std::uint8_t* output, std::size_t field) {
    for (; field >= kExtendedField + kContinuedExtension; field -= kContinuedExtension) {
      *output++ = kContinuedExtension;
    }
    *output = field - kExtendedField;
    return output + (field >= kExtendedField ? 1 : 0);
  }

  const std::uint8_t* const input_;
  const int match_end_;
  std::uint8_t* const output_;
  const std::size_t capacity_;
  std::size_t size_ = 0;
  /// The first input byte that no sequence covers yet.
  int literal_begin_ = 0;
  /// Each bucket packs its four most recent anchors.
  std::array<std::uint64_t, 1 << kHashBitCount> buckets_ = {};
  /// Indexed by the repeated byte.
  std::array<Run, 256> longest_runs_ = {};
};

}  // namespace

std::optional<std::size_t> encode_block(ByteSpan input, MutableByteSpan output) {
  return BlockEncoder(input, output).encode_block();
}

}  // namespace nearcut::lz4::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearcut::lz4 {

std::optional<std::size_t> compress_block(ByteSpan input, MutableByteSpan output) {
  return NEARCUT_DISPATCH(encode_block)(input, output);
}

}  // namespace nearcut::lz4
#endif
