#include "base/text.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>

namespace nearcut {

std::string to_lower_case(std::string_view text) {
  std::string result(text);
  std::ranges::transform(result, result.begin(),
                         [](unsigned char character) { return std::tolower(character); });
  return result;
}

std::string_view trim_whitespace(std::string_view text) {
  constexpr std::string_view kWhitespace = " \t\r\n";
  const std::size_t begin = text.find_first_not_of(kWhitespace);
  if (begin == std::string_view::npos) {
    return {};
  }
  return text.substr(begin, text.find_last_not_of(kWhitespace) + 1 - begin);
}

std::string split_name_into_words(std::string_view name) {
  constexpr std::size_t kMaxLength = 256;
  std::string words = " ";
  bool follows_lower_case = false;
  for (const unsigned char code : name.substr(0, kMaxLength)) {
    if ((std::isalpha(code) == 0 || (follows_lower_case && std::isupper(code) != 0)) &&
        words.back() != ' ') {
      words += ' ';
    }
    if (std::isalpha(code) != 0) {
      words += static_cast<char>(std::tolower(code));
    }
    follows_lower_case = std::islower(code) != 0;
  }
  return words + ' ';
}

std::optional<std::size_t> find_name(const std::vector<std::string>& names, std::string_view name) {
  if (const auto match = std::ranges::find(names, name); match != names.end()) {
    return match - names.begin();
  }
  const std::string lower_case_name = to_lower_case(name);
  if (std::ranges::count(names, lower_case_name, to_lower_case) != 1) {
    return std::nullopt;
  }
  return std::ranges::find(names, lower_case_name, to_lower_case) - names.begin();
}

std::string join_names(const std::vector<std::string>& names) {
  return names.empty() ? "(none)" : fmt::format("{}", fmt::join(names, ", "));
}

std::string escape_control_characters(std::string_view text) {
  std::string escaped;
  for (const char character : text) {
    if (std::iscntrl(static_cast<unsigned char>(character)) != 0) {
      escaped += fmt::format("\\x{:02x}", static_cast<int>(character));
    } else {
      escaped += character;
    }
  }
  return escaped;
}

Status check_portable_name(std::string_view name, std::string_view description) {
  constexpr std::size_t kMaxLength = 64;
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '_' || character == '-' || character == '.';
  };
  if (name.empty() || name.size() > kMaxLength || name.front() == '.' || name.front() == '-' ||
      !std::ranges::all_of(name, is_allowed)) {
    return make_error(ErrorCode::invalid_argument,
                      "invalid {} '{}': expected 1 to {} letters, digits, '_', '-' or '.', not "
                      "starting with '-' or '.'",
                      description, name.substr(0, 2 * kMaxLength), kMaxLength);
  }
  return {};
}

}  // namespace nearcut
