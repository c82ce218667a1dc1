#pragma once

#include <algorithm>
#include <charconv>
#include <cstdint>
#include <ranges>
#include <string_view>

#include "base/argument_text.h"
#include "base/text.h"
#include "net/http_exchange.h"

namespace nearcut {

/// Parses the value `text` of the URL parameter `name`.
[[nodiscard]] inline Result<std::int64_t> parse_index_parameter(std::string_view name,
                                                                std::string_view text) {
  std::int64_t value = -1;
  const char* const end = text.data() + text.size();
  if (std::from_chars(text.data(), end, value).ptr != end || value < 0) {
    return make_error(ErrorCode::invalid_argument, "{}='{}' is not a non-negative integer", name,
                      text);
  }
  return value;
}

[[nodiscard]] inline Result<double> parse_number_parameter(std::string_view name,
                                                           std::string_view text) {
  if (const std::optional<double> value = parse_number<double>(text)) {
    return *value;
  }
  return make_error(ErrorCode::invalid_argument, "{}='{}' is not a number", name, text);
}

/// Returns ErrorCode::invalid_argument if the URL has another query parameter.
[[nodiscard]] inline Status check_parameter_names(const HttpExchange& exchange,
                                                  const std::vector<std::string>& valid_names) {
  for (const auto part : std::views::split(exchange.get_query_string(), '&')) {
    const std::string_view parameter(part.begin(), part.end());
    const std::string name = decode_url_component(parameter.substr(0, parameter.find('=')));
    if (!parameter.empty() && std::ranges::count(valid_names, name) == 0) {
      return make_error(ErrorCode::invalid_argument,
                        "unknown URL parameter {:?}; valid parameters: {}", name.substr(0, 80),
                        join_names(valid_names));
    }
  }
  return {};
}

[[nodiscard]] inline Result<std::int64_t> get_path_index(const HttpExchange& exchange,
                                                         std::string_view name) {
  return parse_index_parameter(name, exchange.get_path_parameter(name));
}

/// An absent query parameter is false.
[[nodiscard]] inline Result<bool> read_flag_parameter(const HttpExchange& exchange,
                                                      std::string_view name) {
  const std::string text = to_lower_case(exchange.find_query_parameter(name).value_or("false"));
  if (text != "true" && text != "false") {
    return make_error(ErrorCode::invalid_argument, "{}='{}' is neither true nor false", name, text);
  }
  return text == "true";
}

}  // namespace nearcut
