#include "job/detached/stored_progress.h"

#include <gmock/gmock.h>

namespace nearcut {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;
using enum SegmentState;

/// One variable of 1 x 4 x 8 cells. Its two segments meet at column 4, inside the second of three
/// result segments. Nodes "a" and "b" are the replicas of both.
class StoredProgressTest : public ::testing::Test {
 protected:
  StoredProgressTest() { map_.groups = {{.replicas = {"a", "b"}}, {.replicas = {"a", "b"}}}; }

  static ResultTarget make_target() {
    const auto make_axis = [](std::size_t size) {
      return std::make_shared<const Axis>(Axis{.values = std::vector<double>(size)});
    };
    const Dataset dataset{.uuid = "uuid",
                          .grid = {.time = make_axis(1),
                                   .level = make_axis(1),
                                   .lat = make_axis(4),
                                   .lon = make_axis(8)},
                          .variables = {{.name = "x"}},
                          .layout = {.segment_shape = {1, 4, 4}, .chunk_shape = {1, 4, 4}},
                          .extents = {{{0, 1}, "generation"}}};
    return ResultTarget(
        {.dataset = std::make_shared<const Dataset>(dataset), .extent = dataset.extents[0]});
  }

  void add_cells(const NodeId& node_id, std::int64_t shard_index,
                 const std::map<std::int64_t, std::int64_t>& cell_counts) {
    CellListing::OpenShard& shard = *listings_[node_id].add_open_shards();
    shard.set_shard_index(shard_index);
    for (const auto& [segment_id, cell_count] : cell_counts) {
      shard.add_result_segment_ids(segment_id);
      shard.add_cell_counts(cell_count);
    }
  }

  [[nodiscard]] StoredProgress compute_progress() const {
    return compute_stored_progress(make_target(), {{0, 1}, {0, 1}, {0, 4}, {0, 3, 6, 8}}, map_,
                                   listings_);
  }

  PlacementMap map_;
  std::map<NodeId, CellListing> listings_;
};

TEST_F(StoredProgressTest, ResultSegmentNeedsEveryShardThatItOverlaps) {
  listings_["a"].add_stored_shard_indices(0);

  EXPECT_THAT(compute_progress().segment_states, ElementsAre(stored, missing, missing));
  EXPECT_EQ(compute_progress().unwritten_shard_count, 1);
}

TEST_F(StoredProgressTest, CountsLoggedCellsOnlyIfTheyAreAllOfTheirResultSegment) {
  listings_["a"].add_stored_shard_indices(0);
  add_cells("b", 1, {{1, 8}, {2, 7}});

  EXPECT_THAT(compute_progress().segment_states, ElementsAre(stored, stored, missing));
  EXPECT_FALSE(compute_progress().is_assembling);
}

TEST_F(StoredProgressTest, DoesNotAddTheCellsOfTwoReplicas) {
  add_cells("a", 0, {{0, 12}});
  add_cells("b", 0, {{1, 4}});
  listings_["b"].add_stored_shard_indices(1);

  EXPECT_THAT(compute_progress().segment_states, ElementsAre(stored, missing, stored));
}

TEST_F(StoredProgressTest, ShardWithAllCellsIsAssemblingUnlessItsNodeHasAnError) {
  add_cells("a", 0, {{0, 12}, {1, 4}});
  EXPECT_TRUE(compute_progress().is_assembling);

  listings_["a"].set_error_message("no space");
  EXPECT_FALSE(compute_progress().is_assembling);
}

TEST_F(StoredProgressTest, FormerReplicaCountsWithItsShardsButNotWithItsCells) {
  for (PlacementGroup& group : map_.groups) {
    group.former_replicas = {"c", "a"};
  }
  listings_["a"];
  listings_["c"].add_stored_shard_indices(0);
  add_cells("c", 1, {{1, 8}, {2, 8}});
  listings_["other"].add_stored_shard_indices(1);

  EXPECT_THAT(compute_progress().segment_states, ElementsAre(stored, missing, missing));
}

TEST_F(StoredProgressTest, BlocksResultSegmentsWhoseReplicasDoNotAnswer) {
  EXPECT_THAT(compute_progress().segment_states, Each(blocked));
  EXPECT_THAT(compute_progress().awaited_node_ids, ElementsAre("a", "b"));
}

}  // namespace
}  // namespace nearcut
