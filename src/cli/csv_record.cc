#include "cli/csv_record.h"

#include <boost/algorithm/string/replace.hpp>
#include <utility>

#include "base/text.h"

namespace nearcut {

CsvRecord read_csv_record(std::span<const std::string_view> lines, char delimiter) {
  CsvRecord record{std::vector<std::string>(1)};
  bool is_quoted = false;
  for (std::size_t index = 0; index < lines.size() && record.line_count == 0; ++index) {
    bool follows_closing_quote = false;
    for (const char character : lines[index]) {
      std::string& field = record.fields.back();
      const bool is_doubled = std::exchange(follows_closing_quote, false);
      if (character == '"' && (is_quoted || is_doubled || trim_whitespace(field).empty())) {
        field.append(is_doubled ? 1 : 0, '"');
        follows_closing_quote = is_quoted;
        is_quoted = !is_quoted;
      } else if (character == delimiter && !is_quoted) {
        record.fields.emplace_back();
      } else {
        field += character;
      }
    }
    record.fields.back() += ' ';
    record.line_count = is_quoted ? 0 : index + 1;
  }
  for (std::string& field : record.fields) {
    boost::replace_all(field, "\u00a0", " ");
    boost::replace_all(field, "\u2212", "-");
    field = std::string(trim_whitespace(field));
  }
  return record;
}

}  // namespace nearcut
