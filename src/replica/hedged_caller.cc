#include "replica/hedged_caller.h"

#include <algorithm>
#include <condition_variable>
#include <optional>

namespace nearcut {
namespace {

using std::chrono::milliseconds;

// journal/design/tail-latency.md explains these values.

/// A read is hedged after this multiple of the 90th percentile of recent reads, if the budget
/// permits. The minimum is also the polling interval.
constexpr int kHedgeDelayFactor = 3;
constexpr milliseconds kMinHedgeDelay{15};
constexpr double kHedgesPerRead = 0.02;
constexpr double kHedgeBurstCount = 32;
/// After this time the failure detector examines the peer, however long other reads take.
constexpr milliseconds kMaxUnreportedDelay{100};
/// Without budget, a responsive peer is hedged after the hedge delay clamped to these limits.
constexpr milliseconds kMinOverdueDelay{2000};
constexpr milliseconds kMaxOverdueDelay{20000};
/// With no replica left, a read fails once its peers have been suspected for kSuspicionTimeout,
/// but not before kMinFailureDelay, in which a peer that has just recovered can answer.
constexpr milliseconds kSuspicionTimeout{2750};
constexpr milliseconds kMinFailureDelay{250};
constexpr milliseconds kRequestTimeout{30000};

}  // namespace

struct HedgedCaller::Call {
  std::mutex mutex;
  std::condition_variable changed;
  std::set<NodeId> pending_peers;
  std::set<NodeId> unavailable_peers;
  std::optional<IncomingMessage> response;
  std::string errors;

  /// Waits for a change, and returns the response or else the peers that may still send one.
  tl::expected<IncomingMessage, std::set<NodeId>> poll_response() {
    std::unique_lock lock(mutex);
    changed.wait_for(lock, kMinHedgeDelay, [this] { return response || pending_peers.empty(); });
    if (response) {
      return *std::move(response);
    }
    return tl::make_unexpected(pending_peers);
  }

  void add_error(const NodeId& peer, std::string_view message) {
    errors += fmt::format("{}node '{}': {}", errors.empty() ? "" : "; ", peer, message);
  }

  tl::unexpected<Error> describe_failure(std::set<NodeId>* unreachable_peers) {
    const std::lock_guard lock(mutex);
    if (unreachable_peers != nullptr) {
      unreachable_peers->insert(pending_peers.begin(), pending_peers.end());
      unreachable_peers->merge(unavailable_peers);
    }
    for (const NodeId& peer : pending_peers) {
      add_error(peer, "no response");
    }
    return make_error(ErrorCode::unavailable, "{}", errors);
  }
};

HedgedCaller::HedgedCaller(Rpc& rpc, PeerStatusTable& statuses)
    : rpc_(rpc), statuses_(statuses), budget_(kHedgesPerRead, kHedgeBurstCount) {}

Result<IncomingMessage> HedgedCaller::call_any(std::vector<NodeId> peers, MessageType type,
                                               const std::string& header,
                                               const std::atomic<bool>* is_cancelled,
                                               std::set<NodeId>* unreachable_peers) {
  order_peers(peers);
  const auto call = std::make_shared<Call>();
  auto next_peer = peers.begin();
  const Clock::time_point start_time = Clock::now();
  Clock::time_point send_time = start_time;
  std::set<NodeId> pending;
  while (is_cancelled == nullptr || !*is_cancelled) {
    auto response = call->poll_response();
    if (response) {
      if (response->sender != peers.front() && pending.contains(peers.front())) {
        record_latency(peers.front(), 2 * (Clock::now() - start_time), /*has_response=*/false);
      }
      return *std::move(response);
    }
    pending = std::move(response.error());
    const Clock::duration elapsed = Clock::now() - send_time;
    for (const NodeId& peer : pending) {
      const bool is_overdue = elapsed >= kMaxUnreportedDelay || elapsed >= get_hedge_delay();
      statuses_.add_observation(peer, {.has_overdue_request = is_overdue});
    }
    if (next_peer == peers.end()) {
      if (pending.empty() ||
          (elapsed > kMinFailureDelay && are_suspected(pending, kSuspicionTimeout))) {
        return call->describe_failure(unreachable_peers);
      }
    } else if (pending.empty() || reserve_hedge(pending, elapsed)) {
      send_request(call, *next_peer++, {.type = type, .header = header});
      send_time = Clock::now();
    }
  }
  return make_error(ErrorCode::cancelled, "the read was cancelled");
}

void HedgedCaller::order_peers(std::vector<NodeId>& peers) {
  // PeerStatus::is_worse_than() is no strict weak order, so it cannot be used for sorting.
  for (auto first = peers.begin(); first != peers.end(); ++first) {
    for (auto other = std::next(first); other != peers.end(); ++other) {
      if (statuses_.get_status(*first).is_worse_than(statuses_.get_status(*other))) {
        std::iter_swap(first, other);
      }
    }
  }
}

void HedgedCaller::send_request(const std::shared_ptr<Call>& call, const NodeId& peer,
                                OutgoingMessage request) {
  {
    const std::lock_guard lock(call->mutex);
    call->pending_peers.insert(peer);
  }
  rpc_.call(peer, std::move(request), kRequestTimeout,
            [this, call, peer, send_time = Clock::now()](Result<IncomingMessage> reply) {
              const std::lock_guard lock(call->mutex);
              call->pending_peers.erase(peer);
              if (!reply) {
                call->add_error(peer, reply.error().message);
                if (reply.error().code == ErrorCode::unavailable) {
                  call->unavailable_peers.insert(peer);
                }
              } else if (!call->response) {
                record_latency(peer, Clock::now() - send_time, /*has_response=*/true);
                call->response = *std::move(reply);
              }
              call->changed.notify_one();
            });
}

void HedgedCaller::record_latency(const NodeId& peer, Clock::duration latency, bool has_response) {
  PeerObservation observation{.latency = latency, .request_count = 1, .has_response = has_response};
  {
    const std::lock_guard lock(mutex_);
    observation.expected_latency = latencies_.find_percentile(50).value_or(latency);
    if (has_response) {
      latencies_.add_sample(latency);
      budget_.record_request();
    }
  }
  statuses_.add_observation(peer, observation);
}

HedgedCaller::Clock::duration HedgedCaller::get_hedge_delay() {
  const std::lock_guard lock(mutex_);
  const auto latency = latencies_.find_percentile(90);
  return latency ? std::clamp<Clock::duration>(kHedgeDelayFactor * *latency, kMinHedgeDelay,
                                               kMaxOverdueDelay)
                 : kMinOverdueDelay;
}

bool HedgedCaller::reserve_hedge(const std::set<NodeId>& peers, Clock::duration elapsed) {
  const bool is_slow = elapsed >= get_hedge_delay();
  const bool needs_budget = !are_suspected(peers, {}) && !(is_slow && elapsed >= kMinOverdueDelay);
  const bool are_late = std::ranges::all_of(
      peers, [this](const NodeId& peer) { return statuses_.get_status(peer).is_late; });
  const std::lock_guard lock(mutex_);
  if (needs_budget && !((is_slow || are_late) && budget_.has_token())) {
    return false;
  }
  budget_.record_hedge();
  ++hedge_count_;
  return true;
}

bool HedgedCaller::are_suspected(const std::set<NodeId>& peers, Clock::duration min_duration) {
  return std::ranges::all_of(peers, [&](const NodeId& peer) {
    const auto since = statuses_.get_status(peer).suspected_since;
    return since && Clock::now().time_since_epoch() - *since >= min_duration;
  });
}

}  // namespace nearcut
