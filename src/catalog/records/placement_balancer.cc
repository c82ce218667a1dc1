#include "catalog/records/placement_balancer.h"

#include <algorithm>
#include <limits>
#include <numeric>
#include <span>
#include <tuple>

namespace nearcut {
namespace {

constexpr std::size_t kInitialGroupsPerNode = 10;
constexpr std::size_t kMinGroupsPerNode = 7;
constexpr std::size_t kNoNode = std::numeric_limits<std::size_t>::max();

/// A pseudo-random order for breaking ties.
std::uint64_t compute_rank(std::uint64_t first, std::uint64_t second) {
  constexpr std::uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  const std::uint64_t product = ((first << 32) + second + 1) * kGoldenRatio;
  return (product ^ (product >> 32)) * kGoldenRatio;
}

/// Works on node indices. A slot is one replica of a group: slot / 2 is the group, and slot ^ 1 is
/// the other replica.
class Balancer {
 public:
  Balancer(const PlacementMap& map, const std::vector<StorageNode>& nodes)
      : groups_(map.groups),
        nodes_(nodes),
        slots_(map.groups.size() * kReplicaCount, kNoNode),
        loads_(nodes.size()),
        shared_group_counts_(nodes.size()) {
    for (std::size_t node = 0; node < nodes.size(); ++node) {
      node_indices_[nodes[node].id] = node;
      is_full_.push_back(map.full_nodes.contains(nodes[node].id));
      has_several_racks_ = has_several_racks_ || nodes[node].rack != nodes.front().rack;
    }
  }

  /// Returns the node of each slot.
  std::vector<std::size_t> assign_slots() {
    keep_valid_replicas();
    for (std::size_t slot = 0; slot < slots_.size(); ++slot) {
      if (slots_[slot] == kNoNode) {
        assign_slot(slot, choose_node(slot));
      }
    }
    undo_unfinished_moves();
    redirect_moves_to_full_nodes();
    level_loads();
    return slots_;
  }

 private:
  [[nodiscard]] std::size_t find_node(std::string_view id) const {
    const auto entry = node_indices_.find(id);
    return entry == node_indices_.end() ? kNoNode : entry->second;
  }

  [[nodiscard]] bool is_allowed(std::size_t slot, std::size_t node) const {
    const std::size_t partner = slots_[slot ^ 1];
    if (node == kNoNode || node == partner) {
      return false;
    }
    return partner == kNoNode || !has_several_racks_ || nodes_[node].rack.empty() ||
           nodes_[node].rack != nodes_[partner].rack;
  }

  void count_slot(std::size_t slot, int increment) {
    const std::size_t node = slots_[slot];
    const std::size_t partner = slots_[slot ^ 1];
    loads_[node] += increment;
    if (partner != kNoNode) {
      shared_group_counts_[node][partner] += increment;
      shared_group_counts_[partner][node] += increment;
    }
  }

  void assign_slot(std::size_t slot, std::size_t node) {
    if (slots_[slot] != kNoNode) {
      count_slot(slot, -1);
    }
    slots_[slot] = node;
    count_slot(slot, 1);
  }

  [[nodiscard]] int count_shared_groups(std::size_t node, std::size_t partner) const {
    const auto entry = shared_group_counts_[node].find(partner);
    return entry == shared_group_counts_[node].end() ? 0 : entry->second;
  }

  [[nodiscard]] std::size_t choose_node(std::size_t slot) const {
    std::size_t best_node = kNoNode;
    std::tuple<int, int, std::uint64_t> best_cost{std::numeric_limits<int>::max(), 0, 0};
    for (std::size_t node = 0; node < nodes_.size(); ++node) {
      // No load reaches the slot count, so a full node ranks after all others.
      const int load = loads_[node] + (is_full_[node] ? static_cast<int>(slots_.size()) : 0);
      if (load > std::get<0>(best_cost) || !is_allowed(slot, node)) {
        continue;
      }
      const std::tuple cost{load, count_shared_groups(node, slots_[slot ^ 1]),
                            compute_rank(slot, node)};
      if (cost < best_cost) {
        best_cost = cost;
        best_node = node;
      }
    }
    return best_node;
  }

  void move_if_more_even(std::size_t slot, std::size_t node) {
    if (is_allowed(slot, node) && !is_full_[node] && loads_[node] + 1 < loads_[slots_[slot]]) {
      assign_slot(slot, node);
    }
  }

  void keep_valid_replicas() {
    for (std::size_t slot = 0; slot < slots_.size(); ++slot) {
      const std::size_t node =
          find_node(groups_[slot / kReplicaCount].replicas[slot % kReplicaCount]);
      if (is_allowed(slot, node)) {
        assign_slot(slot, node);
      }
    }
  }

  /// A node that returns gets back the groups whose files it still has.
  void undo_unfinished_moves() {
    for (std::size_t slot = 0; slot < slots_.size(); ++slot) {
      const std::vector<std::string>& former = groups_[slot / kReplicaCount].former_replicas;
      if (former.size() >= kReplicaCount) {
        move_if_more_even(slot, find_node(former[slot % kReplicaCount]));
      }
    }
  }

  /// A full node keeps the groups that it had before their move, because it has their files.
  void redirect_moves_to_full_nodes() {
    for (std::size_t slot = 0; slot < slots_.size(); ++slot) {
      const std::vector<std::string>& former = groups_[slot / kReplicaCount].former_replicas;
      if (!is_full_[slots_[slot]] || former.size() < kReplicaCount ||
          std::ranges::count(std::span(former).first(kReplicaCount), nodes_[slots_[slot]].id) > 0) {
        continue;
      }
      if (const std::size_t node = choose_node(slot); !is_full_[node]) {
        assign_slot(slot, node);
      }
    }
  }

  /// Takes from the fullest nodes first, in an order that scatters a new node over the groups.
  void level_loads() {
    std::vector<std::size_t> order(slots_.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::sort(order, {}, [](std::size_t slot) { return compute_rank(0, slot); });
    for (int load = std::ranges::max(loads_); load > std::ranges::min(loads_) + 1; --load) {
      for (const std::size_t slot : order) {
        if (loads_[slots_[slot]] >= load) {
          move_if_more_even(slot, choose_node(slot));
        }
      }
    }
  }

  const std::vector<PlacementGroup>& groups_;
  const std::vector<StorageNode>& nodes_;
  std::map<std::string_view, std::size_t> node_indices_;
  std::vector<bool> is_full_;
  bool has_several_racks_ = false;
  std::vector<std::size_t> slots_;
  std::vector<int> loads_;
  std::vector<std::map<std::size_t, int>> shared_group_counts_;
};

void add_groups(std::vector<PlacementGroup>& groups, std::size_t node_count) {
  if (groups.empty()) {
    groups.resize(kInitialGroupsPerNode * node_count);
  }
  while (groups.size() < kMinGroupsPerNode * node_count) {
    const std::vector<PlacementGroup> parents = groups;
    groups.insert(groups.end(), parents.begin(), parents.end());
  }
}

void record_former_replicas(PlacementGroup& group) {
  for (const std::string& id : group.replicas) {
    if (!id.empty() && std::ranges::count(group.former_replicas, id) == 0) {
      group.former_replicas.push_back(id);
    }
  }
}

}  // namespace

Status balance_placement(PlacementMap& map, std::vector<StorageNode> nodes,
                         std::int64_t next_epoch) {
  const std::size_t unusable_count = std::erase_if(nodes, [&map](const StorageNode& node) {
    return map.excluded_nodes.contains(node.id) || map.draining_nodes.contains(node.id);
  });
  if (nodes.size() < kReplicaCount) {
    return make_error(ErrorCode::failed_precondition,
                      "every segment is stored twice, which needs at least {} storage nodes: "
                      "usable_node_count={}, down_or_draining_node_count={}",
                      kReplicaCount, nodes.size(), unusable_count);
  }
  add_groups(map.groups, nodes.size());
  const std::vector<std::size_t> slots = Balancer(map, nodes).assign_slots();
  for (std::size_t index = 0; index < map.groups.size(); ++index) {
    PlacementGroup& group = map.groups[index];
    const std::array replicas{nodes[slots[index * kReplicaCount]].id,
                              nodes[slots[index * kReplicaCount + 1]].id};
    if (replicas != group.replicas) {
      record_former_replicas(group);
      group.replicas = replicas;
      group.epoch = map.epoch = next_epoch;
    }
  }
  return {};
}

}  // namespace nearcut
