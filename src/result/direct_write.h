#pragma once

#include <cstddef>
#include <cstdint>

#include "base/bytes.h"

namespace nearcut {

/// The alignment of addresses, offsets and lengths that O_DIRECT needs.
inline constexpr std::size_t kDirectWriteAlignment = 4 * kKibibyte;
/// Shorter writes are faster through the page cache (journal/design/output-layout.md).
inline constexpr std::size_t kMinDirectWriteBytes = 128 * kKibibyte;

/// Returns the distance from `address` to the next address that is congruent to `file_offset`
/// modulo kDirectWriteAlignment.
[[nodiscard]] inline std::size_t get_direct_write_shift(const std::byte* address,
                                                        std::uint64_t file_offset) {
  return (file_offset - reinterpret_cast<std::uintptr_t>(address)) % kDirectWriteAlignment;
}

}  // namespace nearcut
