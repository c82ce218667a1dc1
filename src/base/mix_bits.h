#pragma once

#include <cstdint>

namespace nearcut {

/// A fast, non-cryptographic hash that is a bijection of `value`. Synthetic datasets depend on it.
[[nodiscard]] constexpr std::uint64_t mix_bits(std::uint64_t key, std::uint64_t value) {
  std::uint64_t bits = (key + value) * 0x9e3779b97f4a7c15;
  bits = (bits ^ bits >> 32) * 0xd6e8feb86659fd93;
  return bits ^ bits >> 32;
}

}  // namespace nearcut
