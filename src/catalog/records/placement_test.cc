#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "catalog/records/placement_test_support.h"
#include "catalog/records/test_support.h"

namespace nearcut {
namespace {

using ::testing::HasSubstr;

int count_new_replicas(const PlacementMap& before, const PlacementMap& after) {
  int count = 0;
  for (std::size_t index = 0; index < after.groups.size(); ++index) {
    for (const NodeId& id : after.groups[index].replicas) {
      count += before.groups[index % before.groups.size()].has_replica(id) ? 0 : 1;
    }
  }
  return count;
}

TEST(PlacementTest, GivesEachNodeTwentyGroupsAndManyPartners) {
  for (const int node_count : {2, 3, 4, 7, 400, 1000}) {
    const PlacementMap map = balance_map({}, make_nodes(node_count));

    EXPECT_EQ(get_load_range(map), std::pair(20, 20)) << node_count;
    std::map<NodeId, std::set<NodeId>> partners;
    for (const PlacementGroup& group : map.groups) {
      ASSERT_NE(group.replicas[0], group.replicas[1]);
      ASSERT_FALSE(group.is_moving());
      partners[group.replicas[0]].insert(group.replicas[1]);
      partners[group.replicas[1]].insert(group.replicas[0]);
    }
    for (const auto& [id, node_partners] : partners) {
      ASSERT_GE(std::ssize(node_partners), std::min(node_count - 1, 19)) << id;
    }
    EXPECT_EQ(balance_map(map, make_nodes(node_count)), map);
  }
}

TEST(PlacementTest, PutsReplicasInDifferentRacks) {
  for (const auto& [node_count, rack_count] : {std::pair{4, 2}, {9, 3}, {40, 5}, {400, 20}}) {
    const auto nodes = make_nodes(node_count, rack_count);
    const auto get_rack = [&](const NodeId& id) {
      return std::ranges::find(nodes, id, &StorageNode::id)->rack;
    };

    const PlacementMap map = balance_map(balance_map({}, make_nodes(node_count)), nodes);

    for (const PlacementGroup& group : map.groups) {
      ASSERT_NE(get_rack(group.replicas[0]), get_rack(group.replicas[1]));
    }
    EXPECT_EQ(get_load_range(map), std::pair(20, 20));
  }
}

TEST(PlacementTest, RefusesASingleNode) {
  PlacementMap map;

  const Status status = balance_placement(map, make_nodes(1), 1);

  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, HasSubstr("at least 2 storage nodes"));
}

TEST(PlacementTest, SpreadsALostNodeWidelyAndReturnsItsGroups) {
  const auto nodes = make_nodes(40);
  const PlacementMap original = balance_map({}, nodes);
  PlacementMap map = original;

  ASSERT_TRUE(exclude_nodes(map, {"node-3"}, /*members=*/{}));
  map = balance_map(map, nodes);
  EXPECT_EQ(count_new_replicas(original, map), 20);
  EXPECT_EQ(get_load_range(map), std::pair(20, 21));

  map.excluded_nodes.clear();
  EXPECT_EQ(count_new_replicas(original, balance_map(map, nodes)), 0);
}

TEST(PlacementTest, RefusesToExcludeHalfOfTheNodes) {
  PlacementMap map = balance_map({}, make_nodes(4));

  EXPECT_FALSE(exclude_nodes(map, {"node-0", "node-1"}, /*members=*/{}));
  EXPECT_TRUE(map.excluded_nodes.empty());
}

TEST(PlacementTest, ExcludesHalfOfTheNodesOnlyIfTheyAreARackAndAMinority) {
  const auto can_exclude = [](int node_count, int rack_count, const std::set<NodeId>& ids) {
    const auto nodes = make_nodes(node_count, rack_count);
    PlacementMap map = balance_map({}, nodes);
    return exclude_nodes(map, ids, make_members(nodes)).has_value();
  };

  EXPECT_TRUE(can_exclude(4, 2, {"node-0", "node-2"}));
  EXPECT_TRUE(can_exclude(6, 3, {"node-0", "node-3", "node-1"}));
  EXPECT_FALSE(can_exclude(4, 2, {"node-0", "node-1"}));
  EXPECT_FALSE(can_exclude(4, 1, {"node-0", "node-1"}));
  EXPECT_FALSE(can_exclude(3, 2, {"node-0", "node-2"}));
}

/// Returns the fraction of all capacity that is used when the first node is full.
double get_usable_fraction(const PlacementMap& map, const std::vector<StorageNode>& nodes) {
  double max_usage = 0;
  double capacity_bytes = 0;
  for (const StorageNode& node : nodes) {
    const auto bytes = static_cast<double>(node.capacity_bytes);
    max_usage =
        std::max(max_usage, static_cast<double>(map.list_node_groups(node.id).size()) / bytes);
    capacity_bytes += bytes;
  }
  return static_cast<double>(2 * map.groups.size()) / capacity_bytes / max_usage;
}

TEST(PlacementTest, GivesSharesInProportionToCapacity) {
  for (const auto& [node_count, rack_count, period] :
       {std::tuple{8, 0, 2}, {9, 0, 3}, {40, 5, 7}, {1000, 25, 2}}) {
    auto nodes = make_nodes(node_count, rack_count);
    const PlacementMap equal_map = balance_map({}, nodes);
    for (int index = 0; index < node_count; ++index) {
      nodes[index].capacity_bytes = (index % period == 0 ? 4 : 1) * kGibibyte;
    }

    for (const PlacementMap& map : {balance_map({}, nodes), balance_map(equal_map, nodes)}) {
      EXPECT_GE(get_usable_fraction(map, nodes), 0.94) << node_count;
      EXPECT_EQ(balance_map(map, nodes), map) << node_count;
    }
  }
}

TEST(PlacementTest, MovesNothingForNearlyEqualOrUnknownCapacities) {
  auto nodes = make_nodes(11);
  const PlacementMap map = balance_map(balance_map({}, make_nodes(9)), nodes);
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    nodes[index].capacity_bytes = (1000 + 4 * index) * kGibibyte;
  }
  EXPECT_EQ(balance_map(map, nodes), map);

  nodes[0].capacity_bytes *= 4;
  nodes[1].capacity_bytes = 0;
  EXPECT_EQ(balance_map(map, nodes), map);
}

TEST(PlacementTest, MovesOnlyTheShareOfAnAddedNode) {
  const PlacementMap original = balance_map({}, make_nodes(9));

  const PlacementMap map = balance_map(original, make_nodes(10));

  EXPECT_EQ(get_load_range(map), std::pair(18, 18));
  EXPECT_EQ(count_new_replicas(original, map), 18);
}

TEST(PlacementTest, KeepsEverySegmentsHoldersWhenGroupsSplit) {
  const Dataset dataset = make_daily_dataset(2000);
  const PlacementMap original = balance_map({}, make_nodes(3));

  const PlacementMap map = balance_map(original, make_nodes(30));

  ASSERT_EQ(map.groups.size(), 240U);
  for (std::int64_t id = 0; id < get_segment_count(dataset); ++id) {
    const SegmentPosition position = get_segment_position(dataset, id);
    ASSERT_THAT(map.get_segment_holders(dataset, position),
                ::testing::IsSupersetOf(original.get_segment_holders(dataset, position)));
  }
  EXPECT_EQ(parse_placement_map(serialize_placement_map(map)).value(), map);
}

TEST(PlacementTest, CompleteHoldersHadTheSegmentBeforeAllMoves) {
  const Dataset dataset = make_daily_dataset(2000);
  const PlacementMap original = balance_map({}, make_nodes(6));
  PlacementMap map = balance_map(original, make_nodes(9));
  ASSERT_TRUE(exclude_nodes(map, {"node-3"}, /*members=*/{}));
  map = balance_map(map, make_nodes(11));

  for (std::int64_t id = 0; id < get_segment_count(dataset); ++id) {
    const SegmentPosition position = get_segment_position(dataset, id);
    std::vector<NodeId> expected_ids = original.get_segment_holders(dataset, position);
    std::erase(expected_ids, "node-3");
    ASSERT_THAT(map.get_complete_holders(dataset, position),
                ::testing::UnorderedElementsAreArray(expected_ids));
  }
}

TEST(PlacementTest, VisitsEachSegmentInItsOwnGroup) {
  const Dataset dataset = make_daily_dataset(1000, {16, 2, 3});
  const PlacementMap map = balance_map({}, make_nodes(4));
  std::vector<std::int64_t> visited_ids;

  for (std::size_t index = 0; index < map.groups.size(); ++index) {
    ASSERT_TRUE(
        map.visit_group_segments(index, dataset, {.time = {0, 1000}}, [&](const auto& position) {
          EXPECT_EQ(map.get_group_index(dataset, position), index);
          visited_ids.push_back(get_segment_id(dataset, position));
          return Status{};
        }));
  }

  std::vector<std::int64_t> expected_ids(get_segment_count(dataset));
  std::iota(expected_ids.begin(), expected_ids.end(), 0);
  std::ranges::sort(visited_ids);
  EXPECT_EQ(visited_ids, expected_ids);
}

TEST(PlacementTest, KeepsARunTogetherAndSpreadsTheRunsOfATile) {
  Dataset dataset = make_daily_dataset(1);
  dataset.layout.run_length = 4;
  const PlacementMap map = balance_map({}, make_nodes(3));
  std::set<std::size_t> group_indices;

  for (std::int64_t run = 0; run < 30; ++run) {
    const std::size_t index = map.get_group_index(dataset, {.time = 4 * run});
    EXPECT_EQ(map.get_group_index(dataset, {.time = 4 * run + 3}), index);
    group_indices.insert(index);
  }

  EXPECT_EQ(group_indices.size(), 30U);
}

TEST(PlacementTest, RedirectsMovesToAFullNodeWhileAnotherNodeHasSpace) {
  const PlacementMap initial = balance_map({}, make_nodes(5));
  PlacementMap map = initial;
  map.excluded_nodes["node-4"] = 1;
  map = balance_map(map, make_nodes(5));
  ASSERT_GT(map.list_node_groups("node-0").size(), 20U);

  map.full_nodes = {"node-0"};
  map = balance_map(map, make_nodes(5));
  EXPECT_EQ(map.list_node_groups("node-0"), initial.list_node_groups("node-0"));
  EXPECT_EQ(balance_map(map, make_nodes(5)), map);

  map.full_nodes = {"node-0", "node-1", "node-2", "node-3"};
  EXPECT_EQ(balance_map(map, make_nodes(5)), map);
  EXPECT_EQ(parse_placement_map(serialize_placement_map(map)).value_or(initial), map);
}

TEST(PlacementTest, IgnoresAReportFromBeforeTheGroupChanged) {
  PlacementMap map = balance_map({}, make_nodes(2));
  ReplicaReports reports;
  reports["node-0"].set_placement_epoch(1);
  reports["node-0"].set_group_count(10);
  reports["node-0"].add_incomplete_groups(3);
  map.groups[5].epoch = 2;

  EXPECT_TRUE(is_replica_complete(map, 4, "node-0", reports));
  EXPECT_FALSE(is_replica_complete(map, 4, "node-1", reports));
  EXPECT_FALSE(is_replica_complete(map, 5, "node-0", reports));
  EXPECT_FALSE(is_replica_complete(map, 13, "node-0", reports));
}

}  // namespace
}  // namespace nearcut
