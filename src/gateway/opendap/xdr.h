#pragma once

// The encoding of values in a DAP2 data response.

#include <endian.h>

#include <bit>
#include <cstddef>
#include <cstdint>
#include <type_traits>

#include "gateway/opendap/documents.h"

namespace nearcut {

/// XDR pads every integer to 4 bytes.
[[nodiscard]] constexpr std::size_t get_xdr_bytes(DataType type) {
  return get_dap_type(type) == DataType::float64 ? 8 : 4;
}

/// Returns `value` in the type of get_dap_type(), as a big-endian word.
template <typename T>
[[nodiscard]] auto encode_xdr(T value) {
  if constexpr (std::is_same_v<T, float>) {
    return htobe32(std::bit_cast<std::uint32_t>(value));
  } else if constexpr (sizeof(T) == 8 || std::is_same_v<T, std::uint32_t>) {
    return htobe64(std::bit_cast<std::uint64_t>(static_cast<double>(value)));
  } else {
    return htobe32(static_cast<std::uint32_t>(value));
  }
}

template <typename T>
using XdrWord = decltype(encode_xdr(T{}));

}  // namespace nearcut
