#include "catalog/relay/relay_client.h"

#include <algorithm>
#include <future>
#include <nlohmann/json.hpp>

#include "base/log.h"
#include "catalog/relay/relay_messages.h"
#include "catalog/replication/catalog_changes.h"
#include "etcd/backoff.h"

namespace nearcut {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kHeartbeatInterval{1000};
/// Doubles with each round of silent relays, so that busy ones get no further TLS handshakes.
constexpr milliseconds kHeartbeatTimeout{1000};
constexpr std::size_t kMaxTimeoutDoublingCount = 3;
constexpr milliseconds kFailureInterval{250};
/// A call that waits this long causes a heartbeat, which finds a silent relay.
constexpr milliseconds kCallPollInterval{250};
constexpr milliseconds kRetryDelay{50};
/// The followers of a failed relay or etcd all notice it at once. These spread what they do next:
/// moving to another relay, talking to etcd without relays, and testing the relays' claim that etcd
/// is unavailable. That limits the whole cluster to about 1,000, 100 and 2 of them per second.
constexpr milliseconds kRotationDelayPerNode{2};
constexpr milliseconds kFallbackDelayPerNode{10};
constexpr milliseconds kProbeDelayPerNode{1000};
constexpr milliseconds kMinRotationDelay{250};
constexpr milliseconds kMinFallbackDelay{3000};
constexpr milliseconds kProbeTimeout{2000};
/// Applies until a node has a catalog.
constexpr std::int64_t kAssumedNodeCount = 1000;

}  // namespace

Result<std::unique_ptr<RelayClient>> RelayClient::create(EventLoop& loop, TransportOptions options,
                                                         std::vector<RelayAddress> relays,
                                                         EtcdOptions etcd_options) {
  options.node_id += "/catalog";
  options.listen_address.port = 0;
  NEARCUT_ASSIGN_OR_RETURN(auto transport, Transport::create(loop, std::move(options)));
  return std::unique_ptr<RelayClient>(
      new RelayClient(loop, std::move(transport), std::move(relays), std::move(etcd_options)));
}

RelayClient::RelayClient(EventLoop& loop, std::unique_ptr<Transport> transport,
                         std::vector<RelayAddress> relays, EtcdOptions etcd_options)
    : transport_(std::move(transport)),
      rpc_(loop, *transport_),
      relays_(std::move(relays)),
      relay_index_(std::random_device()() % relays_.size()),
      relay_status_(make_error(ErrorCode::unavailable, "no relay has answered yet")),
      probe_client_(std::move(etcd_options)) {}

void RelayClient::start(const CatalogCache& catalog, const Membership& membership) {
  catalog_ = &catalog;
  membership_ = &membership;
  transport_->start([this](const NodeId& id) {
    const auto member = membership_->find_member(id);
    return member && member->is_live
               ? member->transport_address
               : std::ranges::find(relays_, id, &RelayAddress::id)->transport_address;
  });
  heartbeat_task_.start("relay-heartbeat", kHeartbeatInterval,
                        [this](const std::stop_token& stop_token) {
                          send_heartbeat(stop_token);
                          return Status{};
                        });
}

void RelayClient::stop() {
  if (const std::lock_guard lock(mutex_); std::exchange(is_stopped_, true)) {
    return;
  }
  relay_changed_.notify_all();
  probe_client_.stop();
  rpc_.stop();
  heartbeat_task_.stop();
  transport_->stop();
}

bool RelayClient::is_following() const {
  const bool has_conflict = !catalog_->check_conflict();
  const std::lock_guard lock(mutex_);
  return is_following_ && !has_conflict;
}

Result<UpstreamState> RelayClient::fetch_state(const CatalogState& base,
                                               const std::string& session_id, milliseconds timeout,
                                               const std::function<bool()>& is_cancelled) {
  UpstreamState result;
  const auto request_changes = [&](const CatalogChangesRequest& changes) -> Result<CatalogChanges> {
    const bool is_first_request = result.session_id.empty();
    RelayChangesRequest request;
    *request.mutable_changes() = changes;
    request.set_session_id(is_first_request ? session_id : "");
    const auto wait_time = request.session_id().empty() ? milliseconds(0) : kMaxChangeWaitTime;
    NEARCUT_ASSIGN_OR_RETURN(const IncomingMessage message,
                             call_relay({kGetRelayChanges, request.SerializeAsString()},
                                        Clock::now() + wait_time + timeout, is_cancelled));
    if (std::exchange(result.session_id, message.header) != message.header && !is_first_request) {
      return make_error(ErrorCode::unavailable, "the relay changed during a transfer");
    }
    return parse_catalog_changes(message);
  };
  NEARCUT_ASSIGN_OR_RETURN(result.state, fetch_catalog_state(base, request_changes));
  return result;
}

std::optional<Result<Json>> RelayClient::forward_call(std::string_view method, const Json& request,
                                                      milliseconds timeout) {
  const Clock::time_point deadline = Clock::now() + timeout;
  ForwardedCall call;
  call.set_method(std::string(method));
  const auto check_relay = [this] {
    heartbeat_task_.request_run();
    return false;
  };
  for (Backoff backoff(kRetryDelay, kHeartbeatInterval); is_following(); backoff.increase_delay()) {
    call.set_request(format_json(request));
    call.set_timeout_milliseconds((deadline - Clock::now()) / milliseconds(1));
    const auto response =
        call_relay({kForwardEtcdCall, call.SerializeAsString()}, deadline, check_relay);
    if (response) {
      return parse_json(as_string_view(response->payload.get_bytes()), "the response of etcd");
    }
    if (response.error().code != ErrorCode::unavailable) {
      return tl::make_unexpected(response.error());
    }
    heartbeat_task_.request_run();
    std::unique_lock lock(mutex_);
    if (relay_changed_.wait_until(lock, std::min(Clock::now() + backoff.draw_delay(), deadline),
                                  [this] { return is_stopped_; }) ||
        Clock::now() >= deadline) {
      return make_error(ErrorCode::unavailable, "the catalog (etcd) was unavailable for {} ms: {}",
                        timeout.count(), response.error().message);
    }
  }
  return std::nullopt;
}

void RelayClient::set_registration(std::optional<FollowerRegistration> registration) {
  const std::lock_guard lock(mutex_);
  if (registration &&
      (!registration_ || registration_->SerializeAsString() != registration->SerializeAsString())) {
    heartbeat_task_.request_run();
  }
  registration_ = std::move(registration);
}

void RelayClient::end_registration(milliseconds timeout) {
  std::unique_lock lock(mutex_);
  if (const auto registration = std::exchange(registration_, {})) {
    const NodeId& relay_id = relays_[relay_index_].id;
    lock.unlock();
    RelayHeartbeat heartbeat;
    *heartbeat.mutable_registration() = *registration;
    heartbeat.set_is_leaving(true);
    std::ignore =
        rpc_.call_and_wait(relay_id, {kRelayHeartbeat, heartbeat.SerializeAsString()}, timeout);
  }
}

std::set<std::string> RelayClient::list_waiting_endpoints() {
  const std::lock_guard lock(mutex_);
  return waiting_endpoints_;
}

Result<IncomingMessage> RelayClient::call_relay(OutgoingMessage request, Clock::time_point deadline,
                                                const std::function<bool()>& is_cancelled) {
  std::unique_lock lock(mutex_);
  relay_changed_.wait_until(lock, deadline,
                            [this] { return relay_status_ || !is_following_ || is_stopped_; });
  NEARCUT_RETURN_IF_ERROR(relay_status_);
  const std::uint64_t failure_count = failure_count_;
  const auto promise = std::make_shared<std::promise<Result<IncomingMessage>>>();
  std::future<Result<IncomingMessage>> response = promise->get_future();
  rpc_.call(relays_[relay_index_].id, std::move(request),
            std::max(std::chrono::ceil<milliseconds>(deadline - Clock::now()), kRetryDelay),
            [promise](Result<IncomingMessage> message) { promise->set_value(std::move(message)); });
  lock.unlock();
  while (response.wait_for(kCallPollInterval) != std::future_status::ready) {
    if (is_cancelled()) {
      return make_error(ErrorCode::cancelled, "the request to the relay was cancelled");
    }
    const std::lock_guard failure_lock(mutex_);
    if (failure_count_ != failure_count) {
      return make_error(ErrorCode::unavailable, "the relay failed during a request");
    }
  }
  return response.get();
}

void RelayClient::send_heartbeat(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  const NodeId& relay_id = relays_[relay_index_].id;
  RelayHeartbeat heartbeat;
  if (registration_) {
    *heartbeat.mutable_registration() = *registration_;
  }
  lock.unlock();
  const milliseconds timeout =
      kHeartbeatTimeout *
      (1 << std::min(silent_relay_count_ / relays_.size(), kMaxTimeoutDoublingCount));
  const Result<RelayStatus> status =
      rpc_.call_and_wait(relay_id, {kRelayHeartbeat, heartbeat.SerializeAsString()}, timeout)
          .and_then(parse_header<RelayStatus>);
  if (!status || !status->is_synchronized()) {
    handle_failure(status);
    // The first round of refused connections is not delayed, and a node that talks to etcd itself
    // is in no hurry.
    if (is_following()) {
      const bool is_first_round = !status && silent_relay_count_ < relays_.size();
      sleep_unless_stopped(stop_token, is_first_round ? milliseconds(0) : kFailureInterval);
      heartbeat_task_.request_run();
    }
    return;
  }
  silent_relay_count_ = 0;
  rotation_time_ = fallback_time_ = probe_time_ = std::nullopt;
  lock.lock();
  if (!std::exchange(is_following_, true)) {
    log_info("following the catalog through the relay '{}' again", relay_id);
  }
  waiting_endpoints_.clear();
  if (!std::exchange(relay_status_, {})) {
    relay_changed_.notify_all();
  }
}

/// `status` is the response of a relay that is not synchronized, or an error.
void RelayClient::handle_failure(const Result<RelayStatus>& status) {
  const Clock::time_point now = Clock::now();
  const bool is_etcd_unavailable = status && !status->has_conflict();
  silent_relay_count_ = is_etcd_unavailable ? 0 : silent_relay_count_ + 1;
  if (is_etcd_unavailable || !fallback_time_) {
    fallback_time_ = now + kMinFallbackDelay + draw_delay(kFallbackDelayPerNode);
  }
  if (!rotation_time_) {
    rotation_time_ = now + kMinRotationDelay + draw_delay(kRotationDelayPerNode);
  }
  std::unique_lock lock(mutex_);
  ++failure_count_;
  relay_status_ =
      make_error(ErrorCode::unavailable, "the relay '{}' failed: {}", relays_[relay_index_].id,
                 !status ? status.error().message : "it cannot use etcd");
  if (status) {
    waiting_endpoints_ = {status->waiting_endpoints().begin(), status->waiting_endpoints().end()};
  }
  if (!is_etcd_unavailable || now >= *rotation_time_) {
    // A random step spreads the followers of a failed relay over the others.
    relay_index_ += 1 + (silent_relay_count_ == 1 && relays_.size() > 1
                             ? std::random_device()() % (relays_.size() - 1)
                             : 0);
    relay_index_ %= relays_.size();
    rotation_time_.reset();
  }
  if (!is_following_ || is_stopped_) {
    return;
  }
  lock.unlock();
  if (should_stop_following()) {
    lock.lock();
    log_warning("talking to etcd without a relay: {}", relay_status_.error().message);
    is_following_ = false;
    relay_changed_.notify_all();
  }
}

bool RelayClient::should_stop_following() {
  const Clock::time_point now = Clock::now();
  if (now >= *fallback_time_ && silent_relay_count_ >= relays_.size()) {
    return true;
  }
  // The relays alone may be cut off from etcd.
  if (probe_time_ && now < *probe_time_) {
    return false;
  }
  const bool has_succeeded = probe_time_ && probe_client_.get_key(kCatalogHeadKey, kProbeTimeout);
  // One success may only mean that etcd has returned, which the relays notice before the next.
  probe_time_ = Clock::now() + kMinFallbackDelay +
                (has_succeeded ? milliseconds(0) : draw_delay(kProbeDelayPerNode));
  return std::exchange(has_probe_succeeded_, has_succeeded) && has_succeeded;
}

milliseconds RelayClient::draw_delay(milliseconds delay_per_node) const {
  const std::int64_t node_count = std::ssize(*membership_->get_members());
  return draw_jitter(delay_per_node * (node_count > 0 ? node_count : kAssumedNodeCount));
}

}  // namespace nearcut
