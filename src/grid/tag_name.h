#pragma once

#include <algorithm>
#include <cctype>
#include <string_view>

namespace nearcut {

/// Returns whether `version` names a tag. Text without a letter can only be a version number.
[[nodiscard]] inline bool is_tag_name(std::string_view version) {
  return std::ranges::any_of(version,
                             [](unsigned char character) { return std::isalpha(character) != 0; });
}

}  // namespace nearcut
