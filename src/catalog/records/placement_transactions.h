#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "catalog/records/data_catalog.h"
#include "catalog/records/membership.h"

namespace nearcut {

using PlacementEdit = std::function<Status(PlacementMap&)>;

/// Applies `edit`, which may be empty, to the map and balances it over the storage nodes among
/// `members`. Creates the map if there is none. Has no writes if nothing changes.
[[nodiscard]] Result<Transaction> build_placement_transaction(const DataSnapshot& snapshot,
                                                              const std::vector<Member>& members,
                                                              const PlacementEdit& edit);

/// Commits build_placement_transaction() and returns the records after it.
[[nodiscard]] Result<std::shared_ptr<const DataSnapshot>> update_placement(
    DataCatalog& catalog, const Membership& membership, const PlacementEdit& edit = {});

/// Returns the nodes that are replicas of at least one group.
[[nodiscard]] std::set<NodeId> list_replica_nodes(const PlacementMap& map);

[[nodiscard]] std::vector<NodeId> list_live_storage_nodes(const Membership& membership);

/// A PlacementEdit that moves all groups away from `node_ids`. Returns ErrorCode::unavailable, with
/// no change, if they are half of the replica nodes or more, also without the nodes of any one
/// rack: the fault is then probably the caller's or the network's, and the other nodes could not
/// hold the data. `members` have the racks.
[[nodiscard]] Status exclude_nodes(PlacementMap& map, const std::set<NodeId>& node_ids,
                                   const std::vector<Member>& members);

using ReplicaReports = std::map<NodeId, ReplicaReport>;

[[nodiscard]] Status write_replica_report(EtcdClient& etcd, const NodeId& node_id,
                                          const ReplicaReport& report);

/// Returns the reports that the running processes of live members wrote.
[[nodiscard]] Result<ReplicaReports> read_replica_reports(EtcdClient& etcd,
                                                          const Membership& membership);

/// Returns whether `node_id`, a replica of the group, has reported all of its files since the
/// group last changed.
[[nodiscard]] bool is_replica_complete(const PlacementMap& map, std::size_t group_index,
                                       const NodeId& node_id, const ReplicaReports& reports);

[[nodiscard]] std::string get_replica_report_key(const NodeId& node_id);

}  // namespace nearcut
