#include "cli/saved_dataset_commands.h"

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "cli/job_wait.h"
#include "cli/output.h"
#include "client/catalog_write.h"
#include "client/job/detached_job.h"

namespace nearcut {
namespace {

std::string get_action_path(const Arguments& arguments, std::string_view action) {
  return fmt::format("/v1/datasets/{}/{}", encode_url_component(arguments.get_text("DATASET")),
                     action);
}

Status change_grants(std::string_view action, const Arguments& arguments) {
  NEARCUT_ASSIGN_OR_RETURN(const Connection connection, Connection::open_from_environment());
  NEARCUT_ASSIGN_OR_RETURN(
      const Json response,
      write_json(connection, Role::any, "POST", get_action_path(arguments, action),
                 {{"users", arguments.get_texts("USER")}}));
  const Json& users = response.at("allowed_users");
  fmt::print(stderr, "dataset '{}' is shared with: {}\n", arguments.get_text("DATASET"),
             users.empty() ? "all users" : join_names(users));
  return {};
}

Status refresh_dataset(const Arguments& arguments) {
  NEARCUT_ASSIGN_OR_RETURN(const Connection connection, Connection::open_from_environment());
  NEARCUT_ASSIGN_OR_RETURN(
      Json outcome,
      submit_detached_job(connection, Json::object(), get_action_path(arguments, "refresh")));
  const std::string name = outcome.at("name");
  if (outcome.at("is_changed")) {
    NEARCUT_ASSIGN_OR_RETURN(const Json job, wait_with_progress(connection, outcome.at("job_id")));
    // The version may have expired already.
    if (const Json& result = job.at("result"); !result.is_null()) {
      outcome["version"] = result.at("version");
    }
    fmt::print(stderr, "published version {} of dataset '{}': job {} computed {} of {} steps\n",
               format_json(outcome.at("version")), name, outcome.at("job_id").get<std::string>(),
               format_json(outcome.at("computed_step_count")),
               format_json(outcome.at("step_count")));
  } else {
    fmt::print(stderr, "version {} of dataset '{}' is up to date\n",
               format_json(outcome.at("version")), name);
  }
  if (arguments.has_value("--json")) {
    print_json(outcome);
  }
  return {};
}

}  // namespace

std::vector<Command> make_saved_dataset_commands(const Parameter& dataset) {
  const Parameter users{
      .name = "USER", .help = "The names of users", .is_required = true, .is_repeated = true};
  return {{.name = "grant",
           .summary = "Share a saved result with users who may read its inputs",
           .examples = {"nearcut dataset grant alice.climatology bob carol"},
           .parameters = {dataset, users},
           .run = std::bind_front(change_grants, "grant")},
          {.name = "revoke",
           .summary = "Stop sharing a saved result with users",
           .examples = {"nearcut dataset revoke alice.climatology bob"},
           .parameters = {dataset, users},
           .run = std::bind_front(change_grants, "revoke")},
          {.name = "refresh",
           .summary = "Bring a saved result up to date, computing only the changed steps",
           .examples = {"nearcut dataset refresh alice.monthly"},
           .parameters = {dataset, make_json_flag()},
           .run = refresh_dataset}};
}

}  // namespace nearcut
