#pragma once

#include <atomic>
#include <chrono>

#include "service/context.h"

namespace nearcut {

/// Finds out whether this node reaches the rest of the cluster. Anyone may ask, so the number of
/// messages does not grow with the number of checks. Thread-safe.
class ConnectivityCheck {
 public:
  /// `context` must outlive the check.
  explicit ConnectivityCheck(NodeContext& context);

  /// Succeeds at once if another node has just sent a message, and otherwise when one answers.
  /// Returns ErrorCode::unavailable after a short timeout.
  [[nodiscard]] Status wait_for_peer();

 private:
  using Clock = std::chrono::steady_clock;

  void ping_peers(const std::vector<Member>& members);

  NodeContext& context_;
  std::atomic<Clock::time_point> ping_time_;
  std::atomic<std::size_t> next_member_index_ = std::hash<NodeId>()(context_.self.id);
};

}  // namespace nearcut
