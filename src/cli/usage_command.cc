#include <nlohmann/json.hpp>

#include "base/text.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "client/connection.h"

namespace nearcut {
namespace {

void print_usage(const Json& response) {
  const std::string group = response.at("by");
  const bool is_by_user = group == "user";
  Table rows{{is_by_user ? "USER" : "DATASET", "QUERIES", "SELECTED", "READ", "DELIVERED",
              "CPU SECONDS", "STORED", "RETAINED"}};
  if (is_by_user) {
    rows.back().emplace_back("QUOTA");
  }
  for (const Json& row : response.at("usage")) {
    const auto format_size = [&](const char* key) {
      return row.at(key).is_null() ? "none" : format_byte_size(row.at(key));
    };
    rows.push_back({row.at(group), format_json(row.at("query_count")),
                    format_size("selected_bytes"), format_size("read_bytes"),
                    format_size("delivered_bytes"),
                    fmt::format("{:.1f}", row.at("cpu_seconds").get<double>()),
                    format_size("stored_bytes"), format_size("retained_bytes")});
    if (is_by_user) {
      rows.back().push_back(format_size("max_stored_bytes"));
    }
  }
  print_table(rows);
  if (const Json& ids = response.at("unreachable_gateways"); !ids.empty()) {
    fmt::print(stderr, "gateways {} do not answer, so their last 10 minutes may be absent\n",
               join_names(ids));
  }
}

Status show_usage(const Arguments& arguments) {
  const std::string url =
      fmt::format("/v1/usage?by={}&time={}",
                  encode_url_component(to_lower_case(arguments.find_text("--by").value_or("user"))),
                  encode_url_component(arguments.find_text("--time").value_or("")));
  return request_and_print(arguments, {.url = url}, print_usage);
}

}  // namespace

Command make_usage_command() {
  return {.name = "usage",
          .summary = "Show the bytes and the CPU time that users and datasets have taken",
          .examples = {"nearcut usage", "nearcut usage --by dataset --time 2027-01"},
          .parameters = {{.name = "--by",
                          .help = "What a row is; the default is user",
                          .value_name = "user|dataset"},
                         {.name = "--time",
                          .help = "A month or a year, or the first and last ones",
                          .value_name = "FIRST:LAST"},
                         make_json_flag()},
          .run = show_usage};
}

}  // namespace nearcut
