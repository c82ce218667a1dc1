#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "base/result.h"

namespace nearcut {

enum class DataType : std::uint8_t {
  int8,
  uint8,
  int16,
  uint16,
  int32,
  uint32,
  int64,
  float32,
  float64
};

/// Calls `visitor` with a zero of the C++ type that corresponds to `type`.
template <typename Visitor>
constexpr decltype(auto) visit_data_type(DataType type, const Visitor& visitor) {
  switch (type) {
    case DataType::int8:
      return visitor(std::int8_t{});
    case DataType::uint8:
      return visitor(std::uint8_t{});
    case DataType::int16:
      return visitor(std::int16_t{});
    case DataType::uint16:
      return visitor(std::uint16_t{});
    case DataType::int32:
      return visitor(std::int32_t{});
    case DataType::uint32:
      return visitor(std::uint32_t{});
    case DataType::int64:
      return visitor(std::int64_t{});
    case DataType::float32:
      return visitor(float{});
    case DataType::float64:
      break;
  }
  return visitor(double{});
}

[[nodiscard]] constexpr std::size_t get_element_bytes(DataType type) {
  return visit_data_type(type, [](auto value) { return sizeof(value); });
}

[[nodiscard]] constexpr bool is_floating_point(DataType type) {
  return type == DataType::float32 || type == DataType::float64;
}

/// Returns the NumPy and Zarr name, such as "int16".
[[nodiscard]] std::string_view get_data_type_name(DataType type);
[[nodiscard]] Result<DataType> parse_data_type(std::string_view name);

}  // namespace nearcut
