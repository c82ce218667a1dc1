#include "replica/replica_report.h"

#include "replica/corrupt_shards.h"
#include "storage/test_support.h"

namespace nearcut::storage_test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

ReplicaCheck make_check() {
  return {.map = std::make_shared<PlacementMap>(PlacementMap{
              .epoch = 3, .groups = {{{"a", "b"}}, {{"b", "c"}}, {{"c", "a"}}, {{"b", "c"}}}}),
          .file_epoch = 7};
}

TEST(ReplicaReportTest, OnlyAChangeOfTheOwnGroupsNeedsANewReport) {
  PlacementMap map{.epoch = 2,
                   .groups = {{.replicas = {"a", "b"}, .epoch = 1},
                              {.replicas = {"b", "c"},
                               .former_replicas = {"b", "d"},
                               .complete_count = 2,
                               .epoch = 2}}};
  ReplicaReport published;
  published.set_placement_epoch(1);
  published.set_group_count(2);
  ReplicaReport report = published;
  report.set_placement_epoch(2);

  EXPECT_TRUE(is_report_equivalent(published, report, "a", map));
  EXPECT_FALSE(is_report_equivalent(published, report, "c", map));
  map.excluded_nodes["e"] = 2;
  EXPECT_FALSE(is_report_equivalent(published, report, "e", map));
  report.add_incomplete_groups(0);
  EXPECT_FALSE(is_report_equivalent(published, report, "a", map));
}

TEST(ReplicaReportTest, CheckOfAnEarlierFileEpochConfirmsNoGroup) {
  EXPECT_THAT(build_replica_report("a", make_check(), 7, {}).incomplete_groups(), IsEmpty());
  EXPECT_THAT(build_replica_report("a", make_check(), 8, {}).incomplete_groups(),
              ElementsAre(0, 2));
}

TEST(ReplicaReportTest, CountsAnAbsentFileOnce) {
  ReplicaCheck check = make_check();
  check.missing_counts[0] = 5;
  const ReplicaReport report =
      build_replica_report("a", check, 7, {{0, {.absent_count = 4, .invalid_count = 2}}, {2, {}}});
  EXPECT_EQ(report.missing_file_count(), 7);
  EXPECT_THAT(report.incomplete_groups(), ElementsAre(0, 2));
}

TEST(CorruptShardSetTest, ListsEachShardOnceWhileEntriesAreErased) {
  const auto dataset = std::make_shared<Dataset>(
      make_dataset({6, 21}, 40, 80, {{4, 5, 10}, {2, 5, 10}}, {DataType::int16, DataType::int8}));
  std::map<ShardKey, ShardDescriptor> remaining;
  CorruptShardSet shards;
  for (const ShardDescriptor& descriptor : list_shards(*dataset)) {
    shards.insert_shard({descriptor, dataset, ShardDefect::absent});
    shards.insert_shard({descriptor, dataset, ShardDefect::invalid});
    remaining[descriptor.key] = descriptor;
  }
  for (auto batch = shards.list_next_shards(nullptr, 50); !batch.empty();
       batch = shards.list_next_shards(&batch.back(), 50)) {
    for (const CorruptShard& shard : batch) {
      EXPECT_EQ(shard.defect, ShardDefect::invalid);
      EXPECT_EQ(shard.descriptor, remaining.at(shard.descriptor.key));
      EXPECT_TRUE(shards.contains_shard(shard.descriptor.key));
      remaining.erase(shard.descriptor.key);
    }
    shards.erase_shard(batch.back().descriptor.key);
    EXPECT_FALSE(shards.contains_shard(batch.back().descriptor.key));
  }
  EXPECT_TRUE(remaining.empty());
}

TEST(CorruptShardSetTest, KeepsTheDepthAndTheTypeOfACorrectedShard) {
  const auto dataset = std::make_shared<Dataset>(
      make_dataset({6}, 40, 80, {{4, 5, 10}, {2, 5, 10}}, {DataType::int16}));
  const TimeExtent extent{.time = {0, 6},
                          .generation = "corrected",
                          .stored_offset = 12,
                          .segment_depth = 6,
                          .stored_types = {DataType::float32}};
  const ShardDescriptor descriptor = describe_shard(*dataset, 0, {.time = 2}, extent);
  CorruptShardSet shards;
  shards.insert_shard({descriptor, dataset});

  EXPECT_EQ(shards.list_next_shards(nullptr, 1).at(0).descriptor, descriptor);
}

}  // namespace
}  // namespace nearcut::storage_test
