#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "grid/dataset.h"
#include "storage/shard_descriptor.h"

namespace nearcut {

inline constexpr std::size_t kReplicaCount = 2;

/// The unit of placement: the runs and blobs of a group are stored on the same nodes.
struct PlacementGroup {
  /// The ids of the nodes that must store all of the group's files. Writes go to both.
  std::array<std::string, kReplicaCount> replicas;
  /// The nodes that were the replicas when the group was last known to be complete, and any that
  /// were replicas since, in that order. Empty unless `replicas` are still copying files from them.
  std::vector<std::string> former_replicas;
  /// The map epoch at which `replicas` last changed.
  std::int64_t epoch = 0;

  [[nodiscard]] bool has_replica(std::string_view node_id) const;
  /// A holder is a replica or a former replica.
  [[nodiscard]] bool has_holder(std::string_view node_id) const;
  [[nodiscard]] bool is_moving() const { return !former_replicas.empty(); }

  /// Returns true if the node has joined the group since it was last complete.
  [[nodiscard]] bool is_new_holder(std::string_view node_id) const;

  /// Returns every node that may store files of the group, the most complete first.
  [[nodiscard]] std::vector<std::string> get_holders() const;

  bool operator==(const PlacementGroup&) const = default;
};

/// Assigns each placement group its storage nodes.
struct PlacementMap {
  /// Increases whenever replicas or exclusions change. 0, with no groups, until the first write.
  std::int64_t epoch = 0;
  /// The count is even. It only ever doubles, which splits group i into i and i + count.
  std::vector<PlacementGroup> groups;
  /// The nodes that get no groups because they are down, with the epoch of their exclusion.
  std::map<std::string, std::int64_t> excluded_nodes;
  /// The nodes that get no groups at an operator's request.
  std::set<std::string> draining_nodes;
  /// The nodes that had no space for a copy. They get new groups only if no other node can.
  std::set<std::string> full_nodes;

  /// These require `groups` not to be empty, which holds whenever a dataset exists.
  [[nodiscard]] std::size_t get_group_index(const Dataset& dataset,
                                            const SegmentPosition& position) const;
  [[nodiscard]] std::size_t get_group_index(std::string_view blob_id) const;

  /// Returns the ids of the nodes that can read the segment locally: its two replicas, and more
  /// while its group is being moved. Nodes that are down are included.
  [[nodiscard]] std::vector<std::string> get_segment_holders(const Dataset& dataset,
                                                             const SegmentPosition& position) const;

  /// Returns the holders that should run the segment's tasks. While its group is being moved, these
  /// are the replicas of its last complete state, unless both are excluded. The first alternates
  /// between segments, so that the nodes share the load and each segment stays in one page cache.
  [[nodiscard]] std::vector<std::string> get_complete_holders(
      const Dataset& dataset, const SegmentPosition& position) const;

  /// Returns the indices of the groups of which `node_id` is a replica.
  [[nodiscard]] std::vector<std::size_t> list_node_groups(std::string_view node_id) const;

  /// Calls `visitor` for each segment of one group that overlaps `extent`, without
  /// enumerating other segments. Stops at the first error.
  [[nodiscard]] Status visit_group_segments(
      std::size_t group_index, const Dataset& dataset, const TimeExtent& extent,
      const std::function<Status(const SegmentPosition&)>& visitor) const;

  /// Like visit_group_segments(), for the shards that `extent` has in those segments.
  [[nodiscard]] Status visit_group_shards(
      std::size_t group_index, const Dataset& dataset, const TimeExtent& extent,
      const std::function<Status(const ShardDescriptor&)>& visitor) const;

  bool operator==(const PlacementMap&) const = default;
};

/// Divides the segments of every group evenly between its replicas, for work that one of them does.
[[nodiscard]] inline std::size_t choose_replica_index(const SegmentPosition& position) {
  return (position.time + position.level + position.lat + position.lon) % kReplicaCount;
}

/// Identifies the replicas of all groups. An epoch does so only within one history of the catalog,
/// because a rolled-back etcd uses it again.
[[nodiscard]] std::string compute_replica_digest(const PlacementMap& map);

[[nodiscard]] std::string serialize_placement_map(const PlacementMap& map);
[[nodiscard]] Result<PlacementMap> parse_placement_map(std::string_view bytes);

}  // namespace nearcut
