#pragma once

#include <span>
#include <string>
#include <string_view>

#include "sources/profile/source_profile.h"

// The command-line options that set the fields of a source profile.

namespace nearcut {

struct ProfileOption {
  const char* name;
  const char* value_name;
  const char* help;
  /// Returns false for a malformed value.
  bool (*parse_value)(std::string_view text, SourceProfile& profile);
};

[[nodiscard]] std::span<const ProfileOption> list_profile_options();

/// Requires that list_profile_options() has `name`. Returns ErrorCode::invalid_argument for a
/// malformed `value`.
[[nodiscard]] Status apply_profile_option(std::string_view name, std::string_view value,
                                          SourceProfile& profile);

/// Parses the name of a ValidRangeMode, or MIN:MAX.
[[nodiscard]] std::optional<ValidRangeChoice> parse_valid_range_choice(std::string_view text);
[[nodiscard]] std::string format_valid_range_choice(const ValidRangeChoice& choice);

/// Appends a list of numbers, or nothing for "none". Returns false if `text` is malformed.
[[nodiscard]] bool parse_fill_value_list(std::string_view text, std::vector<ExactNumber>& values);
[[nodiscard]] std::string format_fill_value_list(const std::vector<ExactNumber>& values);

/// Formats an integer with all its digits, and another number so that it parses to the same double.
[[nodiscard]] std::string format_exact_number(ExactNumber number);

}  // namespace nearcut
