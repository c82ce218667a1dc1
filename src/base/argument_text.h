#pragma once

#include <charconv>
#include <cmath>
#include <optional>
#include <ranges>
#include <string>
#include <string_view>
#include <vector>

#include "base/text.h"

// Parsers for the values of command-line arguments. They ignore surrounding whitespace.

namespace nearcut {

/// Returns nothing unless `text` is one finite number.
template <typename T>
[[nodiscard]] std::optional<T> parse_number(std::string_view text) {
  text = trim_whitespace(text);
  text.remove_prefix(text.starts_with('+') ? 1 : 0);
  T value{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  const bool is_valid = error == std::errc() && end == text.end() && std::isfinite(value);
  return is_valid ? std::optional(value) : std::nullopt;
}

/// Splits `text` at commas, and drops empty elements.
[[nodiscard]] inline std::vector<std::string> split_list(std::string_view text) {
  std::vector<std::string> elements;
  for (const auto element : std::views::split(text, ',')) {
    elements.emplace_back(trim_whitespace({element.begin(), element.end()}));
  }
  std::erase(elements, "");
  return elements;
}

}  // namespace nearcut
