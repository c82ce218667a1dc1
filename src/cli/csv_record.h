#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace nearcut {

struct CsvRecord {
  /// Without surrounding whitespace.
  std::vector<std::string> fields;
  /// 0 if a quoted field does not end.
  std::size_t line_count = 0;
};

/// Reads the record that starts at the first of `lines`. A quote is special only at the start of a
/// field, so that the one in 5" does not join lines.
[[nodiscard]] CsvRecord read_csv_record(std::span<const std::string_view> lines, char delimiter);

}  // namespace nearcut
