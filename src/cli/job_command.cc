#include <nlohmann/json.hpp>

#include "base/log.h"
#include "base/text.h"
#include "cli/commands.h"
#include "cli/download_runner.h"
#include "cli/job_profile_table.h"
#include "cli/job_wait.h"
#include "cli/output.h"
#include "client/job/detached_job.h"
#include "client/query/destination.h"

namespace nearcut {
namespace {

std::string format_seconds(const Json& seconds) {
  return fmt::format("{:.2f} s", seconds.get<double>());
}

void print_jobs(const Json& list) {
  Table rows = {{"JOB", "USER", "STATE", "PROGRESS", "DATASET", "SELECTED", "ELAPSED", "GATEWAY"}};
  for (const Json& job : list.at("jobs")) {
    rows.push_back({job.at("job_id"), job.at("user"), job.at("state"), format_job_progress(job),
                    job.at("dataset"), format_byte_size(job.at("selected_bytes")),
                    format_seconds(job.at("elapsed_seconds")), job.at("gateway")});
  }
  print_table(rows);
  if (const Json& gateway_ids = list.at("unreachable_gateways"); !gateway_ids.empty()) {
    log_warning("the jobs of these unreachable gateways are missing: {}", join_names(gateway_ids));
  }
  if (!list.value("has_history", true)) {
    log_warning("finished detached jobs are missing, because the catalog is unavailable");
  }
}

void print_stage_statistics(const Json& stages) {
  Table rows = {{"FILTER", "ON STORAGE", "ON COMPUTE", "INPUT", "ESTIMATED", "BUSY",
                 "BLOCKED ON INPUT", "BLOCKED ON OUTPUT"}};
  for (const Json& stage : stages) {
    rows.push_back({stage.at("name"), format_json(stage.at("storage_work_count")),
                    format_json(stage.at("compute_work_count")),
                    format_byte_size(stage.at("input_bytes")),
                    format_byte_size(stage.at("estimated_input_bytes")),
                    format_seconds(stage.at("busy_seconds")),
                    format_seconds(stage.at("input_blocked_seconds")),
                    format_seconds(stage.at("output_blocked_seconds"))});
  }
  fmt::print("\n");
  print_table(rows);
}

void print_job(const Json& job) {
  Table rows;
  const auto add_row = [&](std::string label, std::string value) {
    rows.push_back({std::move(label), std::move(value)});
  };
  for (const char* key : {"job_id", "user", "state", "gateway", "submitted_at", "dataset"}) {
    add_row(key, job.at(key));
  }
  add_row("progress", format_job_progress(job));
  add_row("elapsed", format_seconds(job.at("elapsed_seconds")));
  const Json& statistics = job.at("statistics");
  for (const char* key :
       {"selected_bytes", "cached_bytes", "read_bytes", "network_bytes", "result_bytes"}) {
    if (statistics.contains(key)) {
      add_row(key, format_byte_size(statistics.at(key)));
    }
  }
  if (!job.at("query").is_null()) {
    add_row("query", format_json(job.at("query")));
  }
  for (const char* key : {"saved_as", "expires_at", "waiting_reason", "error"}) {
    if (!job.value(key, Json()).is_null()) {
      add_row(key, job.at(key));
    }
  }
  print_table(rows);
  if (statistics.contains("stages")) {
    print_stage_statistics(statistics.at("stages"));
  }
}

void print_cancellation(const Json& job) {
  const std::string state = job.at("state");
  fmt::print("Job {} {} {}.\n", job.at("job_id").get<std::string>(),
             state == "cancelled" ? "is" : "has already", state);
}

std::string get_job_path(const Arguments& arguments) {
  return "/v1/jobs/" + encode_url_component(trim_whitespace(arguments.get_text("JOB")));
}

Status list_jobs(const Arguments& arguments) {
  return request_and_print(
      arguments, {.url = "/v1/jobs?finished=" + arguments.get_text("--finished")}, print_jobs);
}

Status show_job(const Arguments& arguments) {
  return request_and_print(arguments, {.url = get_job_path(arguments)}, print_job);
}

Status show_profile(const Arguments& arguments) {
  return request_and_print(arguments, {.url = get_job_path(arguments) + "/profile"},
                           print_job_profile);
}

Status cancel_job(const Arguments& arguments) {
  return request_and_print(arguments, {.method = "DELETE", .url = get_job_path(arguments)},
                           print_cancellation);
}

Result<Json> wait_for_argument(const Arguments& arguments) {
  NEARCUT_ASSIGN_OR_RETURN(const Connection connection, Connection::open_from_environment());
  return wait_with_progress(connection, std::string(trim_whitespace(arguments.get_text("JOB"))));
}

Status wait_for_completion(const Arguments& arguments) {
  NEARCUT_ASSIGN_OR_RETURN(const Json job, wait_for_argument(arguments));
  if (arguments.has_value("--json")) {
    print_json(job);
  }
  return {};
}

Status fetch_result(const Arguments& arguments) {
  NEARCUT_RETURN_IF_ERROR(mark_output_outdated(arguments.get_text("--output")));
  NEARCUT_ASSIGN_OR_RETURN(const std::string query_text,
                           wait_for_argument(arguments).and_then(get_fetch_query));
  return download_to_output(arguments, query_text);
}

}  // namespace

Command make_job_command() {
  const Parameter job_id{.name = "JOB", .help = "The job's id", .is_required = true};
  const Parameter finished_count{.name = "--finished",
                                 .help = "The number of finished jobs to include",
                                 .type = ValueType::integer,
                                 .value_name = "N",
                                 .default_value = "20"};
  std::vector<Parameter> fetch_parameters = make_output_parameters(/*is_output_required=*/true);
  std::ranges::move(make_download_parameters(), std::back_inserter(fetch_parameters));
  fetch_parameters.push_back(job_id);
  return {.name = "job",
          .summary = "List, show, profile and cancel queries, and fetch detached ones",
          .subcommands = {{.name = "list",
                           .summary = "List your active and recent jobs; administrators see all",
                           .examples = {"nearcut job list --finished 50"},
                           .parameters = {finished_count, make_json_flag()},
                           .run = list_jobs},
                          {.name = "show",
                           .summary = "Show a job's query, progress and statistics",
                           .examples = {"nearcut job show 5f0c2a9e81d3b476"},
                           .parameters = {job_id, make_json_flag()},
                           .run = show_job},
                          {.name = "profile",
                           .summary = "Show where the time of a running or finished job went",
                           .examples = {"nearcut job profile 5f0c2a9e81d3b476"},
                           .parameters = {job_id, make_json_flag()},
                           .run = show_profile},
                          {.name = "wait",
                           .summary = "Wait until a detached job has completed",
                           .examples = {"nearcut job wait d-5f0c2a9e81d3b476a1c4"},
                           .parameters = {job_id, make_json_flag()},
                           .run = wait_for_completion},
                          {.name = "fetch",
                           .summary = "Wait for a detached job, and write its result",
                           .examples = {"nearcut job fetch d-5f0c2a9e81d3b476a1c4 -o result.nc"},
                           .parameters = std::move(fetch_parameters),
                           .run = fetch_result},
                          {.name = "cancel",
                           .summary = "Cancel a queued or running job",
                           .examples = {"nearcut job cancel 5f0c2a9e81d3b476"},
                           .parameters = {job_id, make_json_flag()},
                           .run = cancel_job}}};
}

}  // namespace nearcut
