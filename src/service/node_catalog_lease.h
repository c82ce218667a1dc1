#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>

#include "base/periodic_task.h"
#include "base/thread.h"
#include "catalog/records/membership.h"
#include "catalog/replication/catalog_lease.h"
#include "catalog/replication/lease_protocol.h"
#include "etcd/etcd_session.h"
#include "net/rpc.h"

namespace nearcut {

/// Runs a LeaseProtocol with a node's clock, catalog, connections and threads.
class NodeCatalogLease final : public CatalogLease, private LeaseEnvironment {
 public:
  /// The arguments must outlive the lease, and `catalog` must have started.
  NodeCatalogLease(const NodeRecord& self, Rpc& rpc, EtcdClient& etcd, CatalogCache& catalog,
                   const Membership& membership);

  void record_empty_start() { protocol_.record_empty_start(); }

  /// Requires a started transport.
  void start();
  /// Requires a stopped EtcdClient, and a stopped Rpc whose loop still runs.
  void stop();

  [[nodiscard]] Status confirm_catalog() override;
  [[nodiscard]] Status publish_writes() override;
  [[nodiscard]] Status publish_cache() override;
  [[nodiscard]] Status announce_cache() override;

  [[nodiscard]] bool is_witness() { return protocol_.is_witness(); }

  /// Counts the calls of confirm_catalog() that failed.
  [[nodiscard]] std::uint64_t get_failure_count() const { return failure_count_; }

 private:
  std::chrono::nanoseconds get_time() override;
  void sleep_for(std::chrono::nanoseconds duration) override;
  std::shared_ptr<const LeaseView> get_view() override;
  bool refuses_etcd() override { return !catalog_.check_conflict(); }
  bool is_member(const NodeId& id) override { return membership_.find_member(id) != nullptr; }
  LeaseConfiguration select_configuration(const LeaseConfiguration& current) override;
  std::uint64_t get_etcd_session_id() override { return etcd_session_.get_id(); }
  bool is_etcd_session_alive(std::uint64_t id) override { return etcd_session_.is_alive(id); }
  Status refresh_catalog(bool is_quick) override;
  Result<PublicationChain> read_publications(bool is_quick) override;
  Status fetch_catalog(const NodeId& peer_id, const CatalogVersion& version) override;
  Status save_catalog() override { return catalog_.save_snapshot(); }
  Result<TransactionResult> commit_transaction(const Transaction& transaction) override;
  void call_peers(const std::set<NodeId>& peer_ids, const LeaseRequest& request,
                  std::chrono::milliseconds timeout, const ResponseHandler& on_response) override;

  Status renew_expired_lease();
  [[nodiscard]] Status check_write_retained(const std::string& write_id);
  void save_first_configuration();
  void serve_request(const IncomingMessage& message, const Rpc::Responder& respond);
  Result<RpcResponse> serve_catalog(const IncomingMessage& message);
  Status renew_in_background();
  Status maintain_configuration();

  const NodeId node_id_;
  const NodeRole role_;
  Rpc& rpc_;
  EtcdClient& etcd_;
  CatalogCache& catalog_;
  const Membership& membership_;
  EtcdSession etcd_session_{etcd_, node_id_};
  LeaseProtocol protocol_;

  std::mutex view_mutex_;
  std::int64_t view_revision_ = -1;
  std::shared_ptr<const LeaseView> view_;

  /// True once save_first_configuration() has nothing left to do.
  std::atomic<bool> has_saved_configuration_ = false;

  /// Concurrent requests share one renewal.
  std::mutex renewal_mutex_;
  std::chrono::nanoseconds renewal_end_time_{};
  Status renewal_status_;
  std::atomic<std::uint64_t> failure_count_ = 0;

  /// The last catalog revision that needed no reconfiguration. For `maintenance_task_` only.
  std::int64_t maintained_revision_ = -1;
  std::chrono::nanoseconds maintenance_retry_time_{};

  /// For `renewal_task_` only.
  std::optional<std::chrono::nanoseconds> poll_time_;

  std::atomic<int> pending_store_count_ = 0;
  ThreadPool store_thread_{"lease-store", 1};
  ThreadPool serving_thread_{"catalog-serve", 1};
  PeriodicTask renewal_task_;
  PeriodicTask maintenance_task_;
};

}  // namespace nearcut
