#pragma once

#include <cstdint>
#include <string>

#include "base/bytes.h"

namespace nearcut {

/// Returns the CRC-32C of `bytes`, continuing from the CRC of the preceding bytes.
[[nodiscard]] std::uint32_t compute_crc32c(ByteSpan bytes, std::uint32_t previous_crc = 0);

/// Returns the SHA-256 digest as 64 lower-case hexadecimal digits.
[[nodiscard]] std::string compute_sha256(ByteSpan bytes);

/// Returns `byte_count` cryptographically secure random bytes as hexadecimal digits.
[[nodiscard]] std::string generate_random_hex(std::size_t byte_count);

}  // namespace nearcut
