#include "cli/detached_query.h"

#include <csignal>
#include <nlohmann/json.hpp>

#include "cli/download_runner.h"
#include "cli/duration_option.h"
#include "cli/job_wait.h"
#include "cli/query_arguments.h"
#include "client/job/detached_job.h"
#include "client/retry.h"

namespace nearcut {
namespace {

Result<Json> build_job_request(const Arguments& arguments) {
  for (const char* name : {"--output", "--compress", "--missing-value", "--stats"}) {
    if (arguments.has_value(name) &&
        (name != std::string_view("--stats") || arguments.has_value("--detach"))) {
      return make_error(ErrorCode::invalid_argument,
                        "{} cannot be combined with {}; give it to `nearcut job fetch`", name,
                        arguments.has_value("--detach") ? "--detach" : "--save-as");
    }
  }
  NEARCUT_ASSIGN_OR_RETURN(const std::string query_text, build_query_text(arguments));
  Json request;
  NEARCUT_ASSIGN_OR_RETURN(request["query"], parse_json(query_text, "the query"));
  if (const auto count = arguments.find_integer("--connections")) {
    request["connections"] = *count;
  }
  if (const auto name = arguments.find_text("--save-as")) {
    request["save_as"] = *name;
    request["replace"] = arguments.has_value("--replace");
  }
  if (arguments.has_value("--expires")) {
    NEARCUT_ASSIGN_OR_RETURN(request["lifetime_seconds"],
                             parse_duration_seconds(arguments, "--expires"));
  }
  return request;
}

/// Cancels the job at SIGINT or SIGTERM. It continues if the process ends in any other way.
Status wait_for_dataset(const Arguments& arguments, const Connection& connection,
                        const std::string& job_id) {
  const std::string path = "/v1/jobs/" + job_id;
  const std::function<bool()> is_interrupted = catch_signals({SIGINT, SIGTERM});
  bool is_cancelled = false;
  NEARCUT_ASSIGN_OR_RETURN(const Json job, wait_with_progress(connection, job_id, [&]() -> Status {
                             if (is_interrupted() && !std::exchange(is_cancelled, true)) {
                               NEARCUT_RETURN_IF_ERROR(send_during_failover(
                                   connection, {.method = "DELETE", .url = path}));
                             }
                             return {};
                           }));
  const Json& result = job.at("result");
  if (!result.is_null()) {
    fmt::print("Saved version {} of dataset {}.\n", result.at("version").get<std::int64_t>(),
               result.at("dataset").get<std::string>());
  }
  const std::optional<std::string> statistics_path = arguments.find_text("--stats");
  if (!statistics_path) {
    return {};
  }
  NEARCUT_ASSIGN_OR_RETURN(
      const Json details,
      send_during_failover(connection, {.url = path}).and_then(parse_json_response));
  return write_statistics(*statistics_path, details.at("statistics"));
}

}  // namespace

std::vector<Parameter> make_detach_parameters() {
  return {{.name = "--detach",
           .help = "Run the query in the cluster without this client, and print the job's id",
           .type = ValueType::flag},
          {.name = "--save-as", .help = "Save the result as a dataset", .value_name = "NAME"},
          {.name = "--replace",
           .help = "Let --save-as replace a saved dataset of that name",
           .type = ValueType::flag},
          {.name = "--expires",
           .help = "Delete the dataset of --save-as after this time, such as 12h or 30d",
           .value_name = "DURATION"}};
}

Status run_detached_query(const Arguments& arguments) {
  NEARCUT_ASSIGN_OR_RETURN(Json request, build_job_request(arguments));
  NEARCUT_ASSIGN_OR_RETURN(const Connection connection, Connection::open_from_environment());
  NEARCUT_ASSIGN_OR_RETURN(const Json job, submit_detached_job(connection, std::move(request)));
  const std::string job_id = job.at("job_id");
  if (arguments.has_value("--detach")) {
    fmt::print("{}\n", job_id);
    return {};
  }
  return wait_for_dataset(arguments, connection, job_id);
}

}  // namespace nearcut
