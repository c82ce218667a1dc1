#include "replica/hedged_caller.h"

#include <algorithm>
#include <condition_variable>
#include <optional>
#include <set>

#include "replica/data_messages.h"

namespace nearcut {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kPollInterval{25};
constexpr milliseconds kProbeInterval{100};
constexpr milliseconds kProbeResponseLimit{150};
constexpr milliseconds kProbeTimeout{2000};
/// A peer that answers probes is hedged after this multiple of the mean response time of all peers,
/// within these limits, and then avoided for a while.
constexpr int kSlowResponseFactor = 3;
constexpr milliseconds kMinSlowResponseLimit{2000};
constexpr milliseconds kMaxSlowResponseLimit{20000};
constexpr int kResponseTimeSampleCount = 8;
constexpr milliseconds kSlowPeerAvoidance{10000};
/// With no replica left, these bound the silence of a peer, and the wait for a responsive one.
constexpr milliseconds kSilenceTimeout{3000};
constexpr milliseconds kRequestTimeout{30000};

}  // namespace

struct HedgedCaller::Call {
  std::mutex mutex;
  std::condition_variable changed;
  std::set<NodeId> pending_peers;
  std::optional<IncomingMessage> response;
  std::string errors;

  /// Waits for a change, and returns the response or else the peers that may still send one.
  tl::expected<IncomingMessage, std::set<NodeId>> poll_response() {
    std::unique_lock lock(mutex);
    changed.wait_for(lock, kPollInterval, [this] { return response || pending_peers.empty(); });
    if (response) {
      return *std::move(response);
    }
    return tl::make_unexpected(pending_peers);
  }

  void add_error(const NodeId& peer, std::string_view message) {
    errors += fmt::format("{}node '{}': {}", errors.empty() ? "" : "; ", peer, message);
  }

  tl::unexpected<Error> describe_failure() {
    const std::lock_guard lock(mutex);
    for (const NodeId& peer : pending_peers) {
      add_error(peer, "no response");
    }
    return make_error(ErrorCode::unavailable, "{}", errors);
  }
};

HedgedCaller::HedgedCaller(Rpc& rpc) : rpc_(rpc) {
  rpc.set_handler(kProbeReplica, [](const IncomingMessage&, const Rpc::Responder& respond) {
    respond(RpcResponse{});
  });
}

Result<IncomingMessage> HedgedCaller::call_any(std::vector<NodeId> peers, MessageType type,
                                               const std::string& header,
                                               const std::atomic<bool>* is_cancelled) {
  std::ranges::stable_partition(peers, [this](const NodeId& peer) { return is_preferred(peer); });
  const auto call = std::make_shared<Call>();
  auto next_peer = peers.begin();
  Clock::time_point send_time;
  while (is_cancelled == nullptr || !*is_cancelled) {
    auto response = call->poll_response();
    if (response) {
      return *std::move(response);
    }
    const std::set<NodeId>& pending = response.error();
    const Clock::duration elapsed = Clock::now() - send_time;
    const auto is_slow = [&](const NodeId& peer) { return detect_slow_peer(peer, elapsed); };
    const auto is_lost = [&](const NodeId& peer) {
      return elapsed > kProbeInterval + kProbeResponseLimit && is_silent(peer);
    };
    if (std::ranges::count_if(pending, is_slow) < std::ssize(pending)) {
      continue;
    }
    if (next_peer != peers.end()) {
      hedge_count_ += pending.empty() ? 0 : 1;
      send_request(call, *next_peer++, {.type = type, .header = header});
      send_time = Clock::now();
    } else if (std::ranges::all_of(pending, is_lost)) {
      return call->describe_failure();
    }
  }
  return make_error(ErrorCode::cancelled, "the read was cancelled");
}

void HedgedCaller::send_request(const std::shared_ptr<Call>& call, const NodeId& peer,
                                OutgoingMessage request) {
  {
    const std::lock_guard lock(call->mutex);
    call->pending_peers.insert(peer);
  }
  rpc_.call(peer, std::move(request), kRequestTimeout,
            [this, call, peer, send_time = Clock::now()](Result<IncomingMessage> reply) {
              if (reply) {
                record_response(peer, Clock::now() - send_time);
              }
              const std::lock_guard lock(call->mutex);
              call->pending_peers.erase(peer);
              if (!reply) {
                call->add_error(peer, reply.error().message);
              } else if (!call->response) {
                call->response = *std::move(reply);
              }
              call->changed.notify_one();
            });
}

void HedgedCaller::record_response(const NodeId& peer, Clock::duration response_time) {
  const std::lock_guard lock(mutex_);
  peers_[peer].silent_since.reset();
  // One response of a node that was paused must not delay the hedging of others.
  mean_response_time_ +=
      (std::min(response_time, get_slow_response_limit()) - mean_response_time_) /
      kResponseTimeSampleCount;
}

HedgedCaller::Clock::duration HedgedCaller::get_slow_response_limit() const {
  return std::clamp<Clock::duration>(kSlowResponseFactor * mean_response_time_,
                                     kMinSlowResponseLimit, kMaxSlowResponseLimit);
}

void HedgedCaller::send_probe(const NodeId& peer) {
  {
    const std::lock_guard lock(mutex_);
    PeerState& state = peers_[peer];
    if (state.is_probing || Clock::now() - state.probe_time < kProbeInterval) {
      return;
    }
    // A gap between probes is no evidence of silence.
    if (!state.silent_since || Clock::now() - state.probe_time > kProbeTimeout + kSilenceTimeout) {
      state.silent_since = Clock::now();
    }
    state.is_probing = true;
    state.probe_time = Clock::now();
  }
  rpc_.call(peer, {.type = kProbeReplica}, kProbeTimeout,
            [this, peer](const Result<IncomingMessage>& reply) {
              const std::lock_guard lock(mutex_);
              peers_[peer].is_probing = false;
              peers_[peer].has_failed_probe = !reply;
              if (reply) {
                peers_[peer].silent_since.reset();
              }
            });
}

bool HedgedCaller::is_unresponsive(const NodeId& peer) {
  const std::lock_guard lock(mutex_);
  const PeerState& state = peers_[peer];
  return state.has_failed_probe ||
         (state.is_probing && Clock::now() - state.probe_time >= kProbeResponseLimit);
}

bool HedgedCaller::is_silent(const NodeId& peer) {
  const std::lock_guard lock(mutex_);
  const Clock::time_point now = Clock::now();
  return now - peers_[peer].silent_since.value_or(now) > kSilenceTimeout;
}

bool HedgedCaller::is_preferred(const NodeId& peer) {
  if (is_unresponsive(peer)) {
    send_probe(peer);
    return false;
  }
  const std::lock_guard lock(mutex_);
  return Clock::now() >= peers_[peer].slow_until;
}

bool HedgedCaller::detect_slow_peer(const NodeId& peer, Clock::duration elapsed) {
  if (elapsed < kProbeInterval) {
    return false;
  }
  send_probe(peer);
  if (const std::lock_guard lock(mutex_); elapsed >= get_slow_response_limit()) {
    peers_[peer].slow_until = Clock::now() + kSlowPeerAvoidance;
    return true;
  }
  return is_unresponsive(peer);
}

}  // namespace nearcut
