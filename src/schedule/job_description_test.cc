#include "schedule/job_description.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include <map>

#include "schedule/coordinator/placement_model.h"
#include "schedule/prediction.h"
#include "schedule/subtree.h"
#include "storage/synthetic_dataset.h"

namespace nearcut::schedule {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;
using enum Placement;

/// The dataset has runs of 4 segments of 16 days.
PlannedJob plan_job(std::string_view filters, std::string_view box = "{}") {
  Dataset dataset =
      describe_synthetic_dataset(1000, 0.25, /*seed=*/1, BlockShape{16, 360, 720}).value();
  dataset.layout.run_length = 4;
  const PlanCatalog catalog{
      [&](const std::string&, auto) { return std::make_shared<const Dataset>(dataset); }};
  const auto plan = plan_query(
      fmt::format(R"({{"dataset": "sst", "variables": ["sst"], "box": {}, "filters": [{}]}})", box,
                  filters),
      catalog);
  EXPECT_TRUE(plan.has_value()) << plan.error().message;
  return {plan.value(), {}};
}

/// Has windows of one to four segments, from any ordinal on.
MergeTree draw_tree(std::mt19937& random) {
  std::vector<std::int32_t> ordinals = {static_cast<std::int32_t>(random() % 200)};
  for (std::size_t count = random() % 70; count > 0; --count) {
    ordinals.push_back(ordinals.back() + 1 + static_cast<std::int32_t>(random() % 4));
  }
  return {std::move(ordinals), static_cast<std::int64_t>(1 + random() % 2 * (random() % 7))};
}

TEST(SubtreeTest, MinSlotCountHoldsEveryMergedPrefixAndTwoExecutions) {
  std::mt19937 random(1);
  for (std::int64_t index = 2; index <= 400; ++index) {
    const MergeTree tree = index <= 130 ? MergeTree(index) : draw_tree(random);
    const std::int64_t task_count = tree.get_task_count();
    std::map<Subtree, int> held;
    for (std::int64_t task_index = 0; task_index < task_count; ++task_index) {
      ASSERT_LE(std::ssize(held) + 2, get_min_slot_count(tree));
      Subtree subtree = make_leaf({0, task_index});
      ASSERT_EQ(find_covering_entry(held, subtree), held.end());
      while (subtree.get_task_count() < task_count && held.contains(get_sibling(subtree, tree))) {
        const Subtree sibling = get_sibling(subtree, tree);
        subtree = get_parent(subtree, tree);
        ASSERT_TRUE(tree.is_node(subtree.get_tasks()));
        ASSERT_EQ(tree.get_left_child(subtree.get_tasks()), sibling.get_tasks());
      }
      replace_descendants(held, subtree);
    }
    ASSERT_EQ(held.size(), 1u);
    EXPECT_EQ(held.begin()->first, (Subtree{0, 0, task_count}));
  }
}

TEST(SubtreeTest, RejectsRangesThatAreNotTreeNodes) {
  EXPECT_TRUE(MergeTree(7).is_node({4, 7}));
  EXPECT_FALSE(MergeTree(8).is_node({4, 7}));
  EXPECT_FALSE(MergeTree(8).is_node({1, 3}));
  EXPECT_FALSE(MergeTree(8).is_node({8, 9}));
  EXPECT_FALSE(MergeTree(8).is_node({2, 2}));
}

TEST(SubtreeTest, NodesAreAlignedToOrdinalsAndNotToTheFirstTask) {
  const MergeTree tree({3, 4, 5, 6, 7, 8}, /*tile_count=*/1);

  EXPECT_FALSE(tree.is_node({0, 2}));
  EXPECT_TRUE(tree.is_node({1, 3}));
  EXPECT_EQ(tree.get_sibling({0, 1}), (IndexRange{1, 5}));
  EXPECT_EQ(tree.get_parent({0, 5}), (IndexRange{0, 6}));
}

TEST(PredictionTest, KeepsReducingChainOnStorageNodes) {
  const PlannedJob job = plan_job(R"({"name": "mask", "keep": "quality_level >= 4"},
      {"name": "regrid", "resolution": 1}, {"name": "reduce_time", "statistics": ["mean"]})");

  const PlacementPrediction prediction = predict_placement(job, {});

  EXPECT_THAT(prediction.stage_placements, Each(storage));
  const StoredRatios stored_ratios;
  const LinkEstimate link;
  EXPECT_EQ(PlacementModel(job, stored_ratios, link).choose_task_cuts({}).compute_overflow_cut,
            std::nullopt);
  EXPECT_TRUE(list_tasks_to_measure(job, static_cast<double>(job.get_plan().chunk_bytes)).empty());
  EXPECT_EQ(prediction.link_bytes, job.get_plan().stream_bytes.back());
}

TEST(PredictionTest, MovesPlainSubsetAcrossLinkCompressed) {
  const PlannedJob job = plan_job("");

  const PlacementPrediction prediction =
      predict_placement(job, {.compute_thread_count = 8, .link = {1.25e8}});

  EXPECT_THAT(prediction.stage_placements, ElementsAre(compute));
  EXPECT_LT(prediction.link_bytes, job.get_plan().selected_bytes / 2);
  EXPECT_EQ(prediction.resource_times.front().resource, "link");
}

TEST(PredictionTest, DecodesPointSeriesOnStorageNodes) {
  const PlannedJob job = plan_job("", R"({"lat": [10, 10.3], "lon": [10, 10.3]})");

  EXPECT_THAT(predict_placement(job, {}).stage_placements, ElementsAre(storage));
}

TEST(PredictionTest, CutsChainAtItsSmallestStream) {
  const PlannedJob job =
      plan_job(R"({"name": "regrid", "resolution": 5}, {"name": "regrid", "resolution": 0.2})");

  EXPECT_THAT(predict_placement(job, {}).stage_placements, ElementsAre(storage, storage, compute));
}

TEST(PredictionTest, ExpandsMergedResultBehindLink) {
  const PlannedJob job = plan_job(R"({"name": "regrid", "resolution": 5},
      {"name": "reduce_time", "statistics": ["mean"]}, {"name": "regrid", "resolution": 0.1})");

  EXPECT_THAT(predict_placement(job, {}).stage_placements,
              ElementsAre(storage, storage, storage, compute));
}

TEST(PredictionTest, HonorsExplicitPlacementAndCopyCount) {
  const PlannedJob job = plan_job(R"({"name": "decode", "placement": "storage"},
      {"name": "regrid", "resolution": 1, "placement": "compute", "copies": 2},
      {"name": "reduce_time", "statistics": ["mean"]})");

  EXPECT_THAT(predict_placement(job, {}).stage_placements, ElementsAre(storage, compute, compute));
  EXPECT_EQ(job.get_chain_profile().copy_count, 2u);
}

TEST(PlannedJobTest, RestrictsOnlyAutomaticPlacementToStorageNodes) {
  for (const auto& [filters, expected] :
       {std::pair("", storage), {R"({"name": "decode", "placement": "compute"})", compute}}) {
    PlannedJob job = plan_job(filters);

    job.restrict_to_storage_nodes();

    EXPECT_THAT(predict_placement(job, {}).stage_placements, ElementsAre(expected));
  }
}

TEST(PlannedJobTest, ListsSegmentsOfRunUpToEndOfDataset) {
  const PlannedJob job = plan_job("", R"({"lat": [-80, -79], "lon": [1, 2]})");
  const std::vector<std::int64_t> first_ids = job.list_run_segment_ids({0, 0});
  const std::int64_t tile = first_ids.front();

  EXPECT_THAT(first_ids, ElementsAre(tile, tile + 4, tile + 8, tile + 12));
  EXPECT_THAT(job.list_run_segment_ids({job.get_segment_count() - 1, 0}),
              ElementsAre(tile + 240, tile + 244, tile + 248));
}

}  // namespace
}  // namespace nearcut::schedule
