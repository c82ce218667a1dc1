#include "catalog/records/pool_health.h"

#include <algorithm>

namespace nearcut {
namespace {

class RackTable {
 public:
  explicit RackTable(const std::vector<Member>& members) {
    for (const Member& member : members) {
      if (member.role == NodeRole::storage && !member.rack.empty()) {
        racks_[member.id] = member.rack;
      }
    }
  }

  [[nodiscard]] bool has_racks() const { return !racks_.empty(); }

  /// Returns how many of `ids` are in each rack. A node without a rack shares it with no other.
  [[nodiscard]] std::vector<std::int64_t> count_nodes(const std::vector<NodeId>& ids) const {
    std::map<std::pair<bool, std::string_view>, std::int64_t> counts_by_rack;
    for (const NodeId& id : ids) {
      const auto rack = racks_.find(id);
      const bool has_rack = rack != racks_.end();
      ++counts_by_rack[{has_rack, has_rack ? rack->second : id}];
    }
    std::vector<std::int64_t> counts;
    counts.reserve(counts_by_rack.size());
    for (const auto& [rack, count] : counts_by_rack) {
      counts.push_back(count);
    }
    return counts;
  }

 private:
  std::map<NodeId, std::string> racks_;
};

}  // namespace

std::vector<PoolHealth> assess_pools(const PlacementMap& map, const std::vector<Member>& members,
                                     const ReplicaReports& reports) {
  const RackTable racks(members);
  std::vector<NodeId> storage_ids;
  for (const Member& member : members) {
    if (member.role == NodeRole::storage && !map.draining_nodes.contains(member.id)) {
      storage_ids.push_back(member.id);
    }
  }
  const std::size_t rack_count = racks.count_nodes(storage_ids).size();
  std::vector<PoolHealth> pools;
  for (std::size_t count = kDefaultReplicaCount;
       !map.groups.empty() && count <= map.get_max_replica_count(); ++count) {
    const IndexRange indices = map.get_pool_groups(count);
    PoolHealth pool{.replica_count = count, .group_count = indices.size()};
    auto min_count = static_cast<std::int64_t>(count);
    std::int64_t min_count_after_rack_loss = min_count;
    for (std::int64_t index = indices.begin; index < indices.end; ++index) {
      const PlacementGroup& group = map.groups[index];
      std::vector<NodeId> complete_ids = group.replicas;
      const std::size_t incomplete_count = std::erase_if(complete_ids, [&](const NodeId& id) {
        return !is_replica_complete(map, index, id, reports);
      });
      const bool is_misplaced =
          map.lacks_replica(index) ||
          racks.count_nodes(group.replicas).size() < std::min(count, rack_count);
      pool.moving_group_count += group.is_moving() ? 1 : 0;
      pool.misplaced_group_count += is_misplaced ? 1 : 0;
      pool.degraded_group_count += is_misplaced || incomplete_count > 0 ? 1 : 0;
      min_count = std::min(min_count, std::ssize(complete_ids));
      for (const std::int64_t lost_count : racks.count_nodes(complete_ids)) {
        min_count_after_rack_loss =
            std::min(min_count_after_rack_loss, std::ssize(complete_ids) - lost_count);
      }
    }
    pool.tolerated_failure_count = min_count - 1;
    if (racks.has_racks()) {
      pool.tolerated_failure_count_after_rack_loss =
          std::min(min_count, min_count_after_rack_loss) - 1;
    }
    pools.push_back(pool);
  }
  return pools;
}

}  // namespace nearcut
