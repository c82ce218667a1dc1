#include "cli/dataset_list_command.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/bytes.h"
#include "base/text.h"
#include "cli/output.h"
#include "cli/query_arguments.h"
#include "client/connection.h"

namespace nearcut {
namespace {

Result<std::string> build_search_path(const Arguments& arguments) {
  std::string path = "/v1/search?text=" + encode_url_component(arguments.get_text("--search"));
  if (const auto text = arguments.find_text("--time")) {
    NEARCUT_ASSIGN_OR_RETURN(const auto dates, parse_time_range(*text));
    path += fmt::format("&first_date={}&last_date={}", encode_url_component(dates[0]),
                        encode_url_component(dates[1]));
  }
  for (const std::string axis_name : {"lat", "lon"}) {
    if (const auto text = arguments.find_text("--" + axis_name)) {
      NEARCUT_ASSIGN_OR_RETURN(const auto bounds, parse_number_range({"--" + axis_name, *text}));
      path += fmt::format("&{}={}", axis_name,
                          encode_url_component(fmt::format("{}", fmt::join(bounds, ","))));
    }
  }
  return path;
}

std::string format_dates(const Json& dates) {
  const auto format_day = [&](int index) {
    const std::string date = dates.at(index);
    return date.substr(0, date.find('T'));
  };
  return dates.is_null() ? "" : format_day(0) + ":" + format_day(1);
}

std::string format_degrees(const Json& degrees) {
  if (degrees.is_array()) {
    return format_degrees(degrees.at(0)) + ":" + format_degrees(degrees.at(1));
  }
  return degrees.is_null() ? "" : fmt::format("{:.4g}", degrees.get<double>());
}

void print_datasets(const Json& datasets) {
  Table rows{{"NAME", "VERSION", "TIME", "LAT", "LON", "DEGREES", "SIZE", "VARIABLES", "TITLE"}};
  for (const Json& dataset : datasets) {
    const Json& error = dataset.at("error");
    rows.push_back({dataset.at("name"), format_json(dataset.at("version")),
                    format_dates(dataset.at("time")), format_degrees(dataset.at("lat")),
                    format_degrees(dataset.at("lon")),
                    format_degrees(dataset.at("resolution_degrees")),
                    format_byte_size(dataset.at("uncompressed_bytes")),
                    fmt::format("{:.40}", join_names(dataset.at("variable_names"))),
                    error.is_null() ? dataset.at("title").get<std::string>()
                                    : "(not searched: " + error.get<std::string>() + ")"});
  }
  print_table(rows);
}

Status list_datasets(const Arguments& arguments) {
  NEARCUT_ASSIGN_OR_RETURN(const std::string path, build_search_path(arguments));
  NEARCUT_ASSIGN_OR_RETURN(const Connection connection, Connection::open_from_environment());
  Json datasets = Json::array();
  for (Json previous_name = ""; !previous_name.is_null();) {
    const std::string after = "&after=" + encode_url_component(previous_name.get<std::string>());
    NEARCUT_ASSIGN_OR_RETURN(
        const Json page,
        connection.send_to_gateway({.url = path + after}).and_then(parse_json_response));
    std::ranges::copy(page.at("datasets"), std::back_inserter(datasets));
    previous_name = page.at("next");
  }
  (arguments.has_value("--json") ? print_json : print_datasets)(datasets);
  return {};
}

}  // namespace

Command make_dataset_list_command() {
  const auto make_range = [](const char* name, const char* help) {
    return Parameter{.name = name, .help = help, .value_name = "FIRST:LAST"};
  };
  return {.name = "list",
          .summary = "List or search the datasets that you may read",
          .examples = {"nearcut dataset list",
                       "nearcut dataset list --search chlorophyll --time 1998:2020 --lat 60:90"},
          .parameters = {{.name = "--search",
                          .help = "Words that must all occur in names, titles or keywords",
                          .value_name = "TEXT"},
                         make_range("--time", "Dates that a dataset must overlap"),
                         make_range("--lat", "Latitudes that a dataset must overlap"),
                         make_range("--lon", "Longitudes that a dataset must overlap, eastward"),
                         make_json_flag()},
          .run = list_datasets};
}

}  // namespace nearcut
