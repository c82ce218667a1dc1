#pragma once

#include <string_view>
#include <vector>

namespace nearcut {

/// Splits UTF-8 `text` at LF, CRLF or CR, and drops a byte order mark.
[[nodiscard]] inline std::vector<std::string_view> split_lines(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  text.remove_prefix(text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
  std::vector<std::string_view> lines;
  while (!text.empty()) {
    text.remove_prefix(lines.emplace_back(text.substr(0, text.find_first_of("\r\n"))).size());
    text.remove_prefix(text.starts_with('\r') ? 1 : 0);
    text.remove_prefix(text.starts_with('\n') ? 1 : 0);
  }
  return lines;
}

}  // namespace nearcut
