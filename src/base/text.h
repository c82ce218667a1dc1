#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace nearcut {

[[nodiscard]] std::string to_lower_case(std::string_view text);

[[nodiscard]] std::string_view trim_whitespace(std::string_view text);

/// Returns the words in the first 256 characters of a name in snake case or camel case, in lower
/// case and between spaces.
[[nodiscard]] std::string split_name_into_words(std::string_view name);

/// Returns the index of `name`, or else of the only element that differs from it in letter case.
[[nodiscard]] std::optional<std::size_t> find_name(const std::vector<std::string>& names,
                                                   std::string_view name);

/// Joins `names` with commas, for the list of valid choices in an error message.
[[nodiscard]] std::string join_names(const std::vector<std::string>& names);

/// Replaces control characters with \xNN, so that `text` stays on its line of a log or terminal.
[[nodiscard]] std::string escape_control_characters(std::string_view text);

/// Accepts a name that needs no quoting in a path, URL, key or command. `description` is a phrase
/// such as "node id".
[[nodiscard]] Status check_portable_name(std::string_view name, std::string_view description);

}  // namespace nearcut
