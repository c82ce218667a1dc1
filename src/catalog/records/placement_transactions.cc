#include "catalog/records/placement_transactions.h"

#include <algorithm>
#include <thread>

#include "base/text.h"
#include "catalog/records/placement_balancer.h"

namespace nearcut {
namespace {

/// Outside kCatalogPrefix, because few nodes read reports.
constexpr std::string_view kReportPrefix = "replica-reports/v1/";
/// The nodes of a smaller cluster register within moments.
constexpr std::size_t kMinSlowlyJoiningNodeCount = 16;
constexpr std::chrono::milliseconds kJoinInterval{1500};
constexpr int kMaxJoinIntervalCount = 10;

/// Each node that joins after the first map was created makes groups move.
void wait_for_joining_nodes(const Membership& membership) {
  std::size_t known_count = kMinSlowlyJoiningNodeCount - 1;
  for (int index = 0; index < kMaxJoinIntervalCount; ++index) {
    const std::size_t count = membership.get_members()->size();
    if (count <= std::exchange(known_count, count)) {
      return;
    }
    std::this_thread::sleep_for(kJoinInterval);
  }
}

bool holds_any_group(const PlacementMap& map, const NodeId& id) {
  return std::ranges::any_of(map.groups,
                             [&](const PlacementGroup& group) { return group.has_holder(id); });
}

/// Like balance_placement(), but also uses the nodes whose drain has not finished.
Status balance_with_draining_nodes(PlacementMap& map, const std::vector<StorageNode>& nodes,
                                   std::int64_t next_epoch) {
  std::set<NodeId> draining_nodes = map.draining_nodes;
  std::erase_if(map.draining_nodes, [&](const NodeId& id) { return holds_any_group(map, id); });
  Status status = balance_placement(map, nodes, next_epoch);
  map.draining_nodes = std::move(draining_nodes);
  return status;
}

/// Returns whether `failed_ids` are fewer than half of `node_ids`, with or without one rack.
bool is_minority(const std::set<NodeId>& node_ids, const std::vector<NodeId>& failed_ids,
                 const std::vector<Member>& members) {
  // The nodes that work less those that have failed.
  const std::int64_t margin = std::ssize(node_ids) - 2 * std::ssize(failed_ids);
  std::map<std::string_view, std::int64_t> rack_margins;
  for (const Member& member : members) {
    if (!member.rack.empty() && node_ids.contains(member.id)) {
      rack_margins[member.rack] += std::ranges::binary_search(failed_ids, member.id) ? -1 : 1;
    }
  }
  return margin > 0 || (node_ids.size() >= failed_ids.size() + kDefaultReplicaCount &&
                        std::ranges::any_of(rack_margins, [&](const auto& entry) {
                          return margin - entry.second > 0;
                        }));
}

}  // namespace

Result<Transaction> build_placement_transaction(const DataSnapshot& snapshot,
                                                const std::vector<Member>& members,
                                                const PlacementEdit& edit) {
  const PlacementMap& current = *snapshot.placement;
  PlacementMap map = current;
  if (edit) {
    NEARCUT_RETURN_IF_ERROR(edit(map));
  }
  std::vector<StorageNode> nodes;
  for (const Member& member : members) {
    if (member.role == NodeRole::storage) {
      nodes.push_back({member.id, member.rack, member.capacity_bytes});
    }
  }
  const auto is_removed = [&nodes](const NodeId& id) {
    return std::ranges::find(nodes, id, &StorageNode::id) == nodes.end();
  };
  std::erase_if(map.draining_nodes, is_removed);
  std::erase_if(map.full_nodes, is_removed);
  std::erase_if(map.excluded_nodes, [&](const auto& entry) { return is_removed(entry.first); });
  if (map.excluded_nodes != current.excluded_nodes ||
      map.three_replica_datasets != current.three_replica_datasets) {
    map.epoch = current.epoch + 1;
  }
  Status status = balance_placement(map, nodes, current.epoch + 1);
  // A failure suspends a running drain, but a new drain needs two other nodes.
  if (!status && !map.excluded_nodes.empty() &&
      std::ranges::includes(current.draining_nodes, map.draining_nodes)) {
    status = balance_with_draining_nodes(map, nodes, current.epoch + 1);
  }
  NEARCUT_RETURN_IF_ERROR(status);
  if (map == current) {
    return Transaction{};
  }
  const std::string key = get_placement_key();
  return Transaction{.conditions = {snapshot.require_unchanged(key)},
                     .puts = {{key, serialize_placement_map(map)}}};
}

Result<std::shared_ptr<const DataSnapshot>> update_placement(DataCatalog& catalog,
                                                             const Membership& membership,
                                                             const PlacementEdit& edit) {
  if (catalog.get_snapshot()->placement->groups.empty()) {
    wait_for_joining_nodes(membership);
  }
  return catalog.update_records([&](const DataSnapshot& snapshot) {
    return build_placement_transaction(snapshot, *membership.get_members(), edit);
  });
}

std::set<NodeId> list_replica_nodes(const PlacementMap& map) {
  std::set<NodeId> node_ids;
  for (const PlacementGroup& group : map.groups) {
    node_ids.insert(group.replicas.begin(), group.replicas.end());
  }
  return node_ids;
}

std::vector<NodeId> list_live_storage_nodes(const Membership& membership) {
  const auto members = membership.get_members();
  std::vector<NodeId> node_ids;
  for (const Member& member : *members) {
    if (member.role == NodeRole::storage && member.is_live) {
      node_ids.push_back(member.id);
    }
  }
  return node_ids;
}

Status exclude_nodes(PlacementMap& map, const std::set<NodeId>& node_ids,
                     const std::vector<Member>& members) {
  std::set<NodeId> replica_nodes = list_replica_nodes(map);
  for (const NodeId& id : map.draining_nodes) {
    if (replica_nodes.size() == kDefaultReplicaCount && !map.excluded_nodes.contains(id) &&
        holds_any_group(map, id)) {
      replica_nodes.insert(id);
    }
  }
  std::vector<NodeId> failed_nodes;
  std::ranges::set_intersection(node_ids, replica_nodes, std::back_inserter(failed_nodes));
  if (!is_minority(replica_nodes, failed_nodes, members)) {
    return make_error(ErrorCode::unavailable,
                      "two replicas cannot be written: {} of {} storage nodes are unreachable ({})",
                      failed_nodes.size(), replica_nodes.size(), join_names(failed_nodes));
  }
  for (const NodeId& id : failed_nodes) {
    map.excluded_nodes[id] = map.epoch + 1;
  }
  return {};
}

std::string get_replica_report_key(const NodeId& node_id) {
  return std::string(kReportPrefix) + node_id;
}

Status write_replica_report(EtcdClient& etcd, const NodeId& node_id, const ReplicaReport& report) {
  // The condition keeps a write that timed out and arrives late from replacing a newer report.
  const std::string key = get_replica_report_key(node_id);
  NEARCUT_ASSIGN_OR_RETURN(const auto stored, etcd.get_key(key));
  NEARCUT_ASSIGN_OR_RETURN(
      const TransactionResult result,
      etcd.commit_transaction({.conditions = {{key, stored ? stored->mod_revision : 0}},
                               .puts = {{key, report.SerializeAsString()}}}));
  if (!result.is_committed) {
    return make_error(ErrorCode::unavailable, "an earlier write has changed '{}' meanwhile", key);
  }
  return {};
}

Result<ReplicaReports> read_replica_reports(EtcdClient& etcd, const Membership& membership) {
  NEARCUT_ASSIGN_OR_RETURN(const RangeResult range, etcd.get_prefix(kReportPrefix));
  ReplicaReports reports;
  for (const KeyValue& entry : range.entries) {
    const auto member = membership.find_member(entry.key.substr(kReportPrefix.size()));
    ReplicaReport report;
    if (member && member->is_live && report.ParseFromString(entry.value) &&
        report.incarnation() == member->incarnation) {
      reports[member->id] = std::move(report);
    }
  }
  return reports;
}

bool is_replica_complete(const PlacementMap& map, std::size_t group_index, const NodeId& node_id,
                         const ReplicaReports& reports) {
  const auto entry = reports.find(node_id);
  if (entry == reports.end()) {
    return false;
  }
  // A report from before a split describes the group's parent.
  const ReplicaReport& report = entry->second;
  return report.group_count() > 0 && report.placement_epoch() >= map.groups[group_index].epoch &&
         std::ranges::count(report.incomplete_groups(), group_index % report.group_count()) == 0;
}

}  // namespace nearcut
