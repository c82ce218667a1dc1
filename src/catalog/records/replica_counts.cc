#include "catalog/records/replica_counts.h"

#include <algorithm>

#include "catalog/records/placement_transactions.h"

namespace nearcut {
namespace {

/// Makes the holders of `source` former replicas of `target`. Only a node that had all files of
/// both is complete.
void add_files(PlacementGroup& target, const PlacementGroup& source, std::int64_t epoch) {
  target.begin_move();
  std::vector<std::string>& former = target.former_replicas;
  const auto incomplete_ids = std::ranges::stable_partition(
      former.begin(), former.begin() + static_cast<std::ptrdiff_t>(target.complete_count),
      [&](const NodeId& id) { return source.has_holder(id) && !source.is_new_holder(id); });
  target.complete_count -= incomplete_ids.size();
  for (const NodeId& id : source.get_holders()) {
    if (!target.has_holder(id)) {
      former.push_back(id);
    }
  }
  target.epoch = epoch;
}

bool has_files(const DataSnapshot& snapshot, const std::string& name) {
  const auto end_visit = [](const VersionRecord&) -> Status {
    return tl::make_unexpected(Error{});
  };
  return !snapshot.visit_versions(name, end_visit) ||
         std::ranges::any_of(snapshot.ingests, [&](const auto& entry) {
           return entry.second.version().name() == name;
         });
}

}  // namespace

void set_replica_count(PlacementMap& map, const std::string& name, std::size_t replica_count,
                       bool has_files) {
  if (map.get_replica_count(name) == replica_count) {
    return;
  }
  const std::size_t pool_size = map.get_pool_size();
  const std::size_t blob_replica_count = map.get_max_replica_count();
  const bool is_increase = replica_count == kMaxReplicaCount;
  if (is_increase) {
    map.three_replica_datasets.insert(name);
  } else {
    map.three_replica_datasets.erase(name);
  }
  if (!has_files && map.get_max_replica_count() == blob_replica_count) {
    return;
  }
  if (map.groups.size() == pool_size) {
    const std::vector<PlacementGroup> first_pool = map.groups;
    map.groups.insert(map.groups.end(), first_pool.begin(), first_pool.end());
  }
  map.replica_count_epoch = map.epoch + 1;
  for (std::size_t index = 0; index < pool_size; ++index) {
    PlacementGroup& first = map.groups[index];
    PlacementGroup& second = map.groups[pool_size + index];
    add_files(is_increase ? second : first, is_increase ? first : second, map.replica_count_epoch);
  }
  if (map.three_replica_datasets.empty()) {
    map.groups.resize(pool_size);
  }
}

Status validate_replica_count(std::int64_t replica_count) {
  if (replica_count != kDefaultReplicaCount && replica_count != kMaxReplicaCount) {
    return make_error(ErrorCode::invalid_argument, "replica_count={} is neither {} nor {}",
                      replica_count, kDefaultReplicaCount, kMaxReplicaCount);
  }
  return {};
}

Status check_storage_node_count(const PlacementMap& map, const std::vector<Member>& members) {
  const auto node_count = std::ranges::count_if(members, [&](const Member& member) {
    return member.role == NodeRole::storage && !map.draining_nodes.contains(member.id);
  });
  if (!map.three_replica_datasets.empty() && std::cmp_less(node_count, kMaxReplicaCount)) {
    return make_error(ErrorCode::failed_precondition,
                      "the {0} replicas of dataset '{1}' need {0} storage nodes that are not "
                      "drained: node_count={2}; add a node, or give the dataset {3} replicas",
                      kMaxReplicaCount, *map.three_replica_datasets.begin(), node_count,
                      kDefaultReplicaCount);
  }
  return {};
}

Result<Transaction> build_replica_count_transaction(const DataSnapshot& snapshot,
                                                    const std::vector<Member>& members,
                                                    const std::string& name,
                                                    std::int64_t replica_count) {
  NEARCUT_RETURN_IF_ERROR(validate_replica_count(replica_count));
  const bool moves_files = has_files(snapshot, name);
  const auto edit = [&](PlacementMap& map) -> Status {
    const bool is_increase = std::cmp_greater(replica_count, map.get_replica_count(name));
    if (is_increase && map.three_replica_datasets.size() >= kMaxThreeReplicaDatasetCount) {
      return make_error(ErrorCode::resource_exhausted,
                        "at most {} datasets can have {} replicas; give another one fewer",
                        kMaxThreeReplicaDatasetCount, kMaxReplicaCount);
    }
    set_replica_count(map, name, replica_count, moves_files);
    return is_increase ? check_storage_node_count(map, members) : Status{};
  };
  NEARCUT_ASSIGN_OR_RETURN(Transaction transaction,
                           build_placement_transaction(snapshot, members, edit));
  if (transaction.puts.empty()) {
    transaction.conditions.push_back(snapshot.require_unchanged(get_placement_key()));
    if (!moves_files && replica_count == kMaxReplicaCount) {
      transaction.puts.push_back(
          {get_placement_key(), serialize_placement_map(*snapshot.placement)});
    }
  }
  // A version that is committed meanwhile has files to move.
  transaction.conditions.push_back(snapshot.require_unchanged(get_dataset_key(name)));
  return transaction;
}

std::optional<std::string> find_unused_replica_count(const DataSnapshot& snapshot) {
  for (const std::string& name : snapshot.placement->three_replica_datasets) {
    if (!has_files(snapshot, name)) {
      return name;
    }
  }
  return std::nullopt;
}

}  // namespace nearcut
