#include "cli/deploy/rolling_restart.h"

#include <cstdlib>
#include <nlohmann/json.hpp>

#include "client/retry.h"
#include "etcd/etcd_members.h"
#include "net/handshake.h"

namespace nearcut {
namespace {

constexpr std::chrono::milliseconds kPollInterval{200};

/// `restarted_node` is the status of a node before its restart, or an empty object.
Status check_nodes(const Json& nodes, const Json& restarted_node) {
  for (const Json& node : nodes) {
    const std::string id = node.at("id");
    if (node.at("state") != "ready" || !node.value("is_live", true)) {
      return make_error(ErrorCode::unavailable, "node '{}' is not ready: {}", id,
                        node.value("reason", "it holds no lease"));
    }
    if (node.contains("incarnation") &&
        node["incarnation"] == restarted_node.value("incarnation", "")) {
      return make_error(ErrorCode::unavailable, "node '{}' still runs its old process", id);
    }
  }
  return {};
}

Result<Json> wait_for_ready_nodes(const ConnectionOpener& open_connection,
                                  const Json& restarted_node, std::chrono::seconds timeout) {
  NEARCUT_ASSIGN_OR_RETURN(const Connection connection, open_connection());
  Json cluster;
  const auto check_cluster = [&]() -> Status {
    NEARCUT_ASSIGN_OR_RETURN(cluster, connection.request_json("GET", "/v1/cluster"));
    return check_nodes(cluster.at("nodes"), restarted_node);
  };
  if (const Status status = retry_while_unavailable(timeout, check_cluster, kPollInterval);
      !status) {
    return make_error(status.error().code, "stopped the rolling restart: {}",
                      status.error().message);
  }
  return std::move(cluster.at("nodes"));
}

Status check_protocol_versions(const Json& nodes) {
  for (const Json& node : nodes) {
    // An etcd member has no incarnation, and an earlier release states no protocol version.
    if (node.contains("incarnation") && node.value("protocol_version", 0U) != kProtocolVersion) {
      return make_error(ErrorCode::failed_precondition,
                        "no node was restarted, because node '{}' runs a release without "
                        "protocol_version={}; to change the release, run `nearcut cluster down` "
                        "and `nearcut cluster up`",
                        node.at("id").get<std::string>(), kProtocolVersion);
    }
  }
  return {};
}

}  // namespace

Status restart_nodes_in_turn(const ConnectionOpener& open_connection,
                             const NodeRestarter& restart_node, std::chrono::seconds timeout,
                             bool uses_own_binary) {
  NEARCUT_ASSIGN_OR_RETURN(const Json nodes,
                           wait_for_ready_nodes(open_connection, Json::object(), timeout));
  if (uses_own_binary) {
    NEARCUT_RETURN_IF_ERROR(check_protocol_versions(nodes));
  }
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const std::string id = nodes[index].at("id");
    const std::string url = nodes[index].at("http_url");
    NEARCUT_ASSIGN_OR_RETURN(const Address address, parse_url_address(url));
    fmt::print(stderr, "restarting {} ({} of {})\n", id, index + 1, nodes.size());
    NEARCUT_RETURN_IF_ERROR(restart_node(id, address.host));
    NEARCUT_RETURN_IF_ERROR(wait_for_ready_nodes(open_connection, nodes[index], timeout));
  }
  return {};
}

Status run_restart_command(const std::string& command, const std::string& node_id,
                           const std::string& host) {
  setenv("NEARCUT_NODE_ID", node_id.c_str(), /*replace=*/1);
  setenv("NEARCUT_NODE_HOST", host.c_str(), /*replace=*/1);
  if (std::system(command.c_str()) != 0) {
    return make_error(ErrorCode::failed_precondition,
                      "stopped the rolling restart: --command failed for node '{}'", node_id);
  }
  return {};
}

}  // namespace nearcut
