#pragma once

#include <atomic>
#include <chrono>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "net/rpc.h"

namespace nearcut {

/// Sends a read to one of several replicas, and to the next when the first fails or is slow.
///
/// A late response triggers a probe, which tells a paused or unreachable peer from a busy disk. The
/// former is hedged after about 250 ms and then avoided until it answers again. The latter is
/// hedged much later, because duplicate reads would add to the load. Thread-safe.
class HedgedCaller {
 public:
  /// Also answers the probes of other nodes.
  explicit HedgedCaller(Rpc& rpc);

  /// Returns the first successful response, or ErrorCode::unavailable with each peer's error.
  /// `is_cancelled` may be null.
  [[nodiscard]] Result<IncomingMessage> call_any(std::vector<NodeId> peers, MessageType type,
                                                 const std::string& header,
                                                 const std::atomic<bool>* is_cancelled = nullptr);

  [[nodiscard]] std::uint64_t get_hedge_count() const { return hedge_count_; }

 private:
  using Clock = std::chrono::steady_clock;
  struct Call;

  struct PeerState {
    Clock::time_point probe_time;
    /// The time of the first probe after which the peer has answered nothing.
    std::optional<Clock::time_point> silent_since;
    Clock::time_point slow_until;
    bool is_probing = false;
    bool has_failed_probe = false;
  };

  void send_request(const std::shared_ptr<Call>& call, const NodeId& peer, OutgoingMessage request);
  void record_response(const NodeId& peer, Clock::duration response_time);
  /// Requires `mutex_`.
  [[nodiscard]] Clock::duration get_slow_response_limit() const;
  void send_probe(const NodeId& peer);
  [[nodiscard]] bool is_unresponsive(const NodeId& peer);
  [[nodiscard]] bool is_silent(const NodeId& peer);
  [[nodiscard]] bool is_preferred(const NodeId& peer);
  /// Returns whether a request that `peer` has not answered for `elapsed` should be hedged.
  [[nodiscard]] bool detect_slow_peer(const NodeId& peer, Clock::duration elapsed);

  Rpc& rpc_;
  std::mutex mutex_;
  std::map<NodeId, PeerState> peers_;
  Clock::duration mean_response_time_{};
  std::atomic<std::uint64_t> hedge_count_ = 0;
};

}  // namespace nearcut
