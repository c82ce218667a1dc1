#pragma once

#include <string>
#include <vector>

#include "net/rpc.h"

namespace nearcut {

/// Like Rpc::call_all_and_wait(), but waits for kWriteRequestTimeout also for nodes that this one
/// suspects. Call it before excluding nodes: a busy node answers in time, and an exclusion moves
/// all its replicas.
[[nodiscard]] std::vector<Result<IncomingMessage>> call_suspected_nodes(
    Rpc& rpc, const std::vector<NodeId>& node_ids, MessageType type, const std::string& header);

}  // namespace nearcut
