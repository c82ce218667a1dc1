#pragma once

#include <gtest/gtest.h>

#include <algorithm>

#include "catalog/records/placement_balancer.h"
#include "catalog/records/placement_transactions.h"

namespace nearcut {

inline std::vector<StorageNode> make_nodes(int node_count, int rack_count = 0) {
  std::vector<StorageNode> nodes;
  for (int index = 0; index < node_count; ++index) {
    nodes.push_back({fmt::format("node-{}", index),
                     rack_count == 0 ? "" : fmt::format("rack-{}", index % rack_count)});
  }
  return nodes;
}

inline PlacementMap balance_map(PlacementMap map, const std::vector<StorageNode>& nodes) {
  EXPECT_TRUE(balance_placement(map, nodes, map.epoch + 1));
  return map;
}

/// Returns the smallest and the largest number of groups on a replica node.
inline std::pair<int, int> get_load_range(const PlacementMap& map) {
  std::vector<int> loads;
  for (const NodeId& id : list_replica_nodes(map)) {
    loads.push_back(static_cast<int>(map.list_node_groups(id).size()));
  }
  return {std::ranges::min(loads), std::ranges::max(loads)};
}

inline std::vector<Member> make_members(const std::vector<StorageNode>& nodes) {
  std::vector<Member> members;
  members.reserve(nodes.size());
  for (const StorageNode& node : nodes) {
    members.push_back({{.id = node.id, .rack = node.rack}});
  }
  return members;
}

}  // namespace nearcut
