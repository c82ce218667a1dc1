#include "ingest/storage_limits.h"

#include <algorithm>
#include <sstream>

#include "catalog/records/saved_datasets.h"
#include "catalog/records/stored_bytes.h"
#include "catalog/records/users.h"
#include "disk/disk_usage.h"

namespace nearcut {
namespace {

/// Empty. The response's header is the capacity and the available bytes, as text.
constexpr MessageType kGetDiskUsage{Channel::data, 60};
constexpr std::chrono::seconds kDiskUsageTimeout{1};
/// Covers the parity of shards, and nodes that get more than their share of the groups.
constexpr double kSlackFactor = 1.25;

}  // namespace

Status check_repair_space(std::span<const DiskUsage> usages, double stored_bytes,
                          double added_bytes) {
  double total_capacity = 0;
  double largest_capacity = 0;
  double used_bytes = 0;
  for (const DiskUsage& usage : usages) {
    total_capacity += static_cast<double>(usage.capacity_bytes);
    largest_capacity = std::max(largest_capacity, static_cast<double>(usage.capacity_bytes));
    used_bytes += static_cast<double>(usage.capacity_bytes - usage.available_bytes);
  }
  // The disks may hold other files, and the catalog states only uncompressed sizes.
  stored_bytes = std::min(stored_bytes, used_bytes);
  // With only two nodes, a repair has no destination.
  const double lost_capacity = usages.size() > 2 ? largest_capacity : 0;
  const double repair_bytes = stored_bytes * lost_capacity / total_capacity;
  for (const DiskUsage& usage : usages) {
    const double share =
        static_cast<double>(usage.capacity_bytes) / (total_capacity - lost_capacity);
    const auto required_bytes =
        get_reserved_bytes(usage) +
        static_cast<std::uint64_t>(kSlackFactor * share * (added_bytes + repair_bytes));
    if (required_bytes > usage.available_bytes) {
      return make_error(ErrorCode::failed_precondition,
                        "the storage nodes lack space for the result: with the other unfinished "
                        "writes and the space that the repair of a lost node needs, a node that "
                        "has {} available would need {}; delete datasets, or add storage nodes",
                        format_byte_size(usage.available_bytes), format_byte_size(required_bytes));
    }
  }
  return {};
}

StorageLimits::StorageLimits(NodeContext& node) : node_(node) {
  node.rpc.set_handler(kGetDiskUsage, [&node](const IncomingMessage&, const Rpc::Responder& reply) {
    const DiskUsage usage = node.disks.get_usage();
    reply(RpcResponse{fmt::format("{} {}", usage.capacity_bytes, usage.available_bytes)});
  });
}

Status StorageLimits::check_owner_quota(const DataSnapshot& snapshot, const IngestRecord& proposal,
                                        Transaction& transaction) const {
  // `snapshot` may have an older record of the user, and must not have older attempts than it.
  const CatalogState state = node_.catalog.get_state();
  const auto entry = state.find_entry(get_user_key(get_ingest_owner(snapshot, proposal)));
  if (!entry) {
    return {};
  }
  NEARCUT_ASSIGN_OR_RETURN(const UserRecord record, parse_user_record(*entry));
  const auto quota = find_quota(record.user, node_.config.user_stored_bytes);
  if (!quota) {
    return {};
  }
  transaction.conditions.push_back({entry->key, entry->mod_revision});
  transaction.puts.push_back({entry->key, entry->value});
  return check_quota(DataSnapshot(state, snapshot), proposal, *quota);
}

Status StorageLimits::check_space(const DataSnapshot& snapshot,
                                  const IngestRecord& proposal) const {
  if (!is_saved_version(proposal.version())) {
    return {};
  }
  const PlacementMap& map = *snapshot.placement;
  std::vector<NodeId> node_ids;
  const auto members = node_.membership.get_members();
  for (const Member& member : *members) {
    if (member.role == NodeRole::storage && member.is_live &&
        !map.draining_nodes.contains(member.id)) {
      node_ids.push_back(member.id);
    }
  }
  std::vector<DiskUsage> usages;
  for (const auto& response :
       node_.rpc.call_all_and_wait(node_ids, kGetDiskUsage, "", kDiskUsageTimeout)) {
    DiskUsage usage;
    if (std::istringstream text(response ? std::string(response->header) : "");
        text >> usage.capacity_bytes >> usage.available_bytes && usage.capacity_bytes > 0) {
      usages.push_back(usage);
    }
  }
  if (usages.empty()) {
    return make_error(ErrorCode::unavailable, "no storage node reports its free space");
  }
  const auto count_replica_bytes = [&](const std::string& name, std::uint64_t byte_count) {
    return static_cast<double>(byte_count) * static_cast<double>(map.get_replica_count(name));
  };
  double stored_bytes = 0;
  double added_bytes = count_replica_bytes(proposal.version().name(), get_upload_bytes(proposal));
  for (const auto& [uuid, series] : list_stored_series(snapshot)) {
    stored_bytes += count_replica_bytes(series.dataset_name, series.byte_count);
    added_bytes += count_replica_bytes(series.dataset_name, series.pending_bytes);
  }
  // The nodes that did not answer take their shares too.
  const double answered_share =
      static_cast<double>(usages.size()) / static_cast<double>(node_ids.size());
  return check_repair_space(usages, stored_bytes * answered_share, added_bytes * answered_share);
}

}  // namespace nearcut
