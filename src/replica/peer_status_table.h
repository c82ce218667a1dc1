#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <mutex>

#include "base/peer_status.h"
#include "net/message.h"

namespace nearcut {

/// Connects threads that call peers to the node's failure detector, which runs on the event loop.
/// Thread-safe.
class PeerStatusTable {
 public:
  using Detector = std::function<PeerStatus(const NodeId&, const PeerObservation&)>;

  void add_observation(const NodeId& peer, const PeerObservation& observation);
  /// Returns the result of the last exchange_with_detector(), unless the peer has responded since.
  [[nodiscard]] PeerStatus get_status(const NodeId& peer);

  /// An Rpc::SilenceCheck.
  [[nodiscard]] bool check_silence(const NodeId& peer, std::chrono::nanoseconds wait_time);

  /// Passes on the observations and renews the status of each recently used peer.
  void exchange_with_detector(const Detector& detector);

 private:
  struct Entry {
    PeerStatus status;
    PeerObservation observation;
    std::chrono::steady_clock::time_point use_time;
  };

  /// Requires `mutex_`.
  [[nodiscard]] Entry& use_entry(const NodeId& peer);

  std::mutex mutex_;
  std::map<NodeId, Entry> entries_;
};

}  // namespace nearcut
