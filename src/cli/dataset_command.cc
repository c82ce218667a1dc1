#include <nlohmann/json.hpp>

#include "base/text.h"
#include "catalog/records/dataset_versions.h"
#include "cli/commands.h"
#include "cli/dataset_list_command.h"
#include "cli/discard_confirmation.h"
#include "cli/output.h"
#include "cli/query_arguments.h"
#include "cli/replication_commands.h"
#include "cli/rewrite_command.h"
#include "cli/saved_dataset_commands.h"
#include "client/catalog_write.h"
#include "client/ingest/ingest_session.h"
#include "client/ingest/step_removal.h"
#include "grid/axis_kind.h"
#include "grid/tag_name.h"

namespace nearcut {
namespace {

std::string get_dataset_path(const Arguments& arguments) {
  return "/v1/datasets/" + encode_url_component(arguments.get_text("DATASET"));
}

/// Formats a string without quotes, and an array as a list.
std::string format_value(const Json& value) {
  if (value.is_null()) {
    return "unknown";
  }
  if (!value.is_array()) {
    return value.is_string() ? value.get<std::string>() : format_json(value);
  }
  std::vector<std::string> elements;
  for (const Json& element : value) {
    elements.push_back(format_value(element));
  }
  return join_names(elements);
}

std::string format_shape(const Json& shape) {
  std::vector<std::string> sizes;
  for (int kind = 0; kind <= static_cast<int>(AxisKind::bin); ++kind) {
    const std::string axis(get_axis_name(static_cast<AxisKind>(kind)));
    if (shape.contains(axis)) {
      sizes.push_back(fmt::format("{} {}", axis, format_value(shape[axis])));
    }
  }
  return join_names(sizes);
}

void print_dataset(const Json& dataset) {
  Table rows{{"PROPERTY", "VALUE"}};
  for (const char* key : {"name", "version", "uuid", "commit_time", "owner", "calendar"}) {
    rows.push_back({key, format_value(dataset.at(key))});
  }
  const Json swath = dataset.value("swath", Json::object());
  for (const auto& [key, value] : swath.items()) {
    rows.push_back({"swath " + key, format_value(value)});
  }
  if (const Json geometry = dataset.value("geometry", Json()); !geometry.is_null()) {
    const Json& mapping = geometry.at("grid_mapping");
    rows.push_back({"grid", mapping.empty() ? "curvilinear"
                                            : mapping.value("grid_mapping_name", "projected")});
  }
  const Json axes = swath.empty() ? dataset.at("axes") : Json::object();
  for (const auto& [name, axis] : axes.items()) {
    rows.push_back({"axis " + name,
                    fmt::format("{} cells from {} to {}", format_value(axis.at("size")),
                                format_value(axis.at("first")), format_value(axis.at("last")))});
  }
  for (const auto& [name, variable] : dataset.at("variables").items()) {
    std::vector<std::string> properties{format_value(variable.at("stored_dtype"))};
    for (const char* key : {"units", "long_name"}) {
      if (variable.at("attributes").contains(key)) {
        properties.push_back(format_value(variable.at("attributes").at(key)));
      }
    }
    rows.push_back({"variable " + name, join_names(properties)});
  }
  rows.push_back({"size", format_byte_size(dataset.at("uncompressed_bytes"))});
  for (const char* key : {"segment_shape", "chunk_shape", "quality_variable", "segment_count",
                          "replica_count", "allowed_users"}) {
    if (!dataset.at(key).empty()) {
      rows.push_back({key, format_value(dataset.at(key))});
    }
  }
  if (const Json provenance = dataset.value("provenance", Json()); !provenance.is_null()) {
    rows.push_back({"query", fmt::format("{:.2000}", format_json(provenance.at("query")))});
    for (const auto& [key, version] : provenance.at("versions").items()) {
      rows.push_back({"input " + key, "version " + format_value(version)});
    }
  }
  if (const Json time = dataset.value("expiry_time", Json()); !time.is_null()) {
    rows.push_back({"expiry_time", format_value(time)});
  }
  rows.push_back({"readable_versions", format_version_numbers(dataset.at("readable_versions"))});
  for (const auto& [tag, version] : dataset.at("tags").items()) {
    rows.push_back({"tag " + tag, format_value(version)});
  }
  print_table(rows);
}

void print_segment(const Json& segment) {
  Table rows{{"PROPERTY", "VALUE"}};
  for (const auto& [key, value] : segment.items()) {
    rows.push_back({key, format_value(value)});
  }
  print_table(rows);
}

Status print_resource(const Arguments& arguments, std::string path,
                      void (*print_text)(const Json&)) {
  if (arguments.has_value("--version")) {
    path += "?version=" + encode_url_component(arguments.get_text("--version"));
  }
  return request_and_print(arguments, {.url = std::move(path)}, print_text);
}

void print_profile(const Json& response) {
  fmt::print("{}", response.at("profile").get<std::string>());
}

Status show_dataset(const Arguments& arguments) {
  if (arguments.has_value("--profile")) {
    return print_resource(arguments, get_dataset_path(arguments) + "/profile", print_profile);
  }
  return print_resource(arguments, get_dataset_path(arguments), print_dataset);
}

Status locate_segment(const Arguments& arguments) {
  const std::string path = fmt::format("{}/segments/{}", get_dataset_path(arguments),
                                       *arguments.find_integer("SEGMENT_ID"));
  return print_resource(arguments, path, print_segment);
}

void print_versions(const Json& listing) {
  Table rows{{"VERSION", "COMMITTED", "SHAPE", "SIZE", "OWNER", "EXPIRES", "TAGS", "EXTENDS"}};
  for (const Json& version : listing.at("versions")) {
    const std::int64_t first = version.at("first_prefix_version");
    const std::int64_t last = version.at("version").get<std::int64_t>() - 1;
    rows.push_back({format_value(version.at("version")), format_value(version.at("commit_time")),
                    format_shape(version.at("shape")),
                    format_byte_size(version.at("uncompressed_bytes")),
                    format_value(version.at("owner")), version.value("expiry_time", ""),
                    version.at("tags").empty() ? "" : format_value(version.at("tags")),
                    first <= last ? fmt::format("{} to {}", first, last) : ""});
  }
  print_table(rows);
}

Status list_versions(const Arguments& arguments) {
  return print_resource(arguments, get_dataset_path(arguments) + "/versions", print_versions);
}

Status delete_dataset(const Arguments& arguments) {
  const bool is_purge = arguments.has_value("--purge");
  NEARCUT_ASSIGN_OR_RETURN(const Connection connection, Connection::open_from_environment());
  NEARCUT_ASSIGN_OR_RETURN(const CatalogWrite write, CatalogWrite::begin(connection, Role::any));
  NEARCUT_RETURN_IF_ERROR(confirm_discard(
      connection, arguments,
      is_purge ? DiscardScope::all_versions_permanently : DiscardScope::latest_version));
  const std::string path = get_dataset_path(arguments) + (is_purge ? "?purge=true" : "");
  NEARCUT_ASSIGN_OR_RETURN(const Json response, write.send_json("DELETE", path, nullptr));
  if (arguments.has_value("--json")) {
    print_json(response);
  }
  return {};
}

/// Returns the number of the version that --version states as a number or a tag.
Result<std::int64_t> resolve_version(const Connection& connection, const Arguments& arguments) {
  const std::string text = arguments.get_text("--version");
  if (!is_tag_name(text)) {
    NEARCUT_ASSIGN_OR_RETURN(const Json number, parse_json(text, "--version"));
    if (!number.is_number_integer()) {
      return make_error(ErrorCode::invalid_argument,
                        "--version is '{}', expected an integer or a tag", text);
    }
    return number.get<std::int64_t>();
  }
  NEARCUT_ASSIGN_OR_RETURN(const Json listing,
                           fetch_version_listing(connection, arguments.get_text("DATASET")));
  for (const Json& version : listing.at("versions")) {
    if (find_name(version.at("tags"), text)) {
      return version.at("version").get<std::int64_t>();
    }
  }
  return make_error(ErrorCode::not_found,
                    "no version has the tag '{}'; see `nearcut dataset versions {}`", text,
                    arguments.get_text("DATASET"));
}

Status restore_version(const Arguments& arguments) {
  NEARCUT_ASSIGN_OR_RETURN(const Connection connection, Connection::open_from_environment());
  NEARCUT_ASSIGN_OR_RETURN(const CatalogWrite write, CatalogWrite::begin(connection, Role::any));
  NEARCUT_ASSIGN_OR_RETURN(const std::int64_t version, resolve_version(connection, arguments));
  NEARCUT_RETURN_IF_ERROR(
      confirm_discard(connection, arguments, DiscardScope::latest_version, version));
  NEARCUT_ASSIGN_OR_RETURN(
      const Json response,
      write.send_json("POST", get_dataset_path(arguments) + "/restore", {{"version", version}}));
  if (arguments.has_value("--json")) {
    print_json(response);
  }
  fmt::print(stderr, "the latest version of dataset '{}' is {}, with the contents of version {}\n",
             arguments.get_text("DATASET"), format_value(response.at("version")), version);
  return {};
}

std::string get_tag_path(const Arguments& arguments) {
  return get_dataset_path(arguments) + "/tags/" + encode_url_component(arguments.get_text("NAME"));
}

Status tag_version(const Arguments& arguments) {
  NEARCUT_ASSIGN_OR_RETURN(const Connection connection, Connection::open_from_environment());
  Json body = Json::object();
  if (arguments.has_value("--version")) {
    NEARCUT_ASSIGN_OR_RETURN(body["version"], resolve_version(connection, arguments));
  }
  NEARCUT_ASSIGN_OR_RETURN(const Json response,
                           write_json(connection, Role::any, "PUT", get_tag_path(arguments), body));
  if (arguments.has_value("--json")) {
    print_json(response);
  }
  fmt::print(stderr, "version {} of dataset '{}' has the tag '{}', and does not expire\n",
             format_value(response.at("version")), arguments.get_text("DATASET"),
             arguments.get_text("NAME"));
  return {};
}

Status remove_tag(const Arguments& arguments) {
  NEARCUT_ASSIGN_OR_RETURN(const Connection connection, Connection::open_from_environment());
  NEARCUT_RETURN_IF_ERROR(
      write_json(connection, Role::any, "DELETE", get_tag_path(arguments), nullptr));
  return {};
}

Status remove_steps(const Arguments& arguments) {
  const std::string name = arguments.get_text("DATASET");
  NEARCUT_ASSIGN_OR_RETURN(const auto time, parse_time_range(arguments.get_text("--time")));
  NEARCUT_ASSIGN_OR_RETURN(const Connection connection, Connection::open_from_environment());
  const auto confirm_removal = [&](std::int64_t step_count) {
    return confirm_step_discard(connection, arguments, "removes", step_count);
  };
  NEARCUT_ASSIGN_OR_RETURN(const StepRemoval removal,
                           remove_time_steps(connection, name, time, confirm_removal));
  if (removal.removed_step_count == 0) {
    fmt::print(stderr,
               "version {} of dataset '{}' has no time step in that range; nothing was removed\n",
               removal.version, name);
  } else {
    fmt::print(stderr, "committed version {} of dataset '{}': removed {} time steps\n",
               removal.version, name, removal.removed_step_count);
  }
  return {};
}

Status transfer_dataset(const Arguments& arguments) {
  NEARCUT_ASSIGN_OR_RETURN(const Connection connection, Connection::open_from_environment());
  NEARCUT_RETURN_IF_ERROR(write_json(connection, Role::admin, "PUT",
                                     get_dataset_path(arguments) + "/owner",
                                     {{"owner", arguments.get_text("USER")}}));
  return {};
}

Status abort_ingests(const Arguments& arguments) {
  NEARCUT_ASSIGN_OR_RETURN(const Connection connection, Connection::open_from_environment());
  NEARCUT_RETURN_IF_ERROR(write_json(connection, Role::ingest, "DELETE",
                                     get_dataset_path(arguments) + "/ingests", nullptr));
  return {};
}

Status restrict_dataset(const Arguments& arguments) {
  NEARCUT_ASSIGN_OR_RETURN(const Connection connection, Connection::open_from_environment());
  NEARCUT_ASSIGN_OR_RETURN(
      const Json response,
      write_json(connection, Role::admin, "PUT", get_dataset_path(arguments) + "/access",
                 {{"allowed_users", arguments.get_texts("USER")}}));
  if (!response.value("exists", false)) {
    fmt::print(stderr, "dataset '{}' does not exist; the setting applies once it is created\n",
               arguments.get_text("DATASET"));
  }
  return {};
}

}  // namespace

Command make_dataset_command() {
  const Parameter dataset{.name = "DATASET", .help = "The dataset's name", .is_required = true};
  const Parameter version{
      .name = "--version", .help = "A version other than the latest", .value_name = "N|TAG"};
  const Parameter restored_version{.name = "--version",
                                   .help = "A version that `nearcut dataset versions` lists",
                                   .value_name = "N|TAG",
                                   .is_required = true};
  const Parameter profile{.name = "--profile",
                          .help = "Print the source profile as TOML instead",
                          .type = ValueType::flag};
  const Parameter tag{.name = "NAME", .help = "The tag", .is_required = true};
  const Parameter time{.name = "--time",
                       .help = "A period such as 2020-03, or the first and last periods",
                       .value_name = "FIRST:LAST",
                       .is_required = true};
  const Parameter owner{.name = "USER", .help = "The new owner", .is_required = true};
  const Parameter segment_id{.name = "SEGMENT_ID",
                             .help = "A segment id, as in error messages",
                             .type = ValueType::integer,
                             .is_required = true};
  const Parameter purge{.name = "--purge",
                        .help = "Free the space now; running queries on the dataset fail",
                        .type = ValueType::flag};
  const Parameter users{
      .name = "USER", .help = "The users with access", .is_required = true, .is_repeated = true};
  Command command{
      .name = "dataset",
      .summary = "List, inspect, tag, correct, refresh, share, delete and restore datasets",
      .subcommands = {
          make_dataset_list_command(),
          {.name = "show",
           .summary = "Show a dataset's axes, variables and layout",
           .examples = {"nearcut dataset show sst --json", "nearcut dataset show sst --profile"},
           .parameters = {dataset, version, profile, make_json_flag()},
           .run = show_dataset},
          {.name = "locate",
           .summary = "Show a segment's cells, nodes and files",
           .examples = {"nearcut dataset locate sst 42"},
           .parameters = {dataset, segment_id, version, make_json_flag()},
           .run = locate_segment},
          {.name = "delete",
           .summary = "Delete a dataset and abort its unfinished ingests",
           .examples = {"nearcut dataset delete sst", "nearcut dataset delete sst --purge"},
           .parameters = {dataset, purge, make_yes_flag(), make_json_flag()},
           .run = delete_dataset},
          {.name = "versions",
           .summary = "List the versions that can be restored, also of a deleted dataset",
           .examples = {"nearcut dataset versions sst"},
           .parameters = {dataset, make_json_flag()},
           .run = list_versions},
          {.name = "restore",
           .summary = "Publish an earlier or deleted version again as the latest",
           .examples = {"nearcut dataset restore sst --version 3"},
           .parameters = {dataset, restored_version, make_yes_flag(), make_json_flag()},
           .run = restore_version},
          {.name = "tag",
           .summary = "Name a version, which then never expires",
           .examples = {"nearcut dataset tag sst paper-2027",
                        "nearcut dataset tag sst submitted --version 3"},
           .parameters = {dataset, tag, version, make_json_flag()},
           .run = tag_version},
          {.name = "untag",
           .summary = "Remove a tag, so that its version can expire",
           .examples = {"nearcut dataset untag sst submitted"},
           .parameters = {dataset, tag},
           .run = remove_tag},
          {.name = "remove-steps",
           .summary = "Publish a version without some time steps",
           .examples = {"nearcut dataset remove-steps sst --time 2042-01-01:2042-01-02"},
           .parameters = {dataset, time, make_yes_flag()},
           .run = remove_steps},
          {.name = "transfer",
           .summary = "Name the user who may delete, replace and restore a dataset",
           .examples = {"nearcut dataset transfer sst alice"},
           .parameters = {dataset, owner},
           .run = transfer_dataset},
          {.name = "abort",
           .summary = "Abort a dataset's unfinished ingests and free their space",
           .examples = {"nearcut dataset abort sst"},
           .parameters = {dataset},
           .run = abort_ingests},
          make_rewrite_command(dataset),
          make_set_replicas_command(dataset),
          {.name = "restrict",
           .summary = "Allow only the named users and administrators to use a dataset",
           .examples = {"nearcut dataset restrict sst alice bob"},
           .parameters = {dataset, users},
           .run = restrict_dataset},
          {.name = "unrestrict",
           .summary = "Allow all users to use a dataset",
           .examples = {"nearcut dataset unrestrict sst"},
           .parameters = {dataset},
           .run = restrict_dataset},
      }};
  std::ranges::move(make_saved_dataset_commands(dataset), std::back_inserter(command.subcommands));
  return command;
}

}  // namespace nearcut
