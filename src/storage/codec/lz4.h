#pragma once

#include <cstddef>
#include <optional>

#include "base/bytes.h"

// A decoder of the LZ4 block format. A typical sequence of shard format 1 decodes with two
// fixed-width copies and no unpredictable branch. journal/design/chunk-codec.md has the
// measurements.

namespace nearcut {

/// The bytes next to their buffers that the codec's functions may access.
inline constexpr std::size_t kCodecPaddingBytes = 256;

namespace lz4 {

/// The length of a match whose length field is 0.
inline constexpr std::size_t kBaseMatchLength = 4;
/// A length field of this value is followed by extension bytes.
inline constexpr std::size_t kExtendedField = 15;
/// An extension byte of this value is followed by another one.
inline constexpr std::size_t kContinuedExtension = 255;
/// The decoder copies this many bytes of each match before it tests the length.
inline constexpr std::size_t kMatchCopyBytes = 64;
inline constexpr std::size_t kMaxBlockBytes = 65536;

/// Returns false unless `input` is an LZ4 block of exactly the size of `output`.
/// kCodecPaddingBytes must be readable after `input` and writable after `output`.
[[nodiscard]] bool decompress_block(ByteSpan input, MutableByteSpan output);

}  // namespace lz4
}  // namespace nearcut
