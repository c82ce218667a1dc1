#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "catalog/records/placement_map.h"

namespace nearcut {

struct StorageNode {
  std::string id;
  /// A node with an empty rack shares it with no other node.
  std::string rack;

  bool operator==(const StorageNode&) const = default;
};

/// Assigns the groups of `map` to those of `nodes` that it neither excludes nor drains, creating or
/// splitting groups as needed. Nodes get equally many groups and many different partners, replicas
/// are in different racks if there are several, and few replicas move. Deterministic.
///
/// Changed groups get the epoch `next_epoch`, and so does the map if there are any. Returns
/// ErrorCode::failed_precondition, with no change, if fewer than two nodes are usable.
[[nodiscard]] Status balance_placement(PlacementMap& map, std::vector<StorageNode> nodes,
                                       std::int64_t next_epoch);

}  // namespace nearcut
