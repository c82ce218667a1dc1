#include "cli/output.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/text.h"
#include "client/connection.h"

namespace nearcut {

Parameter make_json_flag() {
  return {.name = "--json", .help = "Print JSON", .type = ValueType::flag};
}

void print_json(const Json& value) { fmt::print("{}\n", format_json(value, /*indent=*/2)); }

void print_table(const Table& rows) {
  constexpr std::size_t kColumnGap = 2;
  std::vector<std::string> lines(rows.size());
  std::size_t column_start = 0;
  for (std::size_t column = 0;
       std::ranges::any_of(rows, [&](const auto& row) { return column < row.size(); }); ++column) {
    std::size_t column_end = column_start;
    for (std::size_t row = 0; row < rows.size(); ++row) {
      if (column < rows[row].size() && !rows[row][column].empty()) {
        lines[row].resize(column_start, ' ');
        lines[row] += escape_control_characters(rows[row][column]);
        column_end = std::max(column_end, lines[row].size());
      }
    }
    column_start = column_end + kColumnGap;
  }
  for (const std::string& line : lines) {
    fmt::print("{}\n", line);
  }
}

Status request_and_print(const Arguments& arguments, const HttpRequest& request,
                         void (*print_text)(const Json&)) {
  NEARCUT_ASSIGN_OR_RETURN(const Connection connection, Connection::open_from_environment());
  NEARCUT_ASSIGN_OR_RETURN(const Json response,
                           connection.send_to_gateway(request).and_then(parse_json_response));
  (arguments.has_value("--json") ? print_json : print_text)(response);
  return {};
}

}  // namespace nearcut
