#pragma once

#include <charconv>
#include <cstdint>
#include <string_view>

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
