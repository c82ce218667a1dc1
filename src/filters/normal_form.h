#pragma once

#include <concepts>
#include <iterator>
#include <ranges>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>

#include "base/bytes.h"
#include "base/result.h"

namespace nearcut {

/// A text that lists what a computation depends on, after defaults are applied and names are
/// resolved. Equal texts mean equal bytes. Numbers are exact, and long lists are hashed.
class NormalForm {
 public:
  /// Adds `key` with numbers, enumerators or strings.
  template <typename... Values>
  void add_values(std::string_view key, const Values&... values) {
    begin_entry(key);
    (append_value(values), ...);
  }

  /// Adds `key` with a contiguous list of numbers.
  template <std::ranges::contiguous_range List>
    requires std::is_arithmetic_v<std::ranges::range_value_t<List>>
  void add_list(std::string_view key, const List& list) {
    constexpr std::size_t kMaxListedCount = 8;
    begin_entry(key);
    if (std::ranges::size(list) > kMaxListedCount) {
      append_hash(std::as_bytes(std::span(list)));
      return;
    }
    for (const auto value : list) {
      append_value(value);
    }
  }

  [[nodiscard]] const std::string& get_text() const { return text_; }

 private:
  template <typename Value>
  void append_value(const Value& value) {
    if constexpr (std::is_enum_v<Value>) {
      append_value(static_cast<int>(value));
    } else if constexpr (std::is_arithmetic_v<Value>) {
      fmt::format_to(std::back_inserter(text_), "{},", value);
    } else {
      append_text(value);
    }
  }

  void begin_entry(std::string_view key);
  void append_text(std::string_view text);
  void append_hash(ByteSpan bytes);

  std::string text_;
};

}  // namespace nearcut
