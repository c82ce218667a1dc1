#pragma once

#include <cstdint>
#include <map>
#include <memory>

#include "catalog/records/data_records.pb.h"
#include "catalog/records/placement_map.h"

namespace nearcut {

/// The result of a storage node's last search for absent files.
struct ReplicaCheck {
  std::shared_ptr<const PlacementMap> map = std::make_shared<PlacementMap>();
  /// The incomplete groups by index, with the number of files that no other node could supply.
  std::map<std::size_t, std::int64_t> missing_counts;
  /// The node's file epoch when the search began. It increases whenever files may have been lost.
  std::uint64_t file_epoch = 0;

  /// Returns whether the search found all files of a group that `current_map` gives the node.
  [[nodiscard]] bool confirms_group(const PlacementMap& current_map, std::size_t group_index) const;
};

/// The shards of one group that reads and scrubs have found and that could not be repaired.
struct DefectCounts {
  std::int64_t absent_count = 0;
  std::int64_t invalid_count = 0;
};

/// Has an entry for the index of each group with an unreadable shard.
using GroupDefects = std::map<std::size_t, DefectCounts>;

/// Returns the report of `node_id`, without its incarnation. A check from before `file_epoch`
/// confirms no group.
[[nodiscard]] ReplicaReport build_replica_report(const std::string& node_id,
                                                 const ReplicaCheck& check,
                                                 std::uint64_t file_epoch,
                                                 const GroupDefects& defects);

/// Returns whether the stored report `published` tells readers the same as `report` of `node_id`,
/// which is for `map`. That holds after a change of the map that concerns only other nodes.
[[nodiscard]] bool is_report_equivalent(const ReplicaReport& published, ReplicaReport report,
                                        const std::string& node_id, const PlacementMap& map);

}  // namespace nearcut
