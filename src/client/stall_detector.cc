#include "client/stall_detector.h"

#include <algorithm>

#include "base/thread.h"

namespace nearcut {
namespace {

/// A request has more to lose with age, so it tolerates an idle time of this multiple of its age.
constexpr int kIdleTimePerAge = 2;
/// A gateway is stalled if its probe takes this multiple of the time of another gateway's.
constexpr int kStalledProbeFactor = 3;
/// A busy gateway needs tens of milliseconds for a handshake at times, and another may not.
constexpr std::chrono::milliseconds kMinStalledProbeTime{100};
constexpr std::size_t kComparedGatewayCount = 2;

}  // namespace

bool StallDetector::detect_stall() {
  const Clock::time_point now = Clock::now();
  const auto is_answered = [](const Probe& probe) { return probe.latency.load().count() > 0; };
  if (!probes_.empty() &&
      (is_answered(probes_.front()) || response_time_ > probes_.front().start_time)) {
    response_time_ = now;
    probes_.clear();
  }
  if (endpoints_.size() < 2 ||
      now - response_time_ <
          std::max(probe_delay_, kIdleTimePerAge * (response_time_ - start_time_))) {
    return false;
  }
  if (probes_.empty()) {
    start_probe(index_);
  }
  const Clock::duration elapsed = now - probes_.front().start_time;
  while (elapsed >= probe_delay_ / 2 &&
         probes_.size() < std::min(1 + kComparedGatewayCount, endpoints_.size())) {
    start_probe((index_ + probes_.size()) % endpoints_.size());
  }
  return elapsed >= kMinStalledProbeTime &&
         std::any_of(std::next(probes_.begin()), probes_.end(), [&](const Probe& probe) {
           return is_answered(probe) && elapsed > kStalledProbeFactor * probe.latency.load();
         });
}

void StallDetector::start_probe(std::size_t index) {
  Probe& probe = probes_.emplace_back();
  probe.thread = try_start_thread([this, &probe, index] {
    if (connection_
            .send_to_node({.url = endpoints_[index] + "/health?peers=true",
                           .is_cancelled = [&] { return probe.is_cancelled.load(); },
                           .poll_interval = kPollInterval})
            .and_then(check_response)) {
      probe.latency = std::max(Clock::now() - probe.start_time, Clock::duration(1));
    }
  });
  if (!probe.thread && index == index_) {
    record_response();
  }
}

}  // namespace nearcut
