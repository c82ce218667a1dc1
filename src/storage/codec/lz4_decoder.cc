#include <cstdint>
#include <cstring>

#include "base/simd_target.h"
#include "storage/codec/lz4.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "storage/codec/lz4_decoder.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace nearcut::lz4::HWY_NAMESPACE {
namespace {

/// A compiler vector, because a Highway vector of the scalar target has one byte.
constexpr std::size_t kVectorBytes = HWY_MIN(HWY_MAX(HWY_MAX_BYTES, 16), 64);
template <std::size_t kBytes>
using ByteVector [[gnu::vector_size(kBytes), gnu::aligned(1), gnu::may_alias]] = std::uint8_t;

/// Copies one vector after another, so the ranges may overlap if they are a vector apart.
template <std::size_t kBytes>
HWY_INLINE void copy_fixed(std::uint8_t* destination, const std::uint8_t* source) {
  constexpr std::size_t kStep = HWY_MIN(kBytes, kVectorBytes);
#pragma GCC unroll 16
  for (std::size_t index = 0; index < kBytes; index += kStep) {
    ByteVector<kStep> vector;
    std::memcpy(&vector, source + index, kStep);
    std::memcpy(destination + index, &vector, kStep);
  }
}

/// Continues a copy of `length` bytes, of which `copied_bytes` are done, with aligned stores.
/// Large steps keep the loop's trip count predictable.
HWY_INLINE void copy_remainder(std::uint8_t* destination, const std::uint8_t* source,
                               std::size_t copied_bytes, std::size_t length) {
  std::size_t index = copied_bytes - reinterpret_cast<std::uintptr_t>(destination + copied_bytes) %
                                         HWY_MIN(copied_bytes, kVectorBytes);
  do {
    copy_fixed<kCodecPaddingBytes>(destination + index, source + index);
    index += kCodecPaddingBytes;
  } while (index < length);
}

/// Completes a match that is longer than kMatchCopyBytes or than its offset.
HWY_INLINE void finish_match(std::uint8_t* destination, std::size_t offset, std::size_t length) {
  const std::uint8_t* source = destination - offset;
  if (offset == 1) {
    const ByteVector<kVectorBytes> vector = ByteVector<kVectorBytes>{} + *source;
    const std::uint8_t* const end = destination + length;
    std::memcpy(destination, &vector, kVectorBytes);
    destination += kVectorBytes - reinterpret_cast<std::uintptr_t>(destination) % kVectorBytes;
    for (; destination < end; destination += kCodecPaddingBytes) {
#pragma GCC unroll 16
      for (std::size_t index = 0; index < kCodecPaddingBytes; index += kVectorBytes) {
        std::memcpy(destination + index, &vector, kVectorBytes);
      }
    }
  } else if (offset >= kVectorBytes) {
    copy_remainder(destination, source, kMatchCopyBytes, length);
  } else {
    for (std::size_t index = 0; index < length; ++index) {
      destination[index] = source[index];
    }
  }
}

/// Returns the sum of the extension bytes at `input`, and moves past them.
HWY_INLINE std::size_t read_extension(const std::uint8_t*& input, const std::uint8_t* input_end) {
  std::size_t length = 0;
  do {
    length += *input;
  } while (*input++ == kContinuedExtension && input < input_end);
  return length;
}

/// What follows from a sequence's first byte. Loads from this table take fewer instructions than
/// the arithmetic, and a mask replaces the branch on each extension byte.
struct Token {
  std::uint8_t literal_length;
  /// The distance from the token to the literals.
  std::uint8_t literal_distance;
  std::uint8_t match_length;
  std::uint8_t match_extension_mask;
};

struct TokenTable {
  Token tokens[256];

  constexpr TokenTable() : tokens() {
    for (std::size_t byte = 0; byte < 256; ++byte) {
      Token& token = tokens[byte];
      token.literal_length = byte / 16;
      token.literal_distance = byte / 16 == kExtendedField ? 2 : 1;
      token.match_length = kBaseMatchLength + byte % 16;
      token.match_extension_mask = byte % 16 == kExtendedField ? 0xff : 0;
    }
  }
};
constexpr TokenTable kTokenTable;

template <std::size_t kLiteralCopyBytes>
HWY_NOINLINE bool decode_sequences(const std::uint8_t* input, const std::uint8_t* input_end,
                                   std::uint8_t* output, const std::uint8_t* output_end) {
  const std::uint8_t* const output_begin = output;
  while (true) {
    const std::size_t byte = input[0];
    const Token& token = kTokenTable.tokens[byte];
    // The address of the next token is the loop's critical path, so it avoids the table. A match
    // field of 15 carries into the high nibble, which counts its extension byte.
    const std::size_t extension_mask = (0xef - byte) >> 55;
    const std::size_t extension = input[1] & extension_mask;
    const std::uint8_t* literals = input + token.literal_distance;
    input += ((byte + 0x31) >> 4) + ((input[1] + std::size_t{1}) & extension_mask);

    std::size_t literal_length = token.literal_length + extension;
    copy_fixed<kLiteralCopyBytes>(output, literals);
    if (HWY_UNLIKELY(literal_length > kLiteralCopyBytes)) {
      if (HWY_UNLIKELY(extension == kContinuedExtension)) {
        const std::ptrdiff_t trailer_bytes = input - (literals + literal_length);
        literal_length += read_extension(literals, input_end);
        input = literals + literal_length + trailer_bytes;
        copy_fixed<kLiteralCopyBytes>(output, literals);
      }
      if (literals + literal_length > input_end || output + literal_length > output_end) {
        return false;
      }
      copy_remainder(output, literals, kLiteralCopyBytes, literal_length);
    }
    const std::uint8_t* const trailer = literals + literal_length;
    output += literal_length;
    if (HWY_UNLIKELY(trailer >= input_end) || HWY_UNLIKELY(output >= output_end)) {
      return trailer == input_end && output == output_end;
    }

    const std::size_t offset = trailer[0] | trailer[1] << 8;
    std::size_t match_length =
        token.match_length + std::size_t(trailer[2] & token.match_extension_mask);
    if (HWY_UNLIKELY(offset > static_cast<std::size_t>(output - output_begin))) {
      return false;
    }
    copy_fixed<kMatchCopyBytes>(output, output - offset);
    if (HWY_UNLIKELY(match_length > kMatchCopyBytes) || HWY_UNLIKELY(match_length > offset)) {
      if (match_length == kBaseMatchLength + kExtendedField + kContinuedExtension) {
        match_length += read_extension(input, input_end);
      }
      if (offset == 0 || output + match_length > output_end) {
        return false;
      }
      finish_match(output, offset, match_length);
    }
    output += match_length;
  }
}

}  // namespace

bool decode_block(ByteSpan input, MutableByteSpan output) {
  // A block that compresses poorly has long literals, and a wider copy saves mispredictions.
  const auto decode =
      3 * input.size() > output.size() ? decode_sequences<128> : decode_sequences<32>;
  const auto* source = reinterpret_cast<const std::uint8_t*>(input.data());
  auto* destination = reinterpret_cast<std::uint8_t*>(output.data());
  return decode(source, source + input.size(), destination, destination + output.size());
}

}  // namespace nearcut::lz4::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nearcut::lz4 {

bool decompress_block(ByteSpan input, MutableByteSpan output) {
  return NEARCUT_DISPATCH(decode_block)(input, output);
}

}  // namespace nearcut::lz4
#endif
