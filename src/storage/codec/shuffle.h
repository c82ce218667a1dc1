#pragma once

#include <cstddef>

#include "base/bytes.h"

namespace nearcut {

/// Restores bytes from `planes`, which holds bit 0 of every byte, then bit 1, and so on. The size
/// is a multiple of 8.
void unshuffle_bits(ByteSpan planes, std::byte* values);

}  // namespace nearcut
