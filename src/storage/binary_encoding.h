#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>
#include <type_traits>

#include "base/bytes.h"

namespace nearcut {

static_assert(std::endian::native == std::endian::little, "stored formats are little-endian");

/// Appends little-endian fields to a string.
class BinaryEncoder {
 public:
  template <typename T>
  void write_number(std::type_identity_t<T> value) {
    bytes_.append(reinterpret_cast<const char*>(&value), sizeof(value));
  }

  /// Writes the `byte_count` low bytes of `bits`.
  void write_bits(std::uint64_t bits, std::size_t byte_count) {
    bytes_.append(reinterpret_cast<const char*>(&bits), byte_count);
  }

  /// Writes LEB128: seven bits per byte, and the eighth if more follow.
  void write_varint(std::uint32_t value) {
    for (; value >= 0x80; value >>= 7) {
      write_number<std::uint8_t>(value | 0x80);
    }
    write_number<std::uint8_t>(value);
  }

  /// `text` has at most 255 bytes.
  void write_text(std::string_view text) {
    write_number<std::uint8_t>(text.size());
    bytes_.append(text);
  }

  [[nodiscard]] ByteSpan get_bytes() const { return as_byte_span(bytes_); }
  [[nodiscard]] std::string take_bytes() { return std::move(bytes_); }

 private:
  std::string bytes_;
};

/// Reads what BinaryEncoder wrote. A read past the end returns zero or an empty value, and
/// is_truncated() reports it.
class BinaryDecoder {
 public:
  explicit BinaryDecoder(ByteSpan bytes = {}) : remaining_(bytes) {}

  [[nodiscard]] ByteSpan read_bytes(std::size_t byte_count) {
    if (byte_count > remaining_.size()) {
      is_truncated_ = true;
      remaining_ = {};
      return {};
    }
    const ByteSpan bytes = remaining_.first(byte_count);
    remaining_ = remaining_.subspan(byte_count);
    return bytes;
  }

  /// Reads the `byte_count` low bytes of a number.
  template <typename T>
  [[nodiscard]] T read_number(std::size_t byte_count = sizeof(T)) {
    T value{};
    if (const ByteSpan bytes = read_bytes(byte_count); !bytes.empty()) {
      std::memcpy(&value, bytes.data(), byte_count);
    }
    return value;
  }

  /// Reads at most four bytes.
  [[nodiscard]] std::uint32_t read_varint() {
    std::uint32_t value = 0;
    for (int shift = 0; shift < 28; shift += 7) {
      const auto byte = read_number<std::uint8_t>();
      value |= (byte & 0x7fU) << shift;
      if (byte < 0x80) {
        break;
      }
    }
    return value;
  }

  [[nodiscard]] std::string_view read_text() {
    return as_string_view(read_bytes(read_number<std::uint8_t>()));
  }

  [[nodiscard]] bool is_truncated() const { return is_truncated_; }
  [[nodiscard]] std::size_t get_remaining_bytes() const { return remaining_.size(); }

 private:
  ByteSpan remaining_;
  bool is_truncated_ = false;
};

}  // namespace nearcut
