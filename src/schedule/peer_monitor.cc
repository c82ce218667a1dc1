#include "schedule/peer_monitor.h"

#include <algorithm>
#include <utility>

namespace nearcut::schedule {
namespace {

/// Bounds the ping rate of a node with hundreds of peers.
constexpr std::int64_t kMaxPingsPerSilenceTimeout = 125;
/// How long a peer's state is kept for the next job.
constexpr Time kRetentionTime = std::chrono::seconds(30);
constexpr double kMaxTimeoutFactor = 16;
constexpr double kTimeoutFactorDecayPerTick = 0.999;
constexpr int kRoundTripDecayTicks = 64;

}  // namespace

std::shared_ptr<const Peer> PeerMonitor::watch_peer(const std::string& node_id, Time start_time) {
  auto& entry = *peers_.try_emplace(node_id).first;
  std::shared_ptr<MonitoredPeer>& peer = entry.second;
  if (!peer || (!peer->is_monitored && start_time - peer->watch_time > kRetentionTime)) {
    peer = std::make_shared<MonitoredPeer>();
  }
  if (peer.use_count() == 1 && !peer->suspected_since) {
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

void PeerMonitor::record_pong(const std::string& node_id, Time now) {
  MonitoredPeer* peer = find_peer(node_id);
  if (peer == nullptr) {
    return;
  }
  if (peer->suspected_since && !peer->is_disconnected) {
    peer->timeout_factor = std::min(2 * peer->timeout_factor, kMaxTimeoutFactor);
  } else if (!peer->suspected_since && peer->silent_since) {
    const Time limit = std::min<Time>(get_timeout(*peer), 4 * options_.silence_timeout);
    round_trip_time_ = std::max(round_trip_time_, std::min(now - *peer->silent_since, limit));
  }
  peer->silent_since.reset();
  peer->suspected_since.reset();
  peer->is_disconnected = false;
  peer->relayed_answer_time.reset();
}

void PeerMonitor::record_relayed_answer(const std::string& node_id, Time now) {
  if (MonitoredPeer* peer = find_peer(node_id); peer != nullptr && peer->suspected_since) {
    peer->relayed_answer_time = peer->relayed_answer_time.value_or(now);
  }
}

void PeerMonitor::record_payload(const std::string& node_id, Time now) {
  if (MonitoredPeer* peer = find_peer(node_id); peer != nullptr && peer->silent_since) {
    peer->silent_since = now;
  }
}

void PeerMonitor::record_load(const std::string& node_id, bool has_free_slot, bool is_cpu_saturated,
                              bool has_concurrent_scans) {
  if (MonitoredPeer* peer = find_peer(node_id)) {
    peer->has_concurrent_scans = has_concurrent_scans;
    peer->has_free_slot = has_free_slot;
    peer->is_cpu_saturated = is_cpu_saturated;
  }
}

void PeerMonitor::record_disconnect(const std::string& node_id, Time now) {
  if (MonitoredPeer* peer = find_peer(node_id)) {
    if (!peer->suspected_since) {
      peer->suspected_since = now;
      peer->ping_time = now - kRetentionTime;
    }
    peer->is_disconnected = true;
  }
}

std::vector<std::string> PeerMonitor::handle_tick(Time now) {
  // A late tick means that this node did not run, which is no evidence against its peers.
  const Time own_stall = std::max(Time{}, now - tick_time_.value_or(now) - options_.tick_interval);
  tick_time_ = now;
  round_trip_time_ -= round_trip_time_ / kRoundTripDecayTicks;
  std::erase_if(monitored_peers_, [&](const auto* entry) {
    MonitoredPeer& peer = *entry->second;
    const bool is_watched = entry->second.use_count() > 1;
    peer.watch_time = is_watched ? now : peer.watch_time;
    peer.is_monitored =
        is_watched || (peer.suspected_since && now - peer.watch_time <= kRetentionTime);
    return !peer.is_monitored;
  });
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

Time PeerMonitor::get_ping_interval() const {
  const Time timeout = options_.silence_timeout;
  return std::max(timeout / 4, timeout * std::ssize(monitored_peers_) / kMaxPingsPerSilenceTimeout);
}

PeerMonitor::MonitoredPeer* PeerMonitor::find_peer(const std::string& node_id) {
  const auto entry = peers_.find(node_id);
  return entry == peers_.end() ? nullptr : entry->second.get();
}

Time PeerMonitor::get_timeout(const MonitoredPeer& peer) const {
  return std::chrono::duration_cast<Time>(options_.silence_timeout * 0.75 * peer.timeout_factor) +
         2 * round_trip_time_;
}

bool PeerMonitor::check_peer(MonitoredPeer& peer, Time now, Time own_stall) {
  peer.timeout_factor = std::max(1.0, peer.timeout_factor * kTimeoutFactorDecayPerTick);
  if (peer.silent_since) {
    peer.silent_since = std::min(now, *peer.silent_since + own_stall);
    if (!peer.suspected_since && now - *peer.silent_since > get_timeout(peer)) {
      peer.suspected_since = now;
    }
  }
  const Time min_interval = peer.silent_since ? options_.silence_timeout : Time{};
  if (now - peer.ping_time < std::max(min_interval, get_ping_interval())) {
    return false;
  }
  peer.ping_time = now;
  peer.silent_since = peer.silent_since.value_or(now);
  return true;
}

}  // namespace nearcut::schedule
