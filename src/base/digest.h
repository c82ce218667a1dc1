#pragma once

#include <array>
#include <cstddef>

#include "base/bytes.h"

namespace nearcut {

/// The first 128 bits of a SHA-256 digest.
using Digest = std::array<std::byte, 16>;

[[nodiscard]] Digest compute_digest(ByteSpan bytes);

}  // namespace nearcut
