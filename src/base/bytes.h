#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/result.h"

namespace nearcut {

using ByteSpan = std::span<const std::byte>;
using MutableByteSpan = std::span<std::byte>;

inline constexpr std::size_t kKibibyte = 1024;
inline constexpr std::size_t kMebibyte = 1024 * kKibibyte;
inline constexpr std::size_t kGibibyte = 1024 * kMebibyte;

[[nodiscard]] inline ByteSpan as_byte_span(std::string_view text) {
  return std::as_bytes(std::span(text));
}

[[nodiscard]] inline std::string_view as_string_view(ByteSpan bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

/// Requires `dividend` >= 0 and `divisor` > 0.
template <typename T>
[[nodiscard]] constexpr T divide_rounding_up(T dividend, std::type_identity_t<T> divisor) {
  return (dividend + divisor - 1) / divisor;
}

template <typename T>
[[nodiscard]] constexpr T round_up(T value, std::type_identity_t<T> multiple) {
  return divide_rounding_up(value, multiple) * multiple;
}

/// Parses sizes such as "512MiB", "1.5 gb" or "4096". "K", "M", "G" and "T" are binary units.
[[nodiscard]] Result<std::uint64_t> parse_byte_size(std::string_view text);

/// Formats `byte_count` with a binary unit, such as "1.5 GiB".
[[nodiscard]] std::string format_byte_size(std::uint64_t byte_count);

}  // namespace nearcut
