#pragma once

#include <chrono>
#include <functional>
#include <string>

#include "client/connection.h"

namespace nearcut {

/// Restarts the process of one node. `host` is its IP address.
using NodeRestarter = std::function<Status(const std::string& node_id, const std::string& host)>;

/// Is called after each restart, which may have changed the client configuration.
using ConnectionOpener = std::function<Result<Connection>()>;

/// Restarts every node and etcd member, one at a time, and each only while all are ready. Stops if
/// the cluster is not healthy within `timeout`. `uses_own_binary` states that `restart_node` starts
/// this program, which requires that the running nodes have its protocol version.
[[nodiscard]] Status restart_nodes_in_turn(const ConnectionOpener& open_connection,
                                           const NodeRestarter& restart_node,
                                           std::chrono::seconds timeout, bool uses_own_binary);

/// Runs the shell command `command` with NEARCUT_NODE_ID and NEARCUT_NODE_HOST in its environment.
[[nodiscard]] Status run_restart_command(const std::string& command, const std::string& node_id,
                                         const std::string& host);

}  // namespace nearcut
