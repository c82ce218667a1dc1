#include "catalog/records/placement_balancer.h"

#include <algorithm>
#include <limits>
#include <queue>
#include <ranges>
#include <span>
#include <tuple>

namespace nearcut {
namespace {

constexpr std::size_t kInitialGroupsPerNode = 10;
constexpr std::size_t kMinGroupsPerNode = 7;
constexpr std::size_t kNoNode = std::numeric_limits<std::size_t>::max();
/// Disks of one nominal size differ by less, which must not move any group.
constexpr double kMaxEqualCapacityRatio = 1.05;

/// A pseudo-random order for breaking ties.
std::uint64_t compute_rank(std::uint64_t first, std::uint64_t second) {
  constexpr std::uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  const std::uint64_t product = ((first << 32) + second + 1) * kGoldenRatio;
  return (product ^ (product >> 32)) * kGoldenRatio;
}

/// The properties of the usable nodes, by node index.
struct NodeTable {
  NodeTable(const PlacementMap& map, const std::vector<StorageNode>& nodes) {
    const auto [min_bytes, max_bytes] =
        std::ranges::minmax(nodes | std::views::transform(&StorageNode::capacity_bytes));
    const bool are_weighted =
        min_bytes > 0 &&
        static_cast<double>(max_bytes) > kMaxEqualCapacityRatio * static_cast<double>(min_bytes);
    std::map<std::string_view, std::size_t> rack_indices;
    for (const StorageNode& node : nodes) {
      const std::size_t index = ids.size();
      indices[node.id] = index;
      ids.emplace_back(node.id);
      racks.push_back(node.rack.empty() ? index
                                        : rack_indices.try_emplace(node.rack, index).first->second);
      rack_count += racks.back() == index ? 1 : 0;
      weights.push_back(are_weighted ? static_cast<double>(node.capacity_bytes) : 1);
      is_full.push_back(map.full_nodes.contains(node.id));
    }
  }

  [[nodiscard]] std::size_t find_node(std::string_view id) const {
    const auto entry = indices.find(id);
    return entry == indices.end() ? kNoNode : entry->second;
  }

  std::vector<std::string_view> ids;
  std::map<std::string_view, std::size_t> indices;
  /// The index of the first node in the same rack.
  std::vector<std::size_t> racks;
  std::size_t rack_count = 0;
  std::vector<double> weights;
  std::vector<bool> is_full;
};

/// Balances one pool. A slot is one replica of a group: slot / replica_count is the group.
class Balancer {
 public:
  /// The first replicas of each group are those of the same group in `base_groups`, which may be
  /// empty. They do not move.
  Balancer(const NodeTable& nodes, std::span<const PlacementGroup> groups,
           std::size_t replica_count, std::span<const PlacementGroup> base_groups)
      : nodes_(nodes),
        groups_(groups),
        replica_count_(replica_count),
        slots_(groups.size() * replica_count, kNoNode),
        loads_(nodes.ids.size()),
        shared_group_counts_(nodes.ids.size()) {
    const std::size_t base_count = base_groups.empty() ? 0 : kDefaultReplicaCount;
    for (std::size_t slot = 0; slot < slots_.size(); ++slot) {
      if (const std::size_t position = slot % replica_count; position < base_count) {
        assign_slot(slot, nodes.find_node(base_groups[slot / replica_count].replicas[position]));
      } else {
        movable_slots_.push_back(slot);
      }
    }
  }

  void assign_slots() {
    keep_valid_replicas();
    for (const std::size_t slot : movable_slots_) {
      if (slots_[slot] == kNoNode) {
        assign_slot(slot, choose_node(slot));
      }
    }
    undo_unfinished_moves();
    redirect_moves_to_full_nodes();
    while (level_loads()) {
    }
  }

  [[nodiscard]] std::vector<std::string> get_replicas(std::size_t group_index) const {
    std::vector<std::string> ids;
    for (const std::size_t node : get_group_nodes(group_index * replica_count_)) {
      ids.emplace_back(nodes_.ids[node]);
    }
    return ids;
  }

 private:
  [[nodiscard]] std::span<const std::size_t> get_group_nodes(std::size_t slot) const {
    return std::span(slots_).subspan(slot - slot % replica_count_, replica_count_);
  }

  /// Returns the nodes of the group's other slots.
  [[nodiscard]] std::vector<std::size_t> list_partners(std::size_t slot) const {
    std::vector<std::size_t> partners;
    std::ranges::copy_if(get_group_nodes(slot), std::back_inserter(partners),
                         [&](std::size_t node) { return node != kNoNode && node != slots_[slot]; });
    return partners;
  }

  [[nodiscard]] bool is_allowed(std::span<const std::size_t> partners, std::size_t node) const {
    const bool separates_racks = nodes_.rack_count >= replica_count_;
    return node != kNoNode && std::ranges::none_of(partners, [&](std::size_t partner) {
             return separates_racks ? nodes_.racks[partner] == nodes_.racks[node] : partner == node;
           });
  }

  /// Returns the node's groups per unit of capacity, after `added_count` more.
  [[nodiscard]] double get_usage(std::size_t node, int added_count = 0) const {
    return (loads_[node] + added_count) / nodes_.weights[node];
  }

  void count_slot(std::size_t slot, int increment) {
    const std::size_t node = slots_[slot];
    loads_[node] += increment;
    for (const std::size_t partner : list_partners(slot)) {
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

  [[nodiscard]] int count_shared_groups(std::span<const std::size_t> partners,
                                        std::size_t node) const {
    int count = 0;
    for (const std::size_t partner : partners) {
      const auto entry = shared_group_counts_[partner].find(node);
      count += entry == shared_group_counts_[partner].end() ? 0 : entry->second;
    }
    return count;
  }

  [[nodiscard]] std::size_t choose_node(std::size_t slot) const {
    const std::vector<std::size_t> partners = list_partners(slot);
    std::size_t best_node = kNoNode;
    std::pair best_usage{true, std::numeric_limits<double>::infinity()};
    std::pair<int, std::uint64_t> best_rank;
    for (std::size_t node = 0; node < loads_.size(); ++node) {
      const std::pair<bool, double> usage{nodes_.is_full[node], get_usage(node, 1)};
      if (usage > best_usage || !is_allowed(partners, node)) {
        continue;
      }
      const std::pair rank{count_shared_groups(partners, node), compute_rank(slot, node)};
      if (usage < best_usage || rank < best_rank) {
        std::tie(best_usage, best_rank, best_node) = std::tie(usage, rank, node);
      }
    }
    return best_node;
  }

  bool move_if_more_even(std::size_t slot, std::size_t node) {
    if (!is_allowed(list_partners(slot), node) || nodes_.is_full[node] ||
        get_usage(node, 1) >= get_usage(slots_[slot])) {
      return false;
    }
    assign_slot(slot, node);
    return true;
  }

  /// A third slot that has lost its node takes a replica that has left the first two.
  void keep_valid_replicas() {
    for (const std::size_t slot : movable_slots_) {
      const std::span replicas(groups_[slot / replica_count_].replicas);
      const std::span candidates = replica_count_ == kDefaultReplicaCount && !replicas.empty()
                                       ? replicas.subspan(slot % replica_count_, 1)
                                       : replicas;
      for (const std::string& id : std::views::reverse(candidates)) {
        if (const std::size_t node = nodes_.find_node(id); is_allowed(list_partners(slot), node)) {
          assign_slot(slot, node);
          break;
        }
      }
    }
  }

  /// A node that returns gets back the groups whose files it still has.
  void undo_unfinished_moves() {
    for (const std::size_t slot : movable_slots_) {
      const PlacementGroup& group = groups_[slot / replica_count_];
      if (const std::size_t position = slot % replica_count_; position < group.complete_count) {
        move_if_more_even(slot, nodes_.find_node(group.former_replicas[position]));
      }
    }
  }

  /// A full node keeps the groups that it had before their move, because it has their files.
  void redirect_moves_to_full_nodes() {
    for (const std::size_t slot : movable_slots_) {
      if (!nodes_.is_full[slots_[slot]] ||
          !groups_[slot / replica_count_].is_new_holder(nodes_.ids[slots_[slot]])) {
        continue;
      }
      if (const std::size_t node = choose_node(slot); !nodes_.is_full[node]) {
        assign_slot(slot, node);
      }
    }
  }

  /// Returns the least usage that a node with space would have with one more group.
  [[nodiscard]] double find_min_next_usage() const {
    double usage = std::numeric_limits<double>::infinity();
    for (std::size_t node = 0; node < loads_.size(); ++node) {
      usage = nodes_.is_full[node] ? usage : std::min(usage, get_usage(node, 1));
    }
    return usage;
  }

  /// Takes from the fullest nodes first, in an order that scatters a new node over the groups.
  /// Tries each slot at most once, and returns whether one has moved.
  bool level_loads() {
    bool has_moved = false;
    std::vector<std::priority_queue<std::pair<std::uint64_t, std::size_t>>> untried_slots(
        loads_.size());
    for (const std::size_t slot : movable_slots_) {
      untried_slots[slots_[slot]].emplace(compute_rank(0, slot), slot);
    }
    std::priority_queue<std::tuple<double, std::uint64_t, std::size_t>> sources;
    const auto add_source = [&](std::size_t node) {
      if (!untried_slots[node].empty()) {
        sources.emplace(get_usage(node), untried_slots[node].top().first, node);
      }
    };
    for (std::size_t node = 0; node < loads_.size(); ++node) {
      add_source(node);
    }
    for (double min_usage = find_min_next_usage();
         !sources.empty() && std::get<0>(sources.top()) > min_usage;) {
      const std::size_t node = std::get<2>(sources.top());
      const std::size_t slot = untried_slots[node].top().second;
      sources.pop();
      untried_slots[node].pop();
      if (move_if_more_even(slot, choose_node(slot))) {
        min_usage = find_min_next_usage();
        has_moved = true;
      }
      add_source(node);
    }
    return has_moved;
  }

  const NodeTable& nodes_;
  const std::span<const PlacementGroup> groups_;
  const std::size_t replica_count_;
  /// The node of each slot.
  std::vector<std::size_t> slots_;
  std::vector<std::size_t> movable_slots_;
  std::vector<int> loads_;
  std::vector<std::map<std::size_t, int>> shared_group_counts_;
};

void add_groups(PlacementMap& map, std::size_t node_count, std::int64_t next_epoch) {
  if (map.groups.empty()) {
    map.groups.resize(kInitialGroupsPerNode * node_count);
  }
  while (map.get_pool_size() < kMinGroupsPerNode * node_count) {
    const std::size_t pool_size = map.get_pool_size();
    const std::vector<PlacementGroup> parents = std::exchange(map.groups, {});
    for (std::size_t first_index = 0; first_index < parents.size(); first_index += pool_size) {
      const std::span pool = std::span(parents).subspan(first_index, pool_size);
      map.groups.insert(map.groups.end(), pool.begin(), pool.end());
      map.groups.insert(map.groups.end(), pool.begin(), pool.end());
    }
    // Earlier reports take index % group_count for a group's parent, which holds only for one pool.
    for (std::size_t index = pool_size; parents.size() > pool_size && index < map.groups.size();
         ++index) {
      map.groups[index].epoch = map.epoch = next_epoch;
    }
  }
}

}  // namespace

Status balance_placement(PlacementMap& map, std::vector<StorageNode> nodes,
                         std::int64_t next_epoch) {
  const std::size_t unusable_count = std::erase_if(nodes, [&map](const StorageNode& node) {
    return map.excluded_nodes.contains(node.id) || map.draining_nodes.contains(node.id);
  });
  if (nodes.size() < kDefaultReplicaCount) {
    return make_error(ErrorCode::failed_precondition,
                      "every segment is stored twice, which needs at least {} storage nodes: "
                      "usable_node_count={}, down_or_draining_node_count={}",
                      kDefaultReplicaCount, nodes.size(), unusable_count);
  }
  add_groups(map, nodes.size(), next_epoch);
  const NodeTable table(map, nodes);
  const auto balance_pool = [&](std::span<PlacementGroup> groups, std::size_t replica_count,
                                std::span<const PlacementGroup> base_groups) {
    Balancer balancer(table, groups, std::min(replica_count, nodes.size()), base_groups);
    balancer.assign_slots();
    for (std::size_t index = 0; index < groups.size(); ++index) {
      PlacementGroup& group = groups[index];
      if (std::vector replicas = balancer.get_replicas(index); replicas != group.replicas) {
        group.begin_move();
        group.replicas = std::move(replicas);
        group.epoch = map.epoch = next_epoch;
      }
    }
  };
  const std::span first_pool = std::span(map.groups).first(map.get_pool_size());
  balance_pool(first_pool, kDefaultReplicaCount, /*base_groups=*/{});
  if (map.get_max_replica_count() == kMaxReplicaCount) {
    balance_pool(std::span(map.groups).subspan(first_pool.size()), kMaxReplicaCount, first_pool);
  }
  return {};
}

}  // namespace nearcut
