#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace nearcut {

/// A time in the standard calendar.
struct FileNameTime {
  double start = 0;
  /// The exclusive end of a month or year. A date has none, because it may label a longer period.
  std::optional<double> end;

  bool operator==(const FileNameTime&) const = default;
};

/// Returns the distinct dates from 1800 to 2199 in `file_name` that have a common year-first form,
/// each with its earliest time of day.
[[nodiscard]] std::vector<FileNameTime> detect_file_name_times(std::string_view file_name);

/// Returns the only time with which a part of `file_name` matches `pattern`. The pattern has the
/// fields %Y, %y, %m, %d, %j, %H, %M and %S of strftime, and ? for any character.
[[nodiscard]] Result<FileNameTime> parse_file_name_time(std::string_view file_name,
                                                        std::string_view pattern);

}  // namespace nearcut
