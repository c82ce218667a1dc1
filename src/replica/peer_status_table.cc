#include "replica/peer_status_table.h"

#include <algorithm>
#include <utility>

namespace nearcut {
namespace {

constexpr std::chrono::seconds kRetentionTime{10};
/// Longer than the pauses of a busy machine, because a write excludes a silent node.
constexpr std::chrono::milliseconds kSilenceTimeout{1500};

}  // namespace

void PeerStatusTable::add_observation(const NodeId& peer, const PeerObservation& observation) {
  const std::scoped_lock lock(mutex_);
  Entry& entry = use_entry(peer);
  entry.observation.latency += observation.latency;
  entry.observation.expected_latency += observation.expected_latency;
  entry.observation.request_count += observation.request_count;
  entry.observation.has_response |= observation.has_response;
  entry.observation.has_overdue_request |= observation.has_overdue_request;
  if (observation.has_response) {
    entry.status = {.latency_ratio = entry.status.latency_ratio};
  }
}

PeerStatus PeerStatusTable::get_status(const NodeId& peer) {
  const std::scoped_lock lock(mutex_);
  return use_entry(peer).status;
}

bool PeerStatusTable::check_silence(const NodeId& peer, std::chrono::nanoseconds wait_time) {
  add_observation(peer, {.has_overdue_request = true});
  const auto since = get_status(peer).suspected_since;
  return since && std::min(wait_time, std::chrono::steady_clock::now().time_since_epoch() -
                                          *since) >= kSilenceTimeout;
}

void PeerStatusTable::exchange_with_detector(const Detector& detector) {
  const std::scoped_lock lock(mutex_);
  const auto min_use_time = std::chrono::steady_clock::now() - kRetentionTime;
  std::erase_if(entries_, [&](const auto& entry) { return entry.second.use_time < min_use_time; });
  for (auto& [peer, entry] : entries_) {
    entry.status = detector(peer, std::exchange(entry.observation, {}));
  }
}

PeerStatusTable::Entry& PeerStatusTable::use_entry(const NodeId& peer) {
  Entry& entry = entries_[peer];
  entry.use_time = std::chrono::steady_clock::now();
  return entry;
}

}  // namespace nearcut
