#include "executor/storage_connections.h"

#include "executor/capacity.h"
#include "executor/message_types.h"

namespace nearcut {
namespace {

constexpr std::chrono::minutes kRetentionTime{10};
/// Below the idle timeouts of the transport and of stateful firewalls and tunnels.
constexpr std::chrono::seconds kRoundInterval{20};
/// Bounds the time for which handshakes delay the loop.
constexpr int kMaxNodeCountPerTick = 4;

}  // namespace

void StorageConnections::record_query() { expiry_time_ = Clock::now() + kRetentionTime; }

void StorageConnections::handle_tick() {
  const Clock::time_point now = Clock::now();
  if (pending_node_ids_.empty() && now >= next_round_time_ && now < expiry_time_.load()) {
    next_round_time_ = now + kRoundInterval;
    pending_node_ids_ = list_node_ids(context_.membership, NodeRole::storage);
  }
  for (int count = 0; count < kMaxNodeCountPerTick && !pending_node_ids_.empty(); ++count) {
    // A scheduler ignores an empty envelope.
    context_.transport.send(pending_node_ids_.back(), {kSchedulerMessage});
    pending_node_ids_.pop_back();
  }
}

}  // namespace nearcut
