#include "catalog/records/replica_counts.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "catalog/records/placement_test_support.h"
#include "catalog/records/pool_health.h"
#include "catalog/records/test_support.h"

namespace nearcut {
namespace {

using ::testing::IsSupersetOf;
using ::testing::UnorderedElementsAreArray;

PlacementMap change_count(PlacementMap map, const std::vector<StorageNode>& nodes,
                          std::size_t replica_count, const std::string& name = "sst") {
  set_replica_count(map, name, replica_count, /*has_files=*/true);
  const std::int64_t next_epoch = map.epoch + 1;
  map = balance_map(std::move(map), nodes);
  map.epoch = next_epoch;
  EXPECT_EQ(parse_placement_map(serialize_placement_map(map)).value(), map);
  return map;
}

PlacementMap finish_moves(PlacementMap map) {
  std::ranges::for_each(map.groups, &PlacementGroup::finish_move);
  return map;
}

PlacementMap make_two_pools(const std::vector<StorageNode>& nodes) {
  return finish_moves(change_count(balance_map({}, nodes), nodes, 3));
}

ReplicaReports report_complete(const PlacementMap& map) {
  ReplicaReports reports;
  for (const NodeId& id : list_replica_nodes(map)) {
    reports[id].set_placement_epoch(map.epoch);
    reports[id].set_group_count(map.groups.size());
  }
  return reports;
}

/// Expects that `after` has, for each file, the holders of `before` and no other complete holder.
void expect_kept_holders(const PlacementMap& before, const PlacementMap& after) {
  const Dataset dataset = make_daily_dataset(2000);
  const auto expect_group = [&](std::size_t earlier_index, std::size_t index) {
    const PlacementGroup& earlier = before.groups[earlier_index];
    const PlacementGroup& group = after.groups[index];
    ASSERT_THAT(group.get_holders(), IsSupersetOf(earlier.get_holders()));
    for (const NodeId& id : group.get_holders()) {
      ASSERT_TRUE(group.is_new_holder(id) ||
                  (earlier.has_holder(id) && !earlier.is_new_holder(id)));
    }
  };
  for (std::int64_t id = 0; id < get_segment_count(dataset); ++id) {
    const SegmentPosition position = get_segment_position(dataset, id);
    expect_group(before.get_group_index(dataset, position),
                 after.get_group_index(dataset, position));
    const std::string blob_id = std::to_string(id);
    expect_group(before.get_group_index(blob_id), after.get_group_index(blob_id));
  }
}

TEST(ReplicaCountTest, AddsOneEvenlySpreadReplicaInAThirdRack) {
  for (const auto& [node_count, rack_count] : {std::pair{3, 0}, {9, 3}, {40, 5}, {400, 20}}) {
    const auto nodes = make_nodes(node_count, rack_count);
    const PlacementMap before = balance_map({}, nodes);

    const PlacementMap map = change_count(before, nodes, 3);

    for (std::size_t index = 0; index < before.groups.size(); ++index) {
      ASSERT_EQ(map.groups[index], before.groups[index]);
      ASSERT_THAT(map.groups[before.groups.size() + index].replicas,
                  IsSupersetOf(before.groups[index].replicas));
    }
    EXPECT_EQ(get_load_range(map), std::pair(50, 50)) << node_count;
    const PoolHealth pool = assess_pools(map, make_members(nodes), report_complete(map)).back();
    EXPECT_EQ(pool.degraded_group_count, 0);
    EXPECT_EQ(pool.tolerated_failure_count, 2);
    EXPECT_EQ(pool.tolerated_failure_count_after_rack_loss.value_or(1), 1);
    EXPECT_EQ(balance_map(map, nodes), map);
  }
}

TEST(ReplicaCountTest, KeepsTheHoldersOfEveryFileThroughOverlappingChanges) {
  PlacementMap map = balance_map({}, make_nodes(4));
  const auto apply_change = [&](PlacementMap next) {
    expect_kept_holders(map, next);
    map = std::move(next);
  };

  apply_change(change_count(map, make_nodes(5), 3));
  apply_change(balance_map(map, make_nodes(12)));
  map = finish_moves(map);
  apply_change(change_count(map, make_nodes(12), 3, "ice"));
  apply_change(change_count(map, make_nodes(13), 2));
  apply_change(change_count(map, make_nodes(13), 3));
  map = finish_moves(map);
  apply_change(change_count(map, make_nodes(14), 2));
  apply_change(change_count(map, make_nodes(14), 2, "ice"));

  EXPECT_EQ(map.groups.size(), map.get_pool_size());
}

TEST(ReplicaCountTest, AcceptsNoEarlierReportForAGroupThatGetsFiles) {
  const auto nodes = make_nodes(5);
  const PlacementMap before = make_two_pools(nodes);
  const ReplicaReports reports = report_complete(before);

  for (const auto& [map, pool_index] : {std::pair{change_count(before, nodes, 2), 0},
                                        {change_count(before, nodes, 3, "ice"), 1},
                                        {balance_map(before, make_nodes(8)), 1}}) {
    const PoolHealth pool = assess_pools(map, make_members(nodes), reports).at(pool_index);
    EXPECT_EQ(pool.degraded_group_count, pool.group_count);
  }
}

TEST(ReplicaCountTest, MovesNoGroupForANameWithoutFiles) {
  const PlacementMap before = make_two_pools(make_nodes(5));
  PlacementMap map = before;

  set_replica_count(map, "ice", 3, /*has_files=*/false);

  EXPECT_EQ(map.groups, before.groups);
  EXPECT_EQ(map.get_replica_count("ice"), 3U);
  EXPECT_NE(compute_replica_digest(map), compute_replica_digest(before));
}

TEST(ReplicaCountTest, VisitsASegmentOnlyInThePoolOfItsDataset) {
  const PlacementMap map = make_two_pools(make_nodes(4));
  for (const auto& [name, replica_count] : {std::pair{"sst", 3U}, {"ice", 2U}}) {
    Dataset dataset = make_daily_dataset(1000, {16, 2, 3});
    dataset.name = name;
    std::int64_t segment_count = 0;

    for (std::size_t index = 0; index < map.groups.size(); ++index) {
      ASSERT_TRUE(map.visit_group_segments(
          index, dataset, dataset.extents[0], [&, count = replica_count](const auto& position) {
            EXPECT_EQ(map.groups[index].replicas.size(), count);
            EXPECT_THAT(map.get_complete_holders(dataset, position),
                        UnorderedElementsAreArray(map.groups[index].replicas));
            ++segment_count;
            return Status{};
          }));
    }

    EXPECT_EQ(segment_count, get_segment_count(dataset));
  }
}

TEST(ReplicaCountTest, HasTwoReplicasWhileOnlyTwoNodesAreUsable) {
  const auto nodes = make_nodes(3);
  PlacementMap map = make_two_pools(nodes);
  ASSERT_TRUE(exclude_nodes(map, {"node-0"}, make_members(nodes)));

  map = finish_moves(balance_map(map, nodes));

  const PoolHealth pool = assess_pools(map, make_members(nodes), report_complete(map)).back();
  EXPECT_EQ(pool.misplaced_group_count, pool.group_count);
  EXPECT_EQ(pool.tolerated_failure_count, 1);
  map.excluded_nodes.clear();
  EXPECT_EQ(balance_map(map, nodes).groups.back().replicas.size(), 3U);
}

TEST(ReplicaCountTest, UsesBothOfTwoRacks) {
  const auto nodes = make_nodes(6, 2);
  const PlacementMap map = make_two_pools(nodes);

  const PoolHealth pool = assess_pools(map, make_members(nodes), report_complete(map)).back();

  EXPECT_EQ(pool.degraded_group_count, 0);
  EXPECT_EQ(pool.tolerated_failure_count_after_rack_loss, 0);
}

}  // namespace
}  // namespace nearcut
