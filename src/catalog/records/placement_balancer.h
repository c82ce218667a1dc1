#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"
#include "catalog/records/placement_map.h"

namespace nearcut {

struct StorageNode {
  std::string id;
  /// A node with an empty rack shares it with no other node.
  std::string rack;
  /// 0 if it is unknown.
  std::uint64_t capacity_bytes = 0;

  bool operator==(const StorageNode&) const = default;
};

/// Assigns the groups of `map` to those of `nodes` that it neither excludes nor drains, creating or
/// splitting groups as needed. In each pool, nodes get many different partners, and groups in
/// proportion to their capacity, or equally many if a capacity is unknown or all are within 5%. The
/// replicas of a group are in as many racks as possible, and few replicas move. Deterministic.
///
/// Changed groups get the epoch `next_epoch`, and so does the map if there are any. Returns
/// ErrorCode::failed_precondition, with no change, if fewer than two nodes are usable.
[[nodiscard]] Status balance_placement(PlacementMap& map, std::vector<StorageNode> nodes,
                                       std::int64_t next_epoch);

}  // namespace nearcut
