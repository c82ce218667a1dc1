#include "cli/rewrite_command.h"

#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "cli/progress_line.h"
#include "client/connection.h"
#include "client/retry.h"

namespace nearcut {
namespace {

constexpr std::chrono::milliseconds kPollInterval{500};

std::string format_progress(const Json& rewrite) {
  return fmt::format("{} shards rewritten, {} nodes unfinished",
                     format_json(rewrite.at("rewritten_shard_count")),
                     format_json(rewrite.at("unfinished_node_count")));
}

/// Prints those that are not in `printed_ids`, the nodes with an earlier error.
void print_node_errors(const Json& rewrite, std::set<std::string>& printed_ids) {
  for (const Json& error : rewrite.at("errors")) {
    if (const std::string id = error.at("node"); printed_ids.insert(id).second) {
      fmt::print(stderr, "warning: node '{}': {}\n", id, error.at("message").get<std::string>());
    }
  }
}

Status rewrite_dataset(const Arguments& arguments) {
  const bool should_wait = arguments.has_value("--wait");
  const bool should_stop = arguments.has_value("--stop");
  if (should_wait && should_stop) {
    return make_error(ErrorCode::invalid_argument, "--wait and --stop exclude each other");
  }
  NEARCUT_ASSIGN_OR_RETURN(const Connection connection, Connection::open_from_environment());
  const std::string name = arguments.get_text("DATASET");
  const auto send_request = [&](std::string_view method) {
    return retry_during_failover([&] {
      return connection.request_json(method,
                                     "/v1/datasets/" + encode_url_component(name) + "/rewrite");
    });
  };
  NEARCUT_ASSIGN_OR_RETURN(Json rewrite, send_request(should_stop ? "DELETE" : "POST"));
  std::set<std::string> printed_ids;
  print_node_errors(rewrite, printed_ids);
  for (ProgressLine progress; should_wait && rewrite.at("state") != "finished";) {
    if (rewrite.at("state") == "stopped") {
      return make_error(ErrorCode::cancelled, "the rewrite of dataset '{}' was stopped", name);
    }
    progress.show_text(format_progress(rewrite));
    std::this_thread::sleep_for(kPollInterval);
    NEARCUT_ASSIGN_OR_RETURN(rewrite,
                             send_request(rewrite.at("state") == "incomplete" ? "POST" : "GET"));
    print_node_errors(rewrite, printed_ids);
  }
  fmt::print(stderr, "rewrite of dataset '{}': {}; {}\n", name,
             rewrite.at("state").get<std::string>(), format_progress(rewrite));
  return {};
}

}  // namespace

Command make_rewrite_command(const Parameter& dataset) {
  return {
      .name = "rewrite",
      .summary = "Convert a dataset's files to the current format in the background",
      .examples = {"nearcut dataset rewrite sst --wait"},
      .parameters = {dataset,
                     {"--wait", "Return when every file is converted", ValueType::flag},
                     {"--stop", "Stop the conversion; converted files stay so", ValueType::flag}},
      .run = rewrite_dataset};
}

}  // namespace nearcut
