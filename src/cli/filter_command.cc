#include <nlohmann/json.hpp>

#include "base/text.h"
#include "cli/commands.h"
#include "cli/filter_library.h"
#include "cli/local/local_query.h"
#include "cli/output.h"
#include "cli/query_arguments.h"
#include "cli/segment_shape_option.h"
#include "cli/source_options.h"
#include "client/catalog_write.h"
#include "filters/sandbox/registered_filter.h"
#include "plan/inputs/series_input.h"
#include "plan/query.h"

namespace nearcut {
namespace {

constexpr const char* kLocalDatasetName = "local";

std::string get_filter_kind(const Json& manifest) {
  if (manifest.contains("along")) {
    return "along " + manifest.at("along").get<std::string>();
  }
  return manifest.at("state_count") == 0 ? "streaming" : "reducing";
}

void print_registration(const Json& record) {
  fmt::print("Filter {} is registered as version {}.\n", record.at("name").get<std::string>(),
             format_json(record.at("version")));
}

void print_filters(const Json& response) {
  Table rows = {{"NAME", "VERSION", "KIND", "USER", "DESCRIPTION"}};
  for (const Json& record : response.at("filters")) {
    const Json& manifest = record.at("manifest");
    rows.push_back({record.at("name"), format_json(record.at("version")), get_filter_kind(manifest),
                    record.at("user"), manifest.at("description")});
  }
  print_table(rows);
}

void print_filter(const Json& response) {
  Table rows;
  const auto add_row = [&](std::string label, std::string value) {
    rows.push_back({std::move(label), std::move(value)});
  };
  const auto get_text = [](const Json& object, const char* key) {
    return object.at(key).get<std::string>();
  };
  const Json& manifest = response.at("versions").back().at("manifest");
  add_row("name", manifest.at("name"));
  add_row("description", manifest.at("description"));
  add_row("kind", get_filter_kind(manifest));
  for (const char* key : {"input_count", "halo", "memory_bytes"}) {
    add_row(key, format_json(manifest.at(key)));
  }
  for (const Json& parameter : manifest.at("parameters")) {
    const Json value = parameter.value("default", Json());
    add_row("parameter",
            fmt::format("{} ({})", get_text(parameter, "name"),
                        value.is_null() ? "required" : "default " + format_json(value)));
  }
  for (const Json& output : manifest.at("outputs")) {
    add_row("output",
            fmt::format("{}{}: {} [{}]", manifest.contains("omits_input_prefix") ? "" : "<input>_",
                        get_text(output, "suffix"), get_text(output, "title"),
                        get_text(output, "units")));
  }
  for (const Json& record : response.at("versions")) {
    add_row("version " + format_json(record.at("version")),
            fmt::format("{} by {}", get_text(record.at("manifest"), "code_sha256"),
                        get_text(record, "user")));
  }
  print_table(rows);
}

Status register_filter(const Arguments& arguments) {
  const std::filesystem::path path = arguments.get_text("LIBRARY");
  NEARCUT_ASSIGN_OR_RETURN(const std::string code, read_filter_library(path));
  const HttpRequest request{
      .method = "POST",
      .url = "/v1/filters?file=" + encode_url_component(path.filename().string()),
      .content_type = kBinaryContentType,
      .body = as_byte_span(code)};
  NEARCUT_ASSIGN_OR_RETURN(const Connection connection, Connection::open_from_environment());
  NEARCUT_ASSIGN_OR_RETURN(const CatalogWrite write,
                           CatalogWrite::begin(connection, Role::register_filters));
  NEARCUT_ASSIGN_OR_RETURN(const Json record,
                           write.send_request(request).and_then(parse_json_response));
  (arguments.has_value("--json") ? print_json : print_registration)(record);
  return {};
}

Status list_filters(const Arguments& arguments) {
  return request_and_print(arguments, {.url = "/v1/filters"}, print_filters);
}

Status show_filter(const Arguments& arguments) {
  const std::string name = encode_url_component(trim_whitespace(arguments.get_text("FILTER")));
  return request_and_print(arguments, {.url = "/v1/filters/" + name}, print_filter);
}

/// Returns the query that `arguments` state, with the filter appended unless the query names it.
Result<std::string> build_trial_query(const Arguments& arguments, const std::string& filter_name) {
  std::vector<Arguments::Value> values = arguments.get_values();
  // Here the option names source files, and no input of the query.
  std::erase_if(values, [](const Arguments::Value& value) { return value.name == "--input"; });
  if (!arguments.has_value("QUERY")) {
    values.push_back({"--dataset", kLocalDatasetName});
  }
  NEARCUT_ASSIGN_OR_RETURN(const std::string text, build_query_text(Arguments(std::move(values))));
  NEARCUT_ASSIGN_OR_RETURN(Json document, parse_json(text, "query"));
  NEARCUT_ASSIGN_OR_RETURN(const Query query, parse_query(document));
  for (const auto& [name, definition] : query.inputs) {
    if (!is_series_definition(*definition)) {
      return make_error(ErrorCode::invalid_argument,
                        "input '{}' is a query, which needs a cluster; a trial takes only series",
                        name);
    }
  }
  if (std::ranges::none_of(query.filters, [&](const Json* filter) {
        const auto name = JsonObjectReader(*filter, "filter").get_required<std::string>("name");
        return to_lower_case(trim_whitespace(name)) == filter_name;
      })) {
    document["filters"].push_back(Json::object({{"name", filter_name}}));
  }
  return format_json(document);
}

Status try_filter(const Arguments& arguments) {
  const std::string path = arguments.get_text("LIBRARY");
  NEARCUT_ASSIGN_OR_RETURN(const std::string code, read_filter_library(path));
  NEARCUT_ASSIGN_OR_RETURN(const FilterManifest manifest,
                           inspect_filter_code(path, code).and_then(parse_filter_manifest));
  NEARCUT_ASSIGN_OR_RETURN(const std::string query_text,
                           build_trial_query(arguments, manifest.name));
  NEARCUT_ASSIGN_OR_RETURN(const auto segment_shape, parse_segment_shape(arguments));
  NEARCUT_ASSIGN_OR_RETURN(const SeriesOptions source_options, parse_source_options(arguments));
  NEARCUT_ASSIGN_OR_RETURN(const LocalDataset local,
                           read_local_dataset(kLocalDatasetName, arguments.get_texts("--input"),
                                              source_options, segment_shape));

  MemoryBudget budget("filter", kGibibyte);
  const FilterDefinition definition = define_registered_filter(
      manifest, /*version=*/1, [&] { return Result<std::string>(code); },
      std::make_shared<sandbox::ProcessPool>(budget));
  const auto resolve_dataset = [&](const std::string&, std::optional<std::int64_t>) {
    return local.dataset;
  };
  const auto resolve_filter = [&](const std::string& name,
                                  std::optional<std::int64_t>) -> Result<FilterDefinition> {
    if (name != manifest.name) {
      return make_error(ErrorCode::not_found, "'{}' defines '{}'", path, manifest.name);
    }
    return definition;
  };
  NEARCUT_ASSIGN_OR_RETURN(const auto plan,
                           plan_query(query_text, {resolve_dataset, resolve_filter}));
  NEARCUT_RETURN_IF_ERROR(run_local_query(*plan, local, arguments.get_text("--output")));
  fmt::print("Wrote {}.\n", arguments.get_text("--output"));
  return {};
}

Command make_try_command(const Parameter& library) {
  Command command{
      .name = "try",
      .summary = "Run a query with a filter on local files, without a cluster",
      .examples = {"nearcut filter try fronts.so --input sst.nc --variables sst -o fronts.nc"},
      .parameters = {library,
                     {.name = "-i,--input",
                      .help = "A NetCDF file, a Zarr store or a directory of them",
                      .value_name = "PATH",
                      .is_required = true,
                      .is_repeated = true},
                     {.name = "-o,--output",
                      .help = "A path that ends in .nc, .zarr, .csv, .png or .tif",
                      .value_name = "OUTPUT",
                      .is_required = true},
                     make_segment_shape_option()},
      .run = try_filter};
  std::ranges::copy_if(make_query_parameters(), std::back_inserter(command.parameters),
                       [](const Parameter& parameter) {
                         return !parameter.name.starts_with("--dataset") &&
                                parameter.name != "--input";
                       });
  return add_source_options(std::move(command));
}

}  // namespace

Command make_filter_command() {
  const Parameter library{
      .name = "LIBRARY",
      .help = "The filter's shared library, or a .py file with one @nearcut.define_filter",
      .is_required = true};
  const Parameter name{.name = "FILTER", .help = "The filter's name", .is_required = true};
  return {.name = "filter",
          .summary = "Try, register, list and show your own filters",
          .subcommands = {make_try_command(library),
                          {.name = "register",
                           .summary = "Make a filter usable by name in queries",
                           .examples = {"nearcut filter register fronts.so"},
                           .parameters = {library, make_json_flag()},
                           .run = register_filter},
                          {.name = "list",
                           .summary = "List the latest version of each registered filter",
                           .examples = {"nearcut filter list"},
                           .parameters = {make_json_flag()},
                           .run = list_filters},
                          {.name = "show",
                           .summary = "Show a registered filter's parameters, outputs and versions",
                           .examples = {"nearcut filter show fronts"},
                           .parameters = {name, make_json_flag()},
                           .run = show_filter}}};
}

}  // namespace nearcut
