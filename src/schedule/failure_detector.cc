#include "schedule/failure_detector.h"

#include <algorithm>
#include <utility>

namespace nearcut::schedule {
namespace {

/// Bounds the ping rate of a node with hundreds of peers.
constexpr std::int64_t kMaxPingsPerHeartbeatTimeout = 125;
/// Among hundreds of busy hosts, one pauses for a heartbeat timeout every few seconds. The timeout
/// therefore grows with the ping interval, up to this factor (journal/design/false-suspicion.md).
constexpr int kMaxClusterSizeFactor = 3;
/// How long a peer's state is kept for the next job.
constexpr Time kRetentionTime = std::chrono::seconds(30);
constexpr double kMaxTimeoutFactor = 16;
constexpr double kTimeoutFactorDecayPerTick = 0.999;
constexpr int kRoundTripDecayTicks = 64;
/// Frequent reads replace a peer's earlier latencies after about this many samples.
constexpr double kLatencyAveragingCount = 32;
/// A slow peer recovers below this fraction of SchedulerTuning::slow_node_factor.
constexpr double kRecoveryFraction = 0.7;

}  // namespace

std::optional<Time> find_late_threshold(const LatencyWindow& latencies,
                                        const SchedulerTuning& tuning) {
  const std::optional<Time> latency = latencies.find_percentile(90);
  if (!latency) {
    return std::nullopt;
  }
  return std::max<Time>(tuning.min_hedge_delay,
                        std::chrono::duration_cast<Time>(*latency * tuning.late_response_factor));
}

std::shared_ptr<const Peer> FailureDetector::watch_peer(const std::string& node_id,
                                                        Time start_time) {
  auto& entry = *peers_.try_emplace(node_id).first;
  std::shared_ptr<MonitoredPeer>& peer = entry.second;
  if (!peer || (!peer->is_monitored && start_time - peer->watch_time > kRetentionTime)) {
    peer = std::make_shared<MonitoredPeer>();
  }
  if (!peer->is_monitored && tick_time_) {
    update_latency(*peer, {}, *tick_time_);
    update_speed(*peer, {}, {}, *tick_time_);
  }
  if (peer.use_count() == 1 && !peer->suspected_since && !peer->request_time) {
    peer->ping_time = start_time;
    peer->silent_since.reset();
  }
  peer->ping_time = std::min(peer->ping_time, start_time);
  peer->watch_time = start_time;
  if (!std::exchange(peer->is_monitored, true) && node_id != options_.node_id) {
    monitored_peers_.push_back(&entry);
  }
  return peer;
}

PeerStatus FailureDetector::observe_peer(const std::string& node_id,
                                         const PeerObservation& observation, Time now) {
  MonitoredPeer* peer = find_peer(node_id);
  if (peer == nullptr || observation.has_overdue_request || peer->is_silent()) {
    std::ignore = watch_peer(node_id, now);
    peer = find_peer(node_id);
  }
  peer->watch_time = std::max(peer->watch_time, now);
  if (observation.has_response) {
    clear_suspicion(*peer);
  } else if (observation.has_overdue_request && !peer->request_time &&
             now - peer->pong_time >= get_ping_interval()) {
    peer->is_ping_requested = true;
  }
  update_latency(*peer, observation, now);
  const PeerStatus& status = *peer;
  return status;
}

void FailureDetector::record_request(const std::string& node_id, Time now) {
  if (MonitoredPeer* peer = find_peer(node_id); peer != nullptr && node_id != options_.node_id) {
    peer->request_time = peer->request_time.value_or(now);
  }
}

void FailureDetector::record_response(const std::string& node_id, Time now) {
  if (MonitoredPeer* peer = find_peer(node_id); peer != nullptr && peer->request_time) {
    response_times_.add_sample(now - *peer->request_time);
    peer->request_time.reset();
    peer->is_late = false;
  }
}

void FailureDetector::record_latency(const std::string& node_id, Time latency,
                                     Time expected_latency, Time now) {
  if (MonitoredPeer* peer = find_peer(node_id)) {
    update_latency(*peer, {latency, expected_latency}, now);
  }
}

void FailureDetector::record_work(const std::string& node_id, Time duration, Time expected_duration,
                                  Time now) {
  if (MonitoredPeer* peer = find_peer(node_id)) {
    update_speed(*peer, duration, expected_duration, now);
  }
}

void FailureDetector::record_ping(Time ping_interval, Time now) {
  if (ping_interval >= received_ping_interval_) {
    received_ping_interval_ = ping_interval;
    received_ping_expiry_time_ = now + 2 * ping_interval;
  }
}

void FailureDetector::record_pong(const std::string& node_id, Time now) {
  MonitoredPeer* peer = find_peer(node_id);
  if (peer == nullptr) {
    return;
  }
  if (peer->suspected_since && !peer->is_disconnected) {
    peer->timeout_factor = std::min(2 * peer->timeout_factor, kMaxTimeoutFactor);
  } else if (!peer->suspected_since && peer->silent_since) {
    const Time limit = std::min<Time>(get_timeout(*peer), 4 * options_.tuning.heartbeat_timeout);
    round_trip_time_ = std::max(round_trip_time_, std::min(now - *peer->silent_since, limit));
  }
  peer->pong_time = now;
  record_response(node_id, now);
  clear_suspicion(*peer);
}

void FailureDetector::record_relayed_answer(const std::string& node_id, Time now) {
  if (MonitoredPeer* peer = find_peer(node_id); peer != nullptr && peer->suspected_since) {
    peer->relayed_answer_time = peer->relayed_answer_time.value_or(now);
  }
}

void FailureDetector::record_payload(const std::string& node_id, Time now) {
  if (MonitoredPeer* peer = find_peer(node_id); peer != nullptr && peer->silent_since) {
    peer->silent_since = now;
    record_response(node_id, now);
  }
}

void FailureDetector::record_load(const std::string& node_id, const PeerLoad& load) {
  if (MonitoredPeer* peer = find_peer(node_id)) {
    static_cast<PeerLoad&>(*peer) = load;
  }
}

void FailureDetector::record_disk_state(const std::string& node_id, bool has_stalled_disk) {
  if (MonitoredPeer* peer = find_peer(node_id)) {
    peer->has_stalled_disk = has_stalled_disk;
    peer->is_slow |= has_stalled_disk;
  }
}

void FailureDetector::record_disconnect(const std::string& node_id, Time now) {
  if (MonitoredPeer* peer = find_peer(node_id)) {
    if (!peer->suspected_since) {
      peer->suspected_since = now;
      peer->ping_time = now - kRetentionTime;
    }
    peer->is_disconnected = true;
  }
}

std::vector<std::string> FailureDetector::handle_tick(Time now) {
  // A late tick means that this node did not run, which is no evidence against its peers.
  const Time own_stall = std::max(Time{}, now - tick_time_.value_or(now) - options_.tick_interval);
  tick_time_ = now;
  received_ping_interval_ = now < received_ping_expiry_time_ ? received_ping_interval_ : Time{};
  round_trip_time_ -= round_trip_time_ / kRoundTripDecayTicks;
  std::erase_if(monitored_peers_, [&](const auto* entry) {
    MonitoredPeer& peer = *entry->second;
    const bool is_watched = entry->second.use_count() > 1;
    peer.watch_time = is_watched ? now : peer.watch_time;
    const bool is_response_pending = peer.suspected_since || peer.request_time ||
                                     peer.is_ping_requested || peer.has_stalled_disk;
    peer.is_monitored =
        is_watched || (is_response_pending && now - peer.watch_time <= kRetentionTime);
    return !peer.is_monitored;
  });
  if (MonitoredPeer* own_node = find_peer(options_.node_id)) {
    update_speed(*own_node, {}, {}, now);
  }
  std::vector<std::string> due_node_ids;
  suspected_count_ = 0;
  for (const auto* entry : monitored_peers_) {
    if (check_peer(*entry->second, now, own_stall)) {
      due_node_ids.push_back(entry->first);
    }
    suspected_count_ += entry->second->suspected_since ? 1 : 0;
  }
  return due_node_ids;
}

Time FailureDetector::get_ping_interval() const {
  const Time timeout = options_.tuning.heartbeat_timeout;
  return std::max(timeout / 4,
                  timeout * std::ssize(monitored_peers_) / kMaxPingsPerHeartbeatTimeout);
}

FailureDetector::MonitoredPeer* FailureDetector::find_peer(const std::string& node_id) {
  const auto entry = peers_.find(node_id);
  return entry == peers_.end() ? nullptr : entry->second.get();
}

Time FailureDetector::get_timeout(const MonitoredPeer& peer) const {
  const Time min_timeout = options_.tuning.heartbeat_timeout;
  const Time timeout = std::clamp(std::max(get_ping_interval(), received_ping_interval_),
                                  min_timeout, kMaxClusterSizeFactor * min_timeout);
  return std::chrono::duration_cast<Time>(0.75 * std::max<std::chrono::duration<double>>(
                                                     timeout, min_timeout * peer.timeout_factor)) +
         2 * round_trip_time_;
}

void FailureDetector::clear_suspicion(MonitoredPeer& peer) {
  peer.silent_since.reset();
  peer.request_time.reset();
  peer.is_late = false;
  peer.suspected_since.reset();
  peer.is_disconnected = false;
  peer.relayed_answer_time.reset();
}

void FailureDetector::update_latency(MonitoredPeer& peer, const PeerObservation& observation,
                                     Time now) const {
  peer.latencies.decay_samples(observation.request_count / kLatencyAveragingCount);
  peer.latencies.add_sample(observation.latency, observation.expected_latency, now,
                            options_.tuning.latency_averaging_time);
  peer.latency_ratio = peer.latencies.get_ratio();
}

void FailureDetector::update_speed(MonitoredPeer& peer, Time duration, Time expected_duration,
                                   Time now) const {
  const SchedulerTuning& tuning = options_.tuning;
  peer.work_durations.add_sample(duration, expected_duration, now, tuning.speed_averaging_time);
  peer.has_slow_cpu = peer.is_cpu_saturated &&
                      peer.work_durations.get_ratio() > tuning.slow_node_factor * kRecoveryFraction;
  peer.is_slow =
      peer.has_stalled_disk || peer.work_durations.get_ratio() >
                                   tuning.slow_node_factor * (peer.is_slow ? kRecoveryFraction : 1);
}

bool FailureDetector::check_peer(MonitoredPeer& peer, Time now, Time own_stall) {
  update_latency(peer, {}, now);
  update_speed(peer, {}, {}, now);
  if (peer.request_time) {
    peer.request_time = std::min(now, *peer.request_time + own_stall);
    peer.is_late |= now - *peer.request_time > find_late_threshold(response_times_, options_.tuning)
                                                   .value_or(options_.tuning.heartbeat_timeout);
  }
  peer.timeout_factor = std::max(1.0, peer.timeout_factor * kTimeoutFactorDecayPerTick);
  if (peer.silent_since) {
    peer.silent_since = std::min(now, *peer.silent_since + own_stall);
    if (!peer.suspected_since && now - *peer.silent_since > get_timeout(peer)) {
      peer.suspected_since = now;
    }
  }
  const Time min_interval = peer.silent_since ? options_.tuning.heartbeat_timeout : Time{};
  const bool is_urgent =
      (std::exchange(peer.is_ping_requested, false) || peer.is_late) && !peer.silent_since;
  if (!is_urgent && now - peer.ping_time < std::max(min_interval, get_ping_interval())) {
    return false;
  }
  peer.ping_time = now;
  peer.silent_since = peer.silent_since.value_or(now);
  peer.request_time = peer.request_time.value_or(now);
  return true;
}

}  // namespace nearcut::schedule
