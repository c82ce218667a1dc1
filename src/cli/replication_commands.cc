#include "cli/replication_commands.h"

#include <nlohmann/json.hpp>
#include <thread>

#include "cli/output.h"
#include "cli/progress_line.h"
#include "client/catalog_write.h"
#include "client/retry.h"

namespace nearcut {
namespace {

constexpr std::chrono::milliseconds kPollInterval{500};

void print_replication(const Json& replication) {
  Table rows{{"ID", "STATE", "GROUPS", "INCOMPLETE", "OUTGOING", "MISSING FILES"}};
  for (const Json& node : replication.at("nodes")) {
    rows.push_back({node.at("id"), node.at("state"), format_json(node.at("group_count")),
                    format_json(node.at("incomplete_group_count")),
                    format_json(node.at("outgoing_group_count")),
                    format_json(node.at("missing_file_count"))});
  }
  print_table(rows);
  fmt::print("\n{}\n", format_replication_summary(replication));
}

Status show_replication(const Arguments& arguments) {
  return request_and_print(arguments, {.url = "/v1/replication"}, print_replication);
}

Status wait_until_drained(const Connection& connection, const std::string& node_id) {
  ProgressLine progress;
  while (true) {
    NEARCUT_ASSIGN_OR_RETURN(const Json replication, retry_during_failover([&] {
                               return connection.request_json("GET", "/v1/replication");
                             }));
    const Json& nodes = replication.at("nodes");
    const auto node = std::find_if(nodes.begin(), nodes.end(),
                                   [&](const Json& entry) { return entry.at("id") == node_id; });
    if (node == nodes.end() || node->at("state") == "drained") {
      return {};
    }
    if (node->at("state") != "draining") {
      return make_error(ErrorCode::cancelled, "draining node '{}' was cancelled", node_id);
    }
    progress.show_text(
        fmt::format("{} groups left", format_json(node->at("outgoing_group_count"))));
    std::this_thread::sleep_for(kPollInterval);
  }
}

Status drain_node(const Arguments& arguments) {
  NEARCUT_ASSIGN_OR_RETURN(const Connection connection, Connection::open_from_environment());
  const std::string node_id = arguments.get_text("NODE");
  const bool is_cancel = arguments.has_value("--cancel");
  NEARCUT_RETURN_IF_ERROR(write_json(connection, Role::admin, is_cancel ? "DELETE" : "PUT",
                                     "/v1/replication/draining/" + encode_url_component(node_id),
                                     nullptr));
  return arguments.has_value("--wait") && !is_cancel ? wait_until_drained(connection, node_id)
                                                     : Status{};
}

Status remove_node(const Arguments& arguments) {
  NEARCUT_ASSIGN_OR_RETURN(const Connection connection, Connection::open_from_environment());
  NEARCUT_RETURN_IF_ERROR(
      write_json(connection, Role::admin, "DELETE",
                 "/v1/cluster/nodes/" + encode_url_component(arguments.get_text("NODE")), nullptr));
  return {};
}

}  // namespace

std::vector<Command> make_replication_commands() {
  const Parameter node{.name = "NODE", .help = "The node's id", .is_required = true};
  return {{.name = "replication",
           .summary = "Show the state of replicas, repairs and moves on each storage node",
           .examples = {"nearcut cluster replication"},
           .parameters = {make_json_flag()},
           .run = show_replication},
          {.name = "drain",
           .summary = "Move all replicas off a storage node",
           .examples = {"nearcut cluster drain storage-3 --wait"},
           .parameters = {node,
                          {"--wait", "Return when the node is no longer needed", ValueType::flag},
                          {"--cancel", "Give the node replicas again", ValueType::flag}},
           .run = drain_node},
          {.name = "remove",
           .summary = "Remove a stopped node that holds no replicas from the cluster",
           .examples = {"nearcut cluster remove storage-3"},
           .parameters = {node},
           .run = remove_node}};
}

std::string format_replication_summary(const Json& replication) {
  if (replication.contains("reason")) {
    return "Replication: unknown, because " + replication.at("reason").get<std::string>();
  }
  return fmt::format("Replication: {}; of {} placement groups, {} are degraded and {} are moving",
                     replication.at("state").get<std::string>(),
                     format_json(replication.at("group_count")),
                     format_json(replication.at("degraded_group_count")),
                     format_json(replication.at("moving_group_count")));
}

}  // namespace nearcut
