#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace nearcut {

[[nodiscard]] std::string to_lower_case(std::string_view text);

[[nodiscard]] std::string_view trim_whitespace(std::string_view text);

/// Returns the index of `name`, or else of the only element that differs from it in letter case.
[[nodiscard]] std::optional<std::size_t> find_name(const std::vector<std::string>& names,
                                                   std::string_view name);

/// Joins `names` with commas, for the list of valid choices in an error message.
[[nodiscard]] std::string join_names(const std::vector<std::string>& names);

}  // namespace nearcut
