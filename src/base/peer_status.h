#pragma once

#include <chrono>
#include <optional>

namespace nearcut {

/// What a node's failure detector concludes about a peer. Times are readings of a steady clock.
struct PeerStatus {
  /// Set while the peer is considered unreachable, which ends the work that depends on it.
  std::optional<std::chrono::nanoseconds> suspected_since;
  /// A response is later than the measured round trips explain. This is detected sooner than a
  /// suspicion and is more often wrong, so it only redirects and hedges requests.
  bool is_late = false;
  /// The recent latency of the peer's requests over that of all peers. Returns to 1 without
  /// samples, so that an avoided peer is tried again.
  double latency_ratio = 1;

  [[nodiscard]] bool is_silent() const { return is_late || suspected_since; }

  /// Returns true if a request that both peers can serve should go to `other`.
  [[nodiscard]] bool is_worse_than(const PeerStatus& other) const {
    constexpr double kMinSignificantRatio = 2.5;
    return is_silent() != other.is_silent()
               ? is_silent()
               : latency_ratio > kMinSignificantRatio * other.latency_ratio;
  }
};

/// What the requests to a peer have shown since the failure detector was last told.
struct PeerObservation {
  /// The sum of their latencies, and of those that a typical peer would have had.
  std::chrono::nanoseconds latency{};
  std::chrono::nanoseconds expected_latency{};
  int request_count = 0;
  bool has_response = false;
  bool has_overdue_request = false;
};

}  // namespace nearcut
