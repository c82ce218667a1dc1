#pragma once

#include <atomic>
#include <chrono>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/periodic_task.h"
#include "catalog/relay/call_forwarder.h"
#include "catalog/relay/follower_leases.h"

namespace nearcut {

/// A relay's side of relay_messages.h. It starts its threads at the first request.
class RelayServer {
 public:
  /// `etcd` is the client of `catalog`. The references must outlive the server.
  RelayServer(Rpc& rpc, EtcdClient& etcd, EtcdOptions etcd_options, CatalogCache& catalog,
              const Membership& membership, std::string incarnation);

  /// Requires that the Rpc and `etcd` have stopped.
  void stop();

 private:
  using Clock = std::chrono::steady_clock;

  struct PendingRequest {
    RelayChangesRequest request;
    Rpc::Responder respond;
    Clock::time_point deadline;
  };

  /// Passes the parsed requests of `type` to `handle_request`.
  template <typename Request>
  void set_handler(Rpc& rpc, MessageType type,
                   void (RelayServer::*handle_request)(Request, Rpc::Responder));
  void start_threads();
  void handle_heartbeat(RelayHeartbeat heartbeat, Rpc::Responder respond);
  void queue_request(RelayChangesRequest request, Rpc::Responder respond);
  void forward_call(ForwardedCall call, Rpc::Responder respond);
  void answer_requests();

  EtcdClient& etcd_;
  const EtcdOptions etcd_options_;
  CatalogCache& catalog_;
  const std::string incarnation_;
  FollowerLeases leases_;
  /// Is set by the first request, on the loop.
  std::optional<CallForwarder> forwarder_;
  /// Whether a heartbeat has arrived since the last run of `contact_task_`.
  std::atomic<bool> has_followers_ = false;

  std::mutex mutex_;
  std::vector<PendingRequest> pending_requests_;
  PeriodicTask changes_task_;
  PeriodicTask contact_task_;
};

}  // namespace nearcut
