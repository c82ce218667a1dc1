#include "cli/query_arguments.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/argument_text.h"
#include "base/file.h"
#include "base/json.h"
#include "base/text.h"
#include "cli/position_file.h"
#include "cli/series_file.h"
#include "grid/date_text.h"
#include "grid/tag_name.h"

namespace nearcut {
namespace {

using Flag = Arguments::Value;

/// Returns the query's key for a flag such as "--lat".
std::string get_key(const Flag& flag) { return flag.name.substr(flag.name.rfind('-') + 1); }

Result<Json> parse_flag_number(const Flag& flag, std::string_view text,
                               std::string_view expected_form) {
  if (const std::optional<double> value = parse_number<double>(text)) {
    return *value;
  }
  return make_error(ErrorCode::invalid_argument, "{}={}: '{}' is not a number; expected {}",
                    flag.name, flag.text, text, expected_form);
}

/// `description` names the file in errors.
Result<std::string> read_text_file(const std::string& path, std::string_view description) {
  NEARCUT_ASSIGN_OR_RETURN(std::string text, read_file(path == "-" ? "/dev/stdin" : path));
  if (text.starts_with("\xff\xfe") || text.starts_with("\xfe\xff")) {
    return make_error(ErrorCode::invalid_argument, "{} is encoded as UTF-16; save it as UTF-8",
                      description);
  }
  return text;
}

Result<Json> read_json_file(const std::string& path, std::string_view kind) {
  const std::string description = fmt::format("the {} file '{}'", kind, path);
  NEARCUT_ASSIGN_OR_RETURN(const std::string text, read_text_file(path, description));
  return parse_json(text, description);
}

Status set_text(const Flag& flag, Json& query) {
  query[get_key(flag)] = flag.text;
  return {};
}

Status set_version(const Flag& flag, Json& query) {
  if (is_tag_name(flag.text)) {
    return set_text(flag, query);
  }
  NEARCUT_ASSIGN_OR_RETURN(query[get_key(flag)], parse_json(flag.text, flag.name));
  return {};
}

Status set_list(const Flag& flag, Json& query) {
  query[get_key(flag)] = split_list(flag.text);
  return {};
}

Status set_number_bounds(const Flag& flag, Json& query) {
  NEARCUT_ASSIGN_OR_RETURN(query["box"][get_key(flag)], parse_number_range(flag));
  return {};
}

/// A colon that one or two digits follow belongs to a time of day.
std::size_t find_date_separator(const std::string& text) {
  std::size_t index = text.find(':');
  for (; index != std::string::npos; index = text.find(':', index + 1)) {
    const std::size_t digit_count =
        std::min(text.find_first_not_of("0123456789", index + 1), text.size()) - index - 1;
    if (digit_count != 1 && digit_count != 2) {
      break;
    }
  }
  return index;
}

Status set_time_bounds(const Flag& flag, Json& query) {
  NEARCUT_ASSIGN_OR_RETURN(query["box"]["time"], parse_time_range(flag.text));
  return {};
}

Status append_mask(const Flag& flag, Json& query) {
  query["filters"].push_back({{"name", "mask"}, {"keep", flag.text}});
  return {};
}

Status append_regrid(const Flag& flag, Json& query) {
  NEARCUT_ASSIGN_OR_RETURN(const Json resolution,
                           parse_flag_number(flag, flag.text, "degrees, as in 0.5"));
  query["filters"].push_back(
      {{"name", "regrid"}, {"method", "conservative"}, {"resolution", resolution}});
  return {};
}

Status append_time_reduction(const Flag& flag, Json& query) {
  query["filters"].push_back({{"name", "reduce_time"}, {"statistics", split_list(flag.text)}});
  return {};
}

Status append_time_mean(const Flag& flag, Json& query) {
  return append_time_reduction({flag.name, "mean"}, query);
}

Status append_filter(const Flag& flag, Json& query) {
  NEARCUT_ASSIGN_OR_RETURN(Json filter, parse_json(flag.text, flag.name));
  query["filters"].push_back(std::move(filter));
  return {};
}

Status append_polygon(const Flag& flag, Json& query) {
  NEARCUT_ASSIGN_OR_RETURN(Json geometry, read_json_file(flag.text, "GeoJSON"));
  query["filters"].push_back({{"name", "polygon"}, {"geometry", std::move(geometry)}});
  return {};
}

Status append_positions(const std::string& column_names, PointColumns* point_columns,
                        const Flag& flag, Json& query) {
  const std::string name = get_key(flag);
  const std::string description = fmt::format("the {} file '{}'", name, flag.text);
  NEARCUT_ASSIGN_OR_RETURN(const std::string text, read_text_file(flag.text, description));
  Result<Json> filter =
      parse_position_file(text, /*has_time=*/name == "track", column_names, point_columns);
  if (!filter) {
    return make_error(filter.error().code, "{}: {}", description, filter.error().message);
  }
  (*filter)["name"] = name;
  query["filters"].push_back(*std::move(filter));
  return {};
}

/// Sets the parameter of the filter of --track or --points that --track-KEY names.
Status set_matchup_parameter(const Flag& flag, Json& query) {
  Json& filters = query["filters"];
  const auto filter = std::find_if(filters.rbegin(), filters.rend(), [](const Json& element) {
    return element.contains("lat") && element["lat"].is_array();
  });
  if (filter == filters.rend()) {
    return make_error(ErrorCode::invalid_argument, "{} must follow --track or --points", flag.name);
  }
  const std::string key = flag.name.substr(flag.name.rfind('-') + 1);
  if (key == "window") {
    NEARCUT_ASSIGN_OR_RETURN((*filter)[key], parse_flag_number(flag, flag.text, "a number"));
  } else {
    (*filter)[key] = key == "method" ? Json(flag.text) : Json(split_list(flag.text));
  }
  return {};
}

Status add_input(const Flag& flag, Json& query) {
  const std::size_t separator_index = flag.text.find('=');
  const std::string name(trim_whitespace(flag.text.substr(0, separator_index)));
  if (separator_index == std::string::npos || query["inputs"].contains(name)) {
    return make_error(ErrorCode::invalid_argument,
                      "--input={}: expected NAME=FILE, with each NAME once", flag.text);
  }
  const std::string path = flag.text.substr(separator_index + 1);
  const std::string description = fmt::format("the input file '{}'", path);
  NEARCUT_ASSIGN_OR_RETURN(const std::string text, read_text_file(path, description));
  // A byte order mark may precede the text.
  const std::size_t first_index = text.find_first_not_of(" \t\r\n\xef\xbb\xbf");
  if (first_index != std::string::npos && text[first_index] == '{') {
    NEARCUT_ASSIGN_OR_RETURN(query["inputs"][name], parse_json(text, description));
    return {};
  }
  Result<Json> series = parse_series_file(text);
  if (!series) {
    return make_error(series.error().code, "{}: {}", description, series.error().message);
  }
  query["inputs"][name] = *std::move(series);
  return {};
}

Status disable_cache(const Flag& /*flag*/, Json& query) {
  query["cache"] = false;
  return {};
}

struct QueryFlag {
  std::function<Status(const Flag& flag, Json& query)> apply_flag;
  Parameter parameter;
};

std::vector<QueryFlag> list_query_flags(const std::string& column_names = "",
                                        PointColumns* point_columns = nullptr) {
  const auto append_file = std::bind_front(append_positions, column_names, point_columns);
  return {
      {set_text, {.name = "--dataset", .help = "The dataset to read", .value_name = "NAME"}},
      {set_version,
       {.name = "--dataset-version",
        .help = "A version other than the latest",
        .value_name = "N|TAG"}},
      {set_list, {.name = "--variables", .help = "The output variables", .value_name = "A,B"}},
      {set_time_bounds,
       {.name = "--time",
        .help = "A period such as 2020-03, or the first and last periods",
        .value_name = "FIRST:LAST"}},
      {set_number_bounds,
       {.name = "--level", .help = "A level or a range", .value_name = "MIN:MAX"}},
      {set_number_bounds, {.name = "--lat", .help = "Degrees north", .value_name = "SOUTH:NORTH"}},
      {set_number_bounds, {.name = "--lon", .help = "Degrees east", .value_name = "WEST:EAST"}},
      {add_input,
       {.name = "--input",
        .help = "A JSON query or a CSV series, whose variables filters mention as NAME:VARIABLE",
        .value_name = "NAME=FILE",
        .is_repeated = true}},
      {append_mask,
       {.name = "--mask",
        .help = "Keep the cells where the expression is true",
        .value_name = "EXPRESSION",
        .is_repeated = true}},
      {append_regrid,
       {.name = "--regrid",
        .help = "Regrid conservatively to this resolution",
        .value_name = "DEGREES",
        .is_repeated = true}},
      {append_time_mean,
       {.name = "--time-mean", .help = "Average over time", .type = ValueType::flag}},
      {append_time_reduction,
       {.name = "--reduce-time",
        .help = "Compute statistics over time, such as mean,count,p90",
        .value_name = "STATISTICS"}},
      {append_polygon,
       {.name = "--polygon",
        .help = "Keep the cells inside the polygons of a GeoJSON file",
        .value_name = "FILE"}},
      {append_file,
       {.name = "--points",
        .help = "Sample the positions of a CSV file with the columns lat and lon",
        .value_name = "FILE"}},
      {append_file,
       {.name = "--track",
        .help = "Sample the track of a CSV file with the columns time, lat and lon",
        .value_name = "FILE"}},
      {[](const Flag&, Json&) { return Status(); },
       {.name = "--track-columns",
        .help = "The headings of the file of --track or --points, if they are unusual",
        .value_name = "time=A,lat=B,lon=C"}},
      {set_matchup_parameter,
       {.name = "--track-method",
        .help = "How --track or --points samples: nearest or linear",
        .value_name = "METHOD"}},
      {set_matchup_parameter,
       {.name = "--track-window",
        .help = "Summarize a square of N by N cells at each position",
        .value_name = "N"}},
      {set_matchup_parameter,
       {.name = "--track-statistics",
        .help = "The statistics of that square, such as median,std,count",
        .value_name = "STATISTICS"}},
      {append_filter,
       {.name = "--filter",
        .help = "Any filter. All filters run in the order of their flags",
        .value_name = "JSON",
        .is_repeated = true}},
      {set_text, {.name = "--dtype", .help = "float32 or float64", .value_name = "TYPE"}},
      {disable_cache,
       {.name = "--no-cache",
        .help = "Reuse no work of other jobs, and leave none for them",
        .type = ValueType::flag}},
  };
}

/// The members of `overrides`, and its inputs one by one, replace those of the file.
Result<std::string> read_query_file(const std::string& path, const Json& overrides) {
  Result<Json> query = read_json_file(path, "query");
  if (!query && query.error().code == ErrorCode::not_found) {
    query.error().message += "; give a JSON query file, or name a dataset with --dataset";
  }
  if (query && query->is_object()) {
    const Json file_inputs = query->value("inputs", Json());
    query->update(overrides);
    if (file_inputs.is_object() && overrides.contains("inputs")) {
      (*query)["inputs"].insert(file_inputs.begin(), file_inputs.end());
    }
  }
  return query.map([](const Json& document) { return format_json(document); });
}

}  // namespace

std::vector<Parameter> make_query_parameters() {
  std::vector<Parameter> parameters = {
      {.name = "QUERY",
       .help = "A JSON file, or - for standard input, instead of the query flags"}};
  for (QueryFlag& flag : list_query_flags()) {
    parameters.push_back(std::move(flag.parameter));
  }
  return parameters;
}

Result<std::string> build_query_text(const Arguments& arguments, PointColumns* point_columns) {
  const std::optional<std::string> path = arguments.find_text("QUERY");
  const std::vector<QueryFlag> definitions =
      list_query_flags(arguments.find_text("--track-columns").value_or(""), point_columns);
  Json query = Json::object();
  for (const Flag& flag : arguments.get_values()) {
    const auto definition = std::ranges::find_if(
        definitions, [&](const QueryFlag& element) { return element.parameter.name == flag.name; });
    if (definition == definitions.end()) {
      continue;
    }
    if (path && flag.name != "--no-cache" && flag.name != "--input") {
      return make_error(ErrorCode::invalid_argument,
                        "{} cannot be combined with the query file '{}'", flag.name, *path);
    }
    NEARCUT_RETURN_IF_ERROR(definition->apply_flag(flag, query));
  }
  if (path) {
    return read_query_file(*path, query);
  }
  if (!query.contains("dataset")) {
    return make_error(ErrorCode::invalid_argument, "a query file or --dataset is required");
  }
  return format_json(query);
}

Result<std::array<double, 2>> parse_number_range(const Arguments::Value& flag) {
  constexpr std::string_view kForm = "FIRST:LAST or one value, as in -5:5.5";
  const std::size_t colon_index = flag.text.find(':');
  NEARCUT_ASSIGN_OR_RETURN(const Json first,
                           parse_flag_number(flag, flag.text.substr(0, colon_index), kForm));
  NEARCUT_ASSIGN_OR_RETURN(const Json last,
                           parse_flag_number(flag, flag.text.substr(colon_index + 1), kForm));
  return std::array{first.get<double>(), last.get<double>()};
}

Result<std::array<std::string, 2>> parse_time_range(const std::string& text) {
  const std::size_t colon_index = find_date_separator(text);
  const std::array bounds{text.substr(0, colon_index), text.substr(colon_index + 1)};
  for (const std::string& bound : bounds) {
    if (const Result<DateText> date = parse_date_text(bound); !date && !bound.empty()) {
      return make_error(ErrorCode::invalid_argument, "--time: {}; a range is FIRST:LAST",
                        date.error().message);
    }
  }
  return bounds;
}

}  // namespace nearcut
