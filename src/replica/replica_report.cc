#include "replica/replica_report.h"

#include <algorithm>

namespace nearcut {

bool ReplicaCheck::confirms_group(const PlacementMap& current_map, std::size_t group_index) const {
  return !map->groups.empty() && current_map.groups[group_index].epoch <= map->epoch &&
         !missing_counts.contains(group_index % map->groups.size());
}

ReplicaReport build_replica_report(const std::string& node_id, const ReplicaCheck& check,
                                   std::uint64_t file_epoch, const GroupDefects& defects) {
  std::map<std::size_t, std::int64_t> missing_counts = check.missing_counts;
  if (check.file_epoch != file_epoch) {
    for (const std::size_t group_index : check.map->list_node_groups(node_id)) {
      missing_counts.try_emplace(group_index, 0);
    }
  }
  for (const auto& [group_index, counts] : defects) {
    // The check and a read can find the same absent files.
    std::int64_t& missing_count = missing_counts[group_index];
    missing_count = std::max(missing_count, counts.absent_count) + counts.invalid_count;
  }
  ReplicaReport report;
  report.set_placement_epoch(check.map->epoch);
  report.set_group_count(check.map->groups.size());
  for (const auto& [group_index, missing_count] : missing_counts) {
    report.add_incomplete_groups(group_index);
    report.set_missing_file_count(report.missing_file_count() + missing_count);
  }
  return report;
}

bool is_report_equivalent(const ReplicaReport& published, ReplicaReport report,
                          const std::string& node_id, const PlacementMap& map) {
  const std::int64_t epoch = published.placement_epoch();
  const auto has_changed = [&](const PlacementGroup& group) {
    return group.epoch > epoch && group.has_holder(node_id);
  };
  if (epoch < report.placement_epoch() && !map.excluded_nodes.contains(node_id) &&
      std::ranges::none_of(map.groups, has_changed)) {
    report.set_placement_epoch(epoch);
  }
  return report.SerializeAsString() == published.SerializeAsString();
}

}  // namespace nearcut
