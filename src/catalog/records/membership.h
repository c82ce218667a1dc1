#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "base/json.h"
#include "catalog/replication/catalog_cache.h"
#include "net/address.h"
#include "net/message.h"

namespace nearcut {

/// Subscribe to this prefix of the CatalogCache to learn of changes of members or their liveness.
inline constexpr std::string_view kMembershipPrefix = "catalog/members/";

enum class NodeRole : std::uint8_t { storage, compute };

[[nodiscard]] std::string_view get_node_role_name(NodeRole role);

/// What a node publishes about itself. The record stays until an operator removes the node.
struct NodeRecord {
  NodeId id;
  NodeRole role = NodeRole::storage;
  /// Empty if no rack is declared.
  std::string rack;
  Address transport_address;
  std::string http_url;
  /// Changes when one of the node's data directories is emptied, added or removed. A directory that
  /// is restored from an old copy keeps it.
  std::string disk_id;
  /// Differs for each start of the process.
  std::string incarnation;
  std::uint64_t memory_bytes = 0;
  std::int64_t worker_threads = 0;
  /// That of all disks when the process started. 0 in the records of release 0.2.0.
  std::uint64_t capacity_bytes = 0;
};

struct Member : NodeRecord {
  /// Whether the node holds its lease. Only a hint: it lags a failure by about 5 s, is frozen while
  /// etcd is unavailable, and etcd may revoke the leases of healthy nodes.
  bool is_live = false;
  /// The etcd revision of the record.
  std::int64_t revision = 0;
};

[[nodiscard]] Json convert_to_json(const NodeRecord& record);

/// Returns the value of the record's etcd key.
[[nodiscard]] std::string serialize_node_record(const NodeRecord& record);

[[nodiscard]] std::vector<NodeId> list_node_ids(const std::vector<Member>& members);

/// The etcd keys of a node's record and of its liveness lease.
[[nodiscard]] std::string get_node_record_key(const NodeId& id);
[[nodiscard]] std::string get_node_liveness_key(const NodeId& id);

/// The cluster's nodes according to a CatalogCache. Thread-safe; never blocks.
class Membership {
 public:
  /// `cache` must outlive the membership.
  explicit Membership(const CatalogCache& cache) : cache_(cache) {}

  /// Returns an immutable list, sorted by id. The pointer changes only when the members do.
  [[nodiscard]] std::shared_ptr<const std::vector<Member>> get_members() const;

  /// Returns null for an unknown `id`.
  [[nodiscard]] std::shared_ptr<const Member> find_member(const NodeId& id) const;

 private:
  const CatalogCache& cache_;
  mutable std::mutex mutex_;
  mutable std::shared_ptr<const std::vector<Member>> members_ =
      std::make_shared<std::vector<Member>>();
  /// Has the entries from which `members_` derives.
  mutable CatalogState state_;
};

}  // namespace nearcut
