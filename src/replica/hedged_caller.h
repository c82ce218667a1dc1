#pragma once

#include <atomic>
#include <chrono>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "base/hedge_budget.h"
#include "base/latency_window.h"
#include "net/rpc.h"
#include "replica/peer_status_table.h"

namespace nearcut {

/// Sends a read to one of several replicas, and to the next when the first fails or is slow.
///
/// A read is hedged when it takes much longer than recent ones, within a budget, so that busy disks
/// and links get little further load. The node's failure detector decides which replica is asked
/// first, and whether a peer is unreachable. Thread-safe.
class HedgedCaller {
 public:
  HedgedCaller(Rpc& rpc, PeerStatusTable& statuses);

  /// Returns the first successful response, or ErrorCode::unavailable with each peer's error.
  /// A failure adds the peers that did not answer to `unreachable_peers`. Both pointers may be
  /// null.
  [[nodiscard]] Result<IncomingMessage> call_any(std::vector<NodeId> peers, MessageType type,
                                                 const std::string& header,
                                                 const std::atomic<bool>* is_cancelled = nullptr,
                                                 std::set<NodeId>* unreachable_peers = nullptr);

  [[nodiscard]] std::uint64_t get_hedge_count() const { return hedge_count_; }

 private:
  using Clock = std::chrono::steady_clock;
  struct Call;

  void order_peers(std::vector<NodeId>& peers);
  void send_request(const std::shared_ptr<Call>& call, const NodeId& peer, OutgoingMessage request);
  /// Without `has_response`, `latency` is an estimate for a request that lost to its hedge.
  void record_latency(const NodeId& peer, Clock::duration latency, bool has_response);
  [[nodiscard]] Clock::duration get_hedge_delay();
  /// Returns true if a request that `peers` have not answered for `elapsed` is to be hedged now.
  [[nodiscard]] bool reserve_hedge(const std::set<NodeId>& peers, Clock::duration elapsed);
  /// Returns true if all `peers` have been suspected for at least `min_duration`.
  [[nodiscard]] bool are_suspected(const std::set<NodeId>& peers, Clock::duration min_duration);

  Rpc& rpc_;
  PeerStatusTable& statuses_;
  std::mutex mutex_;
  LatencyWindow latencies_;
  HedgeBudget budget_;
  std::atomic<std::uint64_t> hedge_count_ = 0;
};

}  // namespace nearcut
