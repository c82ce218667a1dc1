#pragma once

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

inline constexpr std::size_t kDefaultReplicaCount = 2;
inline constexpr std::size_t kMaxReplicaCount = 3;

/// The unit of placement: the runs and blobs of a group are stored on the same nodes.
struct PlacementGroup {
  /// The ids of the nodes that must store all of the group's files. Writes go to all. There are at
  /// least two, and fewer than the pool's count only if fewer nodes are usable.
  std::vector<std::string> replicas;
  /// The `complete_count` nodes that had all files when the group's move began, and then any other
  /// node that has been a replica of one of its files since. Empty unless the group is moving.
  std::vector<std::string> former_replicas;
  std::size_t complete_count = 0;
  /// The map epoch at which `replicas` last changed, or the group got the files of another pool.
  std::int64_t epoch = 0;

  [[nodiscard]] bool has_replica(std::string_view node_id) const;
  /// A holder is a replica or a former replica.
  [[nodiscard]] bool has_holder(std::string_view node_id) const;
  [[nodiscard]] bool is_moving() const { return !former_replicas.empty(); }

  /// Returns true if the group is moving, and the node lacked files when the move began.
  [[nodiscard]] bool is_new_holder(std::string_view node_id) const;

  /// Returns every node that may store files of the group, the most complete first.
  [[nodiscard]] std::vector<std::string> get_holders() const;

  /// Makes the replicas former replicas too. Call it before they or the group's files change.
  void begin_move();
  void finish_move();

  bool operator==(const PlacementGroup&) const = default;
};

/// Assigns each file one placement group, and each group its storage nodes. A pool is the groups
/// with one replica count. journal/design/replica-pools.md has the safety argument.
struct PlacementMap {
  /// Increases whenever replicas, replica counts or exclusions change. 0, with no groups, until the
  /// first write.
  std::int64_t epoch = 0;
  /// The pool of two replicas, and then that of three if `three_replica_datasets` is not empty.
  /// Group i of the second pool has the replicas of group i of the first, and one more. The pool
  /// size is even. It only ever doubles, which splits group i of a pool into i and i + size.
  std::vector<PlacementGroup> groups;
  /// The names whose versions and ingest attempts are in the second pool. So are all blobs.
  std::set<std::string, std::less<>> three_replica_datasets;
  /// The last epoch at which files changed their pool.
  std::int64_t replica_count_epoch = 0;
  /// The nodes that get no groups because they are down, with the epoch of their exclusion.
  std::map<std::string, std::int64_t> excluded_nodes;
  /// The nodes that get no groups at an operator's request.
  std::set<std::string> draining_nodes;
  /// The nodes that had no space for a copy. They get new groups only if no other node can.
  std::set<std::string> full_nodes;

  [[nodiscard]] std::size_t get_pool_size() const;
  /// Returns the indices of the groups of the pool with `replica_count`, which must exist.
  [[nodiscard]] IndexRange get_pool_groups(std::size_t replica_count) const;
  [[nodiscard]] std::size_t get_replica_count(std::string_view dataset_name) const;
  /// Returns the replica count of blobs.
  [[nodiscard]] std::size_t get_max_replica_count() const;
  /// Returns whether the group has fewer replicas than its pool, for lack of usable nodes.
  [[nodiscard]] bool lacks_replica(std::size_t group_index) const;

  /// These require `groups` not to be empty, which holds whenever a dataset exists.
  [[nodiscard]] std::size_t get_group_index(const Dataset& dataset,
                                            const SegmentPosition& position) const;
  [[nodiscard]] std::size_t get_group_index(std::string_view blob_id) const;

  /// Returns the ids of the nodes that can read the segment locally: its replicas, and more
  /// while its group is being moved. Nodes that are down are included.
  [[nodiscard]] std::vector<std::string> get_segment_holders(const Dataset& dataset,
                                                             const SegmentPosition& position) const;

  /// Returns the holders that should run the segment's tasks. While its group is being moved, these
  /// are the replicas of its last complete state, unless all are excluded. The first alternates
  /// between segments, so that the nodes share the load and each segment stays in one page cache.
  [[nodiscard]] std::vector<std::string> get_complete_holders(
      const Dataset& dataset, const SegmentPosition& position) const;

  /// Returns the indices of the groups of which `node_id` is a replica.
  [[nodiscard]] std::vector<std::size_t> list_node_groups(std::string_view node_id) const;

  /// Calls `visitor` for each segment of one group that overlaps `extent`, without
  /// enumerating other segments. A group of another pool has none. Stops at the first error.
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
[[nodiscard]] inline std::size_t choose_replica_index(
    const SegmentPosition& position, std::size_t replica_count = kDefaultReplicaCount) {
  return (position.time + position.level + position.lat + position.lon) % replica_count;
}

/// Identifies the replicas of all files. An epoch does so only within one history of the catalog,
/// because a rolled-back etcd uses it again.
[[nodiscard]] std::string compute_replica_digest(const PlacementMap& map);

[[nodiscard]] std::string serialize_placement_map(const PlacementMap& map);
[[nodiscard]] Result<PlacementMap> parse_placement_map(std::string_view bytes);

}  // namespace nearcut
