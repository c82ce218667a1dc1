#pragma once

#include <chrono>
#include <memory>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "schedule/scheduler.h"

namespace nearcut::schedule {

/// A reading of SchedulerHost::get_time(), or a difference of two.
using Time = std::chrono::nanoseconds;

struct Peer {
  /// Set while the peer is considered unreachable.
  std::optional<Time> suspected_since;
  /// When the peer first answered a relayed ping during the current suspicion.
  std::optional<Time> relayed_answer_time;
  /// The peer's last reported load.
  bool has_free_slot = true;
  bool has_concurrent_scans = false;
  bool is_cpu_saturated = false;
};

/// The failure detector of one node. It pings only the peers that a job or a stream depends on, and
/// requires a round trip, so that it also detects one-way partitions.
class PeerMonitor {
 public:
  explicit PeerMonitor(const SchedulerOptions& options) : options_(options) {}

  /// The peer is monitored while a copy of the result exists. Its first ping is due one ping
  /// interval after `start_time`.
  [[nodiscard]] std::shared_ptr<const Peer> watch_peer(const std::string& node_id, Time start_time);

  void record_pong(const std::string& node_id, Time now);
  void record_relayed_answer(const std::string& node_id, Time now);
  /// A payload shows that the peer's link is busy, not broken.
  void record_payload(const std::string& node_id, Time now);
  void record_load(const std::string& node_id, bool has_free_slot, bool is_cpu_saturated,
                   bool has_concurrent_scans);
  void record_disconnect(const std::string& node_id, Time now);

  /// Updates the suspicions and returns the peers to ping.
  [[nodiscard]] std::vector<std::string> handle_tick(Time now);

  [[nodiscard]] std::size_t get_suspected_count() const { return suspected_count_; }
  /// Grows with the number of monitored peers.
  [[nodiscard]] Time get_ping_interval() const;

 private:
  struct MonitoredPeer : Peer {
    bool is_monitored = false;
    Time watch_time{};
    Time ping_time{};
    std::optional<Time> silent_since;
    /// Doubles with each false suspicion, and decays to 1.
    double timeout_factor = 1;
    bool is_disconnected = false;
  };
  using PeerTable = std::unordered_map<std::string, std::shared_ptr<MonitoredPeer>>;

  [[nodiscard]] MonitoredPeer* find_peer(const std::string& node_id);
  [[nodiscard]] Time get_timeout(const MonitoredPeer& peer) const;
  /// Returns true if a ping is due.
  [[nodiscard]] bool check_peer(MonitoredPeer& peer, Time now, Time own_stall);

  const SchedulerOptions& options_;
  PeerTable peers_;
  /// The watched and the suspected peers. A tick visits no others.
  std::vector<PeerTable::value_type*> monitored_peers_;
  std::optional<Time> tick_time_;
  /// The decaying maximum over all peers.
  Time round_trip_time_{};
  std::size_t suspected_count_ = 0;
};

}  // namespace nearcut::schedule
