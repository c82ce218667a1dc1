#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "grid/dataset.h"

namespace nearcut {

inline constexpr std::size_t kReplicaCount = 2;

/// The unit of placement: the runs and blobs of a group are stored on the same nodes.
struct PlacementGroup {
  /// The ids of the nodes that must store all of the group's files. Writes go to both.
  std::array<std::string, kReplicaCount> replicas;
  /// The nodes that were the replicas when the group was last known to be complete, and any that
  /// were replicas since. Empty unless `replicas` are still copying files from them.
  std::vector<std::string> former_replicas;
  /// The map epoch at which `replicas` last changed.
  std::int64_t epoch = 0;

  [[nodiscard]] bool has_replica(std::string_view node_id) const;

  /// Returns every node that may store files of the group, the most complete first.
  [[nodiscard]] std::vector<std::string> get_holders() const;

  bool operator==(const PlacementGroup&) const = default;
};

/// Assigns each placement group its storage nodes.
struct PlacementMap {
  /// Increases with every change. 0, with no groups, until two storage nodes have joined.
  std::int64_t epoch = 0;
  /// The count is even. It only ever doubles, which splits group i into i and i + count.
  std::vector<PlacementGroup> groups;

  /// These require `groups` not to be empty, which holds whenever a dataset exists.
  [[nodiscard]] std::size_t get_group_index(const Dataset& dataset,
                                            const SegmentPosition& position) const;
  [[nodiscard]] std::size_t get_group_index(std::string_view blob_id) const;

  /// Returns the ids of the nodes that can read the segment locally: its two replicas, and more
  /// while its group is being moved. Nodes that are down are included.
  [[nodiscard]] std::vector<std::string> get_segment_holders(const Dataset& dataset,
                                                             const SegmentPosition& position) const;
};

[[nodiscard]] std::string serialize_placement_map(const PlacementMap& map);
[[nodiscard]] Result<PlacementMap> parse_placement_map(std::string_view bytes);

}  // namespace nearcut
