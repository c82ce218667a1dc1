#include "cli/deploy/rack_advice.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

namespace nearcut {
namespace {

/// The nodes without a rack have the key "".
using RackCounts = std::map<std::string, std::int64_t>;

RackCounts count_nodes(const Inventory& inventory, std::string_view role) {
  RackCounts counts;
  for (const InventoryNode& node : inventory.nodes) {
    if (node.role == role) {
      ++counts[node.rack];
    }
  }
  return counts;
}

}  // namespace

std::vector<std::string> list_rack_warnings(const Inventory& inventory) {
  const RackCounts storage_counts = count_nodes(inventory, kStorageRole);
  std::vector<std::string> warnings;
  if (storage_counts.size() < 2) {
    return warnings;
  }
  const auto member_count =
      std::ranges::count(inventory.nodes, kMetadataRole, &InventoryNode::role);
  for (const auto& [rack, count] : count_nodes(inventory, kMetadataRole)) {
    if (rack.empty()) {
      warnings.push_back(
          fmt::format("{} of the {} etcd members have no `rack`; declare it, so that this command "
                      "can check that writes and repair survive the loss of a rack",
                      count, member_count));
    } else if (2 * count >= member_count) {
      warnings.push_back(fmt::format(
          "rack '{}' has {} of the {} etcd members, so its loss stops writes and repair; give each "
          "rack fewer than half of them, which needs a third rack or another room",
          rack, count, member_count));
    }
  }
  const RackCounts compute_counts = count_nodes(inventory, kComputeRole);
  const auto is_third_rack = [&](const auto& entry) {
    return !entry.first.empty() && !storage_counts.contains(entry.first);
  };
  if (storage_counts.size() == 2 && std::ranges::none_of(compute_counts, is_third_rack)) {
    warnings.push_back(fmt::format(
        "the racks '{}' and '{}' have all witnesses, so the loss of one stops writes; put a "
        "compute "
        "node with another `rack` in a third rack or another room, which becomes the fifth witness",
        storage_counts.begin()->first, storage_counts.rbegin()->first));
  }
  if (const std::string& rack = compute_counts.begin()->first;
      compute_counts.size() == 1 && !rack.empty()) {
    warnings.push_back(fmt::format(
        "rack '{}' has all compute nodes, so its loss stops queries and writes; move some to "
        "another rack",
        rack));
  }
  return warnings;
}

}  // namespace nearcut
