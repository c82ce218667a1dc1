#include "base/bytes.h"

#include <array>
#include <charconv>
#include <cmath>

#include "base/text.h"

namespace nearcut {
namespace {

constexpr auto kBinaryUnits =
    std::to_array<std::string_view>({"B", "KiB", "MiB", "GiB", "TiB", "PiB"});

/// Returns 0 for an unknown `unit`.
double get_unit_bytes(const std::string& unit) {
  if (unit.empty()) {
    return 1;
  }
  for (std::size_t exponent = 0; exponent < kBinaryUnits.size(); ++exponent) {
    const std::string binary_unit = to_lower_case(kBinaryUnits[exponent]);
    const std::string prefix = binary_unit.substr(0, 1);
    if (unit == binary_unit || unit == prefix) {
      return std::pow(1024.0, exponent);
    }
    if (exponent > 0 && unit == prefix + "b") {
      return std::pow(1000.0, exponent);
    }
  }
  return 0;
}

}  // namespace

Result<std::uint64_t> parse_byte_size(std::string_view text) {
  text = trim_whitespace(text);
  double number = 0;
  const auto [unit_begin, error] = std::from_chars(text.begin(), text.end(), number);
  const double unit_bytes =
      get_unit_bytes(to_lower_case(trim_whitespace({unit_begin, text.end()})));
  const bool is_in_range = number >= 0 && number * unit_bytes < 0x1p63;
  if (error != std::errc() || unit_bytes == 0 || !is_in_range) {
    return make_error(ErrorCode::invalid_argument,
                      "invalid byte size '{}': expected a number and a unit, such as 512MiB or 2GB",
                      text);
  }
  return static_cast<std::uint64_t>(number * unit_bytes);
}

std::string format_byte_size(std::uint64_t byte_count) {
  auto value = static_cast<double>(byte_count);
  std::size_t exponent = 0;
  for (; value >= 1024 && exponent + 1 < kBinaryUnits.size(); ++exponent) {
    value /= 1024;
  }
  return fmt::format("{:.{}f} {}", value, exponent == 0 ? 0 : 1, kBinaryUnits[exponent]);
}

}  // namespace nearcut
