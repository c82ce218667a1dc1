#pragma once

#include <chrono>
#include <vector>

#include "service/context.h"

namespace nearcut {

/// Keeps a gateway that is in use connected to all storage nodes. On a large cluster, most small
/// queries would otherwise begin with a TLS handshake. Loop thread only.
class StorageConnections {
 public:
  explicit StorageConnections(NodeContext& context) : context_(context) {}

  void record_query();
  void handle_tick();

 private:
  using Clock = std::chrono::steady_clock;

  NodeContext& context_;
  Clock::time_point expiry_time_;
  Clock::time_point next_round_time_;
  /// The nodes that the current round has not contacted yet.
  std::vector<NodeId> pending_node_ids_;
};

}  // namespace nearcut
