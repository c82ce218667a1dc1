#include "catalog/relay/relay_server.h"

#include <map>

#include "catalog/relay/relay_messages.h"

namespace nearcut {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kRequestCheckInterval{250};
/// Followers cannot tell a stalled watch from an idle catalog, so the relay compares it with etcd.
constexpr milliseconds kContactInterval{1000};
constexpr milliseconds kMinContactInterval{250};
constexpr milliseconds kContactTimeout{3000};

}  // namespace

RelayServer::RelayServer(Rpc& rpc, EtcdClient& etcd, EtcdOptions etcd_options,
                         CatalogCache& catalog, const Membership& membership,
                         std::string incarnation)
    : etcd_(etcd),
      etcd_options_(std::move(etcd_options)),
      catalog_(catalog),
      incarnation_(std::move(incarnation)),
      leases_(etcd_options_, catalog, membership) {
  set_handler(rpc, kRelayHeartbeat, &RelayServer::handle_heartbeat);
  set_handler(rpc, kGetRelayChanges, &RelayServer::queue_request);
  set_handler(rpc, kForwardEtcdCall, &RelayServer::forward_call);
  catalog.subscribe(std::string(kCatalogPrefix), [this] { changes_task_.request_run(); });
}

template <typename Request>
void RelayServer::set_handler(Rpc& rpc, MessageType type,
                              void (RelayServer::*handle_request)(Request, Rpc::Responder)) {
  rpc.set_handler(type,
                  [this, handle_request](const IncomingMessage& message, Rpc::Responder respond) {
                    Result<Request> request = parse_header<Request>(message);
                    if (!request) {
                      respond(tl::make_unexpected(request.error()));
                      return;
                    }
                    if (!forwarder_) {
                      start_threads();
                    }
                    (this->*handle_request)(*std::move(request), std::move(respond));
                  });
}

void RelayServer::start_threads() {
  forwarder_.emplace(etcd_options_);
  leases_.start();
  changes_task_.start("relay-changes", kRequestCheckInterval, [this](const std::stop_token&) {
    answer_requests();
    return Status{};
  });
  contact_task_.start("relay-contact", kContactInterval, [this](const std::stop_token& token) {
    // The cache logs a failure, and recovers from it by itself.
    if (has_followers_.exchange(false) && catalog_.is_synchronized()) {
      std::ignore = catalog_.refresh(kContactTimeout);
    }
    sleep_unless_stopped(token, kMinContactInterval);
    return Status{};
  });
}

void RelayServer::stop() {
  leases_.stop();
  contact_task_.stop();
  changes_task_.stop();
  if (forwarder_) {
    forwarder_->stop();
  }
}

void RelayServer::handle_heartbeat(RelayHeartbeat heartbeat, Rpc::Responder respond) {
  has_followers_ = true;
  leases_.record_heartbeat(heartbeat);
  RelayStatus status;
  status.set_has_conflict(!catalog_.check_conflict());
  status.set_is_synchronized(catalog_.is_synchronized() && !status.has_conflict());
  for (const std::string& endpoint : etcd_.list_waiting_endpoints()) {
    status.add_waiting_endpoints(endpoint);
  }
  respond(RpcResponse{status.SerializeAsString()});
}

void RelayServer::queue_request(RelayChangesRequest request, Rpc::Responder respond) {
  const std::lock_guard lock(mutex_);
  // A request that waits for the next change needs no thread until then.
  if (request.session_id().empty() ||
      request.changes().known_revision() < catalog_.get_revision()) {
    changes_task_.request_run();
  }
  pending_requests_.push_back(
      {std::move(request), std::move(respond), Clock::now() + kMaxChangeWaitTime});
}

void RelayServer::forward_call(ForwardedCall call, Rpc::Responder respond) {
  // The caller may next wait for a change.
  has_followers_ = true;
  contact_task_.request_run();
  forwarder_->add_call(std::move(call), std::move(respond));
}

void RelayServer::answer_requests() {
  const std::string session_id = fmt::format("{}-{}", incarnation_, catalog_.get_watch_count());
  const bool is_synchronized = catalog_.is_synchronized() && catalog_.check_conflict();
  std::vector<PendingRequest> requests;
  {
    const std::lock_guard lock(mutex_);
    const std::int64_t revision = catalog_.get_revision();
    const Clock::time_point now = Clock::now();
    for (PendingRequest& pending : std::exchange(pending_requests_, {})) {
      const bool should_wait = is_synchronized && pending.request.session_id() == session_id &&
                               pending.request.changes().known_revision() >= revision &&
                               now < pending.deadline;
      (should_wait ? pending_requests_ : requests).push_back(std::move(pending));
    }
  }
  // Most followers ask for the same changes, and share one response.
  std::map<std::string, std::shared_ptr<const Block>> responses;
  for (const PendingRequest& pending : requests) {
    if (!is_synchronized) {
      pending.respond(make_error(ErrorCode::unavailable, "the relay cannot use etcd"));
      continue;
    }
    std::shared_ptr<const Block>& block = responses[pending.request.changes().SerializeAsString()];
    if (!block) {
      block = std::make_shared<Block>(copy_to_block(
          as_byte_span(catalog_.list_changes(pending.request.changes()).SerializeAsString())));
    }
    pending.respond(RpcResponse{.header = session_id, .payload = block, .lane = Lane::interactive});
  }
}

}  // namespace nearcut
