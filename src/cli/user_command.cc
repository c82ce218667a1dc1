#include <unistd.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "base/argument_text.h"
#include "base/file.h"
#include "base/text.h"
#include "catalog/records/users.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "client/catalog_write.h"

namespace nearcut {
namespace {

struct LimitOption {
  const char* name;
  const char* key;
  const char* help;
  bool is_byte_size = false;
};

constexpr auto kLimitOptions = std::to_array<LimitOption>({
    {"--max-running-queries", "max_running_queries", "Large queries that run at once"},
    {"--max-queued-queries", "max_queued_queries", "Large queries that wait"},
    {"--max-requests-per-second", "max_requests_per_second", "HTTP requests to each gateway"},
    {"--max-stored-bytes", "max_stored_bytes", "The quota of datasets and kept results", true},
});

Result<Json> send_user_request(const Connection& connection, std::string_view method,
                               const Arguments& arguments, const Json& body) {
  NEARCUT_ASSIGN_OR_RETURN(const std::string name, normalize_user_name(arguments.get_text("NAME")));
  return write_json(connection, Role::admin, method, "/v1/users/" + name, body);
}

Status change_user(std::string_view method, const Json& body, const Arguments& arguments) {
  NEARCUT_ASSIGN_OR_RETURN(const Connection connection, Connection::open_from_environment());
  NEARCUT_RETURN_IF_ERROR(send_user_request(connection, method, arguments, body));
  return {};
}

Status delete_user(const Arguments& arguments) {
  NEARCUT_RETURN_IF_ERROR(change_user("DELETE", Json(), arguments));
  fmt::print(stderr,
             "removed the rights of the name '{}': no user or restriction has it now, and root "
             "owns any datasets and filters that it owned\n",
             arguments.get_text("NAME"));
  return {};
}

Result<Json> collect_settings(const Arguments& arguments) {
  Json settings = Json::object();
  if (const auto roles = arguments.find_text("--roles")) {
    settings["roles"] = split_list(*roles);
  }
  for (const LimitOption& option : kLimitOptions) {
    if (const auto limit = arguments.find_integer(option.name)) {
      settings[option.key] = *limit;
    } else if (const auto text = arguments.find_text(option.name)) {
      settings[option.key] = to_lower_case(*text);
      if (option.is_byte_size && settings[option.key] != "default") {
        NEARCUT_ASSIGN_OR_RETURN(settings[option.key], parse_byte_size(*text));
      }
    }
  }
  return settings;
}

Status update_user(const Arguments& arguments) {
  NEARCUT_ASSIGN_OR_RETURN(const Json settings, collect_settings(arguments));
  return change_user("PATCH", settings, arguments);
}

/// Also writes the authority's certificate beside `path`, since the user cannot read the
/// operator's copy.
Status write_user_config(const ClientConfig& config, const std::filesystem::path& path) {
  Json document = convert_to_json(config);
  if (!config.ca_file.empty()) {
    const std::string ca_name = path.stem().string() + "-ca.pem";
    NEARCUT_ASSIGN_OR_RETURN(const std::string certificate, read_file(config.ca_file));
    NEARCUT_RETURN_IF_ERROR(write_file_atomically(path.parent_path() / ca_name, certificate));
    document["ca_file"] = ca_name;
  }
  return write_file_atomically(path, format_json(document, /*indent=*/2) + "\n", kOwnerOnlyMode);
}

/// Only the hash of the new token reaches the cluster.
Status issue_token(std::string_view method, const Arguments& arguments) {
  NEARCUT_ASSIGN_OR_RETURN(const Connection connection, Connection::open_from_environment());
  NEARCUT_ASSIGN_OR_RETURN(const std::string name, normalize_user_name(arguments.get_text("NAME")));
  const auto output_path = arguments.find_text("--output");
  if (output_path &&
      ::access(std::filesystem::absolute(*output_path).parent_path().c_str(), W_OK) != 0) {
    return make_errno_error("write", *output_path);
  }
  if (std::error_code error; output_path && std::filesystem::is_directory(*output_path, error)) {
    return make_error(ErrorCode::invalid_argument, "--output '{}' is a directory; name a file",
                      *output_path);
  }
  ClientConfig config = connection.get_config();
  config.token = generate_token(name);
  NEARCUT_ASSIGN_OR_RETURN(Json settings, collect_settings(arguments));
  settings["token_sha256"] = hash_token(config.token);
  NEARCUT_RETURN_IF_ERROR(send_user_request(connection, method, arguments, settings));
  if (output_path) {
    Status status = write_user_config(config, *output_path);
    if (!status) {
      status.error().message += fmt::format(
          "; the new token is lost, and no earlier one is valid; run `nearcut user rotate {}`",
          name);
    }
    return status;
  }
  print_json(convert_to_json(config));
  return {};
}

void print_users(const Json& response) {
  Table rows = {
      {"NAME", "ROLES", "TOKEN", "MAX RUNNING", "MAX QUEUED", "MAX REQUESTS/S", "MAX STORED"}};
  for (const Json& user : response.at("users")) {
    rows.push_back({user.at("name"), join_names(user.at("roles")),
                    user.at("is_revoked") ? "revoked" : "valid"});
    for (const LimitOption& option : kLimitOptions) {
      if (!user.contains(option.key)) {
        rows.back().emplace_back("default");
      } else {
        const Json& limit = user[option.key];
        rows.back().push_back(option.is_byte_size ? format_byte_size(limit) : format_json(limit));
      }
    }
  }
  print_table(rows);
}

Status list_users(const Arguments& arguments) {
  return request_and_print(arguments, {.url = "/v1/users"}, print_users);
}

}  // namespace

Command make_user_command() {
  const Parameter name{.name = "NAME", .help = "The user's name", .is_required = true};
  const Parameter output{
      .name = "-o,--output",
      .help =
          "Write the user's NEARCUT_CONFIG file here, not to standard output, and with TLS "
          "the cluster's CA certificate beside it",
      .value_name = "FILE"};
  std::vector<Parameter> settings = {
      name,
      {.name = "--roles",
       .help = "Any of read, ingest, register and admin; a new user has read",
       .value_name = "A,B"}};
  for (const LimitOption& option : kLimitOptions) {
    settings.push_back({.name = option.name,
                        .help = option.help,
                        .value_name = option.is_byte_size ? "SIZE|default" : "N|default"});
  }
  std::vector<Parameter> new_user_settings = settings;
  new_user_settings.push_back(output);
  return {.name = "user",
          .summary = "Manage users, their tokens, roles and limits",
          .subcommands = {
              {.name = "add",
               .summary = "Create a user and a client configuration with the user's token",
               .examples = {"nearcut user add alice --roles read,ingest -o alice.json"},
               .parameters = new_user_settings,
               .run = std::bind_front(issue_token, "PUT")},
              {.name = "list",
               .summary = "List the users",
               .examples = {"nearcut user list --json"},
               .parameters = {make_json_flag()},
               .run = list_users},
              {.name = "update",
               .summary = "Change a user's roles or limits",
               .examples = {"nearcut user update alice --max-running-queries 8",
                            "nearcut user update alice --max-stored-bytes 2TiB"},
               .parameters = settings,
               .run = update_user},
              {.name = "rotate",
               .summary = "Replace a user's token with a new one",
               .examples = {"nearcut user rotate alice -o alice.json"},
               .parameters = {name, output},
               .run = std::bind_front(issue_token, "PATCH")},
              {.name = "revoke",
               .summary = "Invalidate a user's token, keeping the roles and limits",
               .examples = {"nearcut user revoke alice"},
               .parameters = {name},
               .run = std::bind_front(change_user, "PATCH", Json::object({{"token_sha256", ""}}))},
              {.name = "delete",
               .summary = "Delete a user",
               .examples = {"nearcut user delete alice"},
               .parameters = {name},
               .run = delete_user},
          }};
}

}  // namespace nearcut
