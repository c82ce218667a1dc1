#pragma once

#include <string>
#include <vector>

#include "base/result.h"

namespace nearcut {

/// The name and the value of an element of list_profile_options().
using OptionValue = std::pair<std::string, std::string>;

struct Reading {
  /// When this reading is right, such as "the range is left from another packing".
  std::string condition;
  /// Select this reading.
  std::vector<OptionValue> options;
  /// Its numbers, such as "12 valid values from 271 to 305, mean 288".
  std::string result;
};

/// A source has several plausible readings that give different numbers.
struct OpenQuestion {
  /// The variable or axis. A series keeps one question for each.
  std::string subject;
  std::string problem;
  std::vector<Reading> readings;
  /// The first source that raises the question.
  std::string path;
};

/// Returns the options as a shell reads them.
[[nodiscard]] std::string format_options(const std::vector<OptionValue>& options);

/// Returns ErrorCode::invalid_argument, with every reading, unless `questions` is empty.
[[nodiscard]] Status check_no_open_questions(const std::vector<OpenQuestion>& questions);

}  // namespace nearcut
