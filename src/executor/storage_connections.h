#pragma once

#include <atomic>
#include <chrono>
#include <vector>

#include "service/context.h"

namespace nearcut {

/// Keeps a gateway that is in use connected to all storage nodes. On a large cluster, most small
/// queries would otherwise begin with a TLS handshake.
class StorageConnections {
 public:
  explicit StorageConnections(NodeContext& context) : context_(context) {}

  /// Thread-safe.
  void record_query();
  /// Network thread only.
  void handle_tick();

 private:
  using Clock = std::chrono::steady_clock;

  NodeContext& context_;
  std::atomic<Clock::time_point> expiry_time_;
  Clock::time_point next_round_time_;
  /// The nodes that the current round has not contacted yet.
  std::vector<NodeId> pending_node_ids_;
};

}  // namespace nearcut
