#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <thread>

#include "catalog/records/membership.h"

namespace nearcut {

class RelayClient;

/// Returns ErrorCode::already_exists if a live node at another address has the id of `record`.
[[nodiscard]] Status check_unique_id(const Membership& membership, const NodeRecord& record);

/// Returns ErrorCode::unavailable if the record of node `id` belongs to another process, which is
/// an earlier one until this process is registered.
[[nodiscard]] Status check_incarnation(const Membership& membership, const NodeId& id,
                                       std::string_view incarnation);

/// Returns ErrorCode::unavailable while nodes of another release are live, unless the catalog has
/// been upgraded to this release.
[[nodiscard]] Status check_live_releases(const CatalogCache& catalog, const Membership& membership);

/// Publishes a node's record and renews its liveness lease in the background, until destruction
/// revokes the lease. While the node follows a relay, that relay does both. The referenced objects
/// must outlive it.
class NodeRegistration {
 public:
  /// `on_superseded` is called, and the registration ends, if another host has taken the id.
  /// `relay` may be null.
  NodeRegistration(EtcdOptions etcd_options, const CatalogCache& catalog,
                   const Membership& membership, const NodeRecord& record, RelayClient* relay,
                   std::function<void(const Error&)> on_superseded);
  ~NodeRegistration();

 private:
  void maintain_lease(const std::stop_token& stop_token);
  Status announce_node();
  Status check_record_ownership() const;
  Status publish_record();
  Status register_with_relay();

  /// A client of its own keeps renewals from waiting behind other calls.
  EtcdClient etcd_;
  const CatalogCache& catalog_;
  const Membership& membership_;
  const NodeRecord& record_;
  RelayClient* const relay_;
  const std::function<void(const Error&)> on_superseded_;
  /// Belongs to `thread_`.
  bool has_published_record_ = false;
  /// 0 until the record is published.
  std::atomic<std::int64_t> lease_id_ = 0;
  std::jthread thread_;
};

}  // namespace nearcut
