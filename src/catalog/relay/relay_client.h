#pragma once

#include <chrono>
#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/periodic_task.h"
#include "catalog/records/membership.h"
#include "catalog/relay/relay.pb.h"
#include "catalog/relay/relay_address.h"
#include "catalog/replication/catalog_cache.h"
#include "net/rpc.h"

namespace nearcut {

/// A follower's side of relay_messages.h. It selects a relay that reaches etcd. While no relay
/// answers, or the node refuses etcd's catalog, it stops following, and the node talks to etcd
/// itself. Thread-safe.
class RelayClient final : public CatalogUpstream {
 public:
  /// The client has a transport of its own, because a node needs the catalog before it accepts
  /// connections. `options` are those of the node's transport, and `loop` must outlive the client.
  [[nodiscard]] static Result<std::unique_ptr<RelayClient>> create(EventLoop& loop,
                                                                   TransportOptions options,
                                                                   std::vector<RelayAddress> relays,
                                                                   EtcdOptions etcd_options);
  ~RelayClient() override { stop(); }

  /// The arguments must stay valid until stop().
  void start(const CatalogCache& catalog, const Membership& membership);
  /// Fails the running calls and all later ones.
  void stop();

  [[nodiscard]] bool is_following() const override;
  [[nodiscard]] Result<UpstreamState> fetch_state(
      const CatalogState& base, const std::string& session_id, std::chrono::milliseconds timeout,
      const std::function<bool()>& is_cancelled) override;

  /// An EtcdClient::Forwarder.
  [[nodiscard]] std::optional<Result<Json>> forward_call(std::string_view method,
                                                         const Json& request,
                                                         std::chrono::milliseconds timeout);

  /// Makes each heartbeat keep `registration` stored and live, or none.
  void set_registration(std::optional<FollowerRegistration> registration);
  /// Makes the relay end the node's liveness, and waits at most `timeout` for its answer.
  void end_registration(std::chrono::milliseconds timeout);

  /// Returns the relay's EtcdClient::list_waiting_endpoints().
  [[nodiscard]] std::set<std::string> list_waiting_endpoints();

 private:
  using Clock = std::chrono::steady_clock;

  RelayClient(EventLoop& loop, std::unique_ptr<Transport> transport,
              std::vector<RelayAddress> relays, EtcdOptions etcd_options);

  /// Waits for a usable relay, and then for its response while it stays usable.
  Result<IncomingMessage> call_relay(OutgoingMessage request, Clock::time_point deadline,
                                     const std::function<bool()>& is_cancelled);
  void send_heartbeat(const std::stop_token& stop_token);
  void handle_failure(const Result<RelayStatus>& status);
  [[nodiscard]] bool should_stop_following();
  [[nodiscard]] std::chrono::milliseconds draw_delay(
      std::chrono::milliseconds delay_per_node) const;

  const std::unique_ptr<Transport> transport_;
  Rpc rpc_;
  const std::vector<RelayAddress> relays_;
  const CatalogCache* catalog_ = nullptr;
  const Membership* membership_ = nullptr;

  mutable std::mutex mutex_;
  std::condition_variable relay_changed_;
  bool is_following_ = true;
  bool is_stopped_ = false;
  std::size_t relay_index_;
  /// The outcome of the last heartbeat.
  Status relay_status_;
  /// Counts the failed heartbeats.
  std::uint64_t failure_count_ = 0;
  std::optional<FollowerRegistration> registration_;
  std::set<std::string> waiting_endpoints_;

  /// These belong to the thread of `heartbeat_task_`.
  EtcdClient probe_client_;
  std::size_t silent_relay_count_ = 0;
  std::optional<Clock::time_point> rotation_time_;
  std::optional<Clock::time_point> fallback_time_;
  std::optional<Clock::time_point> probe_time_;
  bool has_probe_succeeded_ = false;
  PeriodicTask heartbeat_task_;
};

}  // namespace nearcut
