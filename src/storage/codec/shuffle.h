#pragma once

#include <cstddef>

#include "base/bytes.h"

namespace nearcut {

/// Writes byte 0 of every element of `values` to `planes`, then byte 1, and so on.
void shuffle_bytes(ByteSpan values, std::size_t element_bytes, std::byte* planes);

/// Writes bit 0 of every byte of `values` to `planes`, then bit 1, and so on. The size is a
/// multiple of 8.
void shuffle_bits(ByteSpan values, std::byte* planes);

/// The inverse of shuffle_bits().
void unshuffle_bits(ByteSpan planes, std::byte* values);

}  // namespace nearcut
