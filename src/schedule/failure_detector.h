#pragma once

#include <chrono>
#include <memory>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/latency_window.h"
#include "schedule/duration_ratio.h"
#include "schedule/scheduler.h"

namespace nearcut::schedule {

/// A reading of SchedulerHost::get_time(), or a difference of two.
using Time = std::chrono::nanoseconds;

/// Returns the time after which a request like those in `latencies` is late, if enough are known.
[[nodiscard]] std::optional<Time> find_late_threshold(const LatencyWindow& latencies,
                                                      const SchedulerTuning& tuning);

/// A peer's last wire::NodeLoad.
struct PeerLoad {
  bool has_free_slot = true;
  bool is_cpu_saturated = false;
  bool has_concurrent_scans = false;
  double leading_job_bytes = 0;
};

struct Peer : PeerStatus, PeerLoad {
  /// The peer computes much more slowly than the other nodes of this node's jobs, or its disk has
  /// stalled.
  bool is_slow = false;
  bool has_stalled_disk = false;
  /// Its CPUs are saturated and seem slow. This needs less evidence than `is_slow`, and affects
  /// only the last tasks of a job.
  bool has_slow_cpu = false;
  /// When the peer first answered a relayed ping during the current suspicion.
  std::optional<Time> relayed_answer_time;

  /// Returns true if the peer should get no role that other nodes wait for.
  [[nodiscard]] bool should_avoid() const { return is_slow || is_silent(); }
};

/// Finds the silent and the slow peers of one node. It pings only the peers that a job, a stream or
/// a read depends on, and requires a round trip, so that it also detects one-way partitions.
class FailureDetector {
 public:
  explicit FailureDetector(const SchedulerOptions& options) : options_(options) {}

  /// The peer is monitored while a copy of the result exists. Its first ping is due one ping
  /// interval after `start_time`.
  [[nodiscard]] std::shared_ptr<const Peer> watch_peer(const std::string& node_id, Time start_time);

  /// See Scheduler::observe_peer().
  [[nodiscard]] PeerStatus observe_peer(const std::string& node_id,
                                        const PeerObservation& observation, Time now);

  /// Notes a message that a watched peer answers at once. It saves waiting for the next ping.
  void record_request(const std::string& node_id, Time now);
  void record_response(const std::string& node_id, Time now);
  /// These update PeerStatus::latency_ratio and Peer::is_slow.
  void record_latency(const std::string& node_id, Time latency, Time expected_latency, Time now);
  void record_work(const std::string& node_id, Time duration, Time expected_duration, Time now);

  /// `ping_interval` is the sender's get_ping_interval().
  void record_ping(Time ping_interval, Time now);
  void record_pong(const std::string& node_id, Time now);
  void record_relayed_answer(const std::string& node_id, Time now);
  /// A payload shows that the peer's link is busy, not broken.
  void record_payload(const std::string& node_id, Time now);
  void record_load(const std::string& node_id, const PeerLoad& load);
  void record_disk_state(const std::string& node_id, bool has_stalled_disk);
  void record_disconnect(const std::string& node_id, Time now);

  /// Updates the suspicions and returns the peers to ping.
  [[nodiscard]] std::vector<std::string> handle_tick(Time now);

  [[nodiscard]] std::size_t get_suspected_count() const { return suspected_count_; }
  /// Returns the suspected part of the peers that any job or read of this node depends on.
  [[nodiscard]] double get_suspected_fraction() const {
    return static_cast<double>(suspected_count_) /
           static_cast<double>(std::max<std::size_t>(monitored_peers_.size(), 1));
  }

  /// Grows with the number of monitored peers.
  [[nodiscard]] Time get_ping_interval() const;

 private:
  struct MonitoredPeer : Peer {
    bool is_monitored = false;
    Time watch_time{};
    Time ping_time{};
    Time pong_time{};
    bool is_ping_requested = false;
    /// The times of the oldest unanswered ping, and of the oldest unanswered ping or request.
    std::optional<Time> silent_since;
    std::optional<Time> request_time;
    DurationRatio latencies;
    DurationRatio work_durations;
    /// Doubles with each false suspicion, and decays to 1.
    double timeout_factor = 1;
    bool is_disconnected = false;
  };
  using PeerTable = std::unordered_map<std::string, std::shared_ptr<MonitoredPeer>>;

  [[nodiscard]] MonitoredPeer* find_peer(const std::string& node_id);
  [[nodiscard]] Time get_timeout(const MonitoredPeer& peer) const;
  static void clear_suspicion(MonitoredPeer& peer);
  void update_latency(MonitoredPeer& peer, const PeerObservation& observation, Time now) const;
  void update_speed(MonitoredPeer& peer, Time duration, Time expected_duration, Time now) const;
  /// Returns true if a ping is due.
  [[nodiscard]] bool check_peer(MonitoredPeer& peer, Time now, Time own_stall);

  const SchedulerOptions& options_;
  PeerTable peers_;
  /// The watched peers, and those that owe a response. A tick visits no others.
  std::vector<PeerTable::value_type*> monitored_peers_;
  std::optional<Time> tick_time_;
  /// The decaying maximum over all peers.
  Time round_trip_time_{};
  /// The longest that a peer has stated recently, which tells a worker the size of the cluster.
  Time received_ping_interval_{};
  Time received_ping_expiry_time_{};
  LatencyWindow response_times_;
  std::size_t suspected_count_ = 0;
};

}  // namespace nearcut::schedule
