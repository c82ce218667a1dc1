#include <nlohmann/json.hpp>

#include "base/text.h"
#include "cli/commands.h"
#include "cli/discard_confirmation.h"
#include "cli/output.h"
#include "client/catalog_write.h"

namespace nearcut {
namespace {

std::string get_dataset_path(const Arguments& arguments) {
  return "/v1/datasets/" + encode_url_component(arguments.get_text("DATASET"));
}

/// Formats a string without quotes, and an array as a list.
std::string format_value(const Json& value) {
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
  for (const char* axis : {"time", "level", "lat", "lon"}) {
    if (shape.contains(axis)) {
      sizes.push_back(fmt::format("{} {}", axis, format_value(shape[axis])));
    }
  }
  return join_names(sizes);
}

void print_datasets(const Json& datasets) {
  Table rows{{"NAME", "VERSION", "SHAPE", "SIZE", "VARIABLES"}};
  for (const Json& dataset : datasets) {
    rows.push_back({format_value(dataset.at("name")), format_value(dataset.at("version")),
                    format_shape(dataset.at("shape")),
                    format_byte_size(dataset.at("uncompressed_bytes")),
                    format_value(dataset.at("variable_names"))});
  }
  print_table(rows);
}

void print_dataset(const Json& dataset) {
  Table rows{{"PROPERTY", "VALUE"}};
  for (const char* key : {"name", "version", "uuid", "commit_time", "owner", "calendar"}) {
    rows.push_back({key, format_value(dataset.at(key))});
  }
  for (const auto& [name, axis] : dataset.at("axes").items()) {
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
  for (const char* key :
       {"segment_shape", "chunk_shape", "segment_count", "readable_versions", "allowed_users"}) {
    if (!dataset.at(key).empty()) {
      rows.push_back({key, format_value(dataset.at(key))});
    }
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
  if (const auto version = arguments.find_integer("--version")) {
    path += fmt::format("?version={}", *version);
  }
  return request_and_print(arguments, {.url = std::move(path)}, print_text);
}

Status list_datasets(const Arguments& arguments) {
  return print_resource(arguments, "/v1/datasets", print_datasets);
}

Status show_dataset(const Arguments& arguments) {
  return print_resource(arguments, get_dataset_path(arguments), print_dataset);
}

Status locate_segment(const Arguments& arguments) {
  const std::string path = fmt::format("{}/segments/{}", get_dataset_path(arguments),
                                       *arguments.find_integer("SEGMENT_ID"));
  return print_resource(arguments, path, print_segment);
}

void print_versions(const Json& listing) {
  Table rows{{"VERSION", "COMMITTED", "SHAPE", "SIZE", "OWNER", "EXPIRES"}};
  for (const Json& version : listing.at("versions")) {
    rows.push_back({format_value(version.at("version")), format_value(version.at("commit_time")),
                    format_shape(version.at("shape")),
                    format_byte_size(version.at("uncompressed_bytes")),
                    format_value(version.at("owner")), version.value("expiry_time", "")});
  }
  print_table(rows);
}

Status list_versions(const Arguments& arguments) {
  return print_resource(arguments, get_dataset_path(arguments) + "/versions", print_versions);
}

Status delete_dataset(const Arguments& arguments) {
  const bool is_purge = arguments.has_value("--purge");
  NEARCUT_ASSIGN_OR_RETURN(const Connection connection, Connection::open_from_environment());
  NEARCUT_ASSIGN_OR_RETURN(const CatalogWrite write, CatalogWrite::begin(connection, Role::ingest));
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

Status restore_version(const Arguments& arguments) {
  NEARCUT_ASSIGN_OR_RETURN(const Connection connection, Connection::open_from_environment());
  NEARCUT_ASSIGN_OR_RETURN(const CatalogWrite write, CatalogWrite::begin(connection, Role::ingest));
  const std::int64_t version = *arguments.find_integer("--version");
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
  const Parameter version{.name = "--version",
                          .help = "A version other than the latest",
                          .type = ValueType::integer,
                          .value_name = "N"};
  const Parameter restored_version{.name = "--version",
                                   .help = "A version that `nearcut dataset versions` lists",
                                   .type = ValueType::integer,
                                   .value_name = "N",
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
  return {.name = "dataset",
          .summary = "List, inspect, restrict, delete and restore datasets",
          .subcommands = {
              {.name = "list",
               .summary = "List the datasets that you may read",
               .examples = {"nearcut dataset list"},
               .parameters = {make_json_flag()},
               .run = list_datasets},
              {.name = "show",
               .summary = "Show a dataset's axes, variables and layout",
               .examples = {"nearcut dataset show sst --json"},
               .parameters = {dataset, version, make_json_flag()},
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
}

}  // namespace nearcut
