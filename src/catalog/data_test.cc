#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "catalog/data_transactions.h"
#include "catalog/dataset_codec.h"
#include "catalog/dataset_validation.h"
#include "catalog/placement_balancer.h"
#include "catalog/placement_transactions.h"
#include "storage/synthetic_dataset.h"

namespace nearcut {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

std::vector<StorageNode> make_nodes(int node_count, int rack_count = 0) {
  std::vector<StorageNode> nodes;
  for (int index = 0; index < node_count; ++index) {
    nodes.push_back({fmt::format("node-{}", index),
                     rack_count == 0 ? "" : fmt::format("rack-{}", index % rack_count)});
  }
  return nodes;
}

PlacementMap balance(PlacementMap map, const std::vector<StorageNode>& nodes) {
  EXPECT_TRUE(balance_placement(map, nodes, map.epoch + 1));
  return map;
}

/// Returns the smallest and the largest number of groups on a replica node.
std::pair<int, int> get_load_range(const PlacementMap& map) {
  std::vector<int> loads;
  for (const NodeId& id : list_replica_nodes(map)) {
    loads.push_back(static_cast<int>(map.list_node_groups(id).size()));
  }
  return {std::ranges::min(loads), std::ranges::max(loads)};
}

int count_new_replicas(const PlacementMap& before, const PlacementMap& after) {
  int count = 0;
  for (std::size_t index = 0; index < after.groups.size(); ++index) {
    for (const NodeId& id : after.groups[index].replicas) {
      count += before.groups[index % before.groups.size()].has_replica(id) ? 0 : 1;
    }
  }
  return count;
}

Dataset make_daily_dataset(std::int64_t day_count, BlockShape segment_shape = {64, 6, 6}) {
  Dataset dataset = describe_synthetic_dataset(day_count, 10, 1, segment_shape).value();
  dataset.name = "sst";
  dataset.uuid = "uuid";
  dataset.version = 1;
  dataset.extents = {{{0, day_count}, "first"}};
  return dataset;
}

/// Adds an extent whose first variable has a new packing.
Dataset append_days(Dataset dataset, std::int64_t day_count, const std::string& generation) {
  auto time = std::make_shared<Axis>(*dataset.grid.time);
  const std::int64_t begin = time->size();
  for (std::vector<double>* values : {&time->values, &time->lower_bounds, &time->upper_bounds}) {
    for (std::int64_t day = 0; day < day_count && !values->empty(); ++day) {
      values->push_back(values->back() + kSecondsPerDay);
    }
  }
  dataset.grid.time = time;
  dataset.variables[0].packings.push_back({begin, 0.01, 273.0 + static_cast<double>(begin), {-1}});
  dataset.extents.push_back({{begin, begin + day_count}, generation});
  ++dataset.version;
  return dataset;
}

Dataset assemble_planned_version(const IngestPlan& plan) {
  return assemble_dataset_from_blobs("sst", plan.record.version().version(), plan.blobs).value();
}

std::vector<std::string> format_extents(const Dataset& dataset) {
  std::vector<std::string> texts;
  for (const auto& [time, generation] : dataset.extents) {
    texts.push_back(fmt::format("{}:{} {}", time.begin, time.end, generation));
  }
  return texts;
}

TEST(PlacementTest, GivesEachNodeTwentyGroupsAndManyPartners) {
  for (const int node_count : {2, 3, 4, 7, 400}) {
    const PlacementMap map = balance({}, make_nodes(node_count));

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
    EXPECT_EQ(balance(map, make_nodes(node_count)), map);
  }
}

TEST(PlacementTest, PutsReplicasInDifferentRacks) {
  for (const auto& [node_count, rack_count] : {std::pair{4, 2}, {9, 3}, {40, 5}}) {
    const auto nodes = make_nodes(node_count, rack_count);
    const auto get_rack = [&](const NodeId& id) {
      return std::ranges::find(nodes, id, &StorageNode::id)->rack;
    };

    const PlacementMap map = balance(balance({}, make_nodes(node_count)), nodes);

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
  const PlacementMap original = balance({}, nodes);
  PlacementMap map = original;

  ASSERT_TRUE(exclude_nodes(map, {"node-3"}));
  map = balance(map, nodes);
  EXPECT_EQ(count_new_replicas(original, map), 20);
  EXPECT_EQ(get_load_range(map), std::pair(20, 21));

  map.excluded_nodes.clear();
  EXPECT_EQ(count_new_replicas(original, balance(map, nodes)), 0);
}

TEST(PlacementTest, RefusesToExcludeHalfOfTheNodes) {
  PlacementMap map = balance({}, make_nodes(4));

  EXPECT_FALSE(exclude_nodes(map, {"node-0", "node-1"}));
  EXPECT_TRUE(map.excluded_nodes.empty());
}

TEST(PlacementTest, MovesOnlyTheShareOfAnAddedNode) {
  const PlacementMap original = balance({}, make_nodes(9));

  const PlacementMap map = balance(original, make_nodes(10));

  EXPECT_EQ(get_load_range(map), std::pair(18, 18));
  EXPECT_EQ(count_new_replicas(original, map), 18);
}

TEST(PlacementTest, KeepsEverySegmentsHoldersWhenGroupsSplit) {
  const Dataset dataset = make_daily_dataset(2000);
  const PlacementMap original = balance({}, make_nodes(3));

  const PlacementMap map = balance(original, make_nodes(30));

  ASSERT_EQ(map.groups.size(), 240U);
  for (std::int64_t id = 0; id < get_segment_count(dataset); ++id) {
    const SegmentPosition position = get_segment_position(dataset, id);
    ASSERT_THAT(map.get_segment_holders(dataset, position),
                ::testing::IsSupersetOf(original.get_segment_holders(dataset, position)));
  }
  EXPECT_EQ(parse_placement_map(serialize_placement_map(map)).value(), map);
}

TEST(PlacementTest, VisitsEachSegmentInItsOwnGroup) {
  const Dataset dataset = make_daily_dataset(1000, {16, 2, 3});
  const PlacementMap map = balance({}, make_nodes(4));
  std::vector<std::int64_t> visited_ids;

  for (std::size_t index = 0; index < map.groups.size(); ++index) {
    ASSERT_TRUE(map.visit_group_segments(index, dataset, {0, 1000}, [&](const auto& position) {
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
  const PlacementMap map = balance({}, make_nodes(3));
  std::set<std::size_t> group_indices;

  for (std::int64_t run = 0; run < 30; ++run) {
    const std::size_t index = map.get_group_index(dataset, {.time = 4 * run});
    EXPECT_EQ(map.get_group_index(dataset, {.time = 4 * run + 3}), index);
    group_indices.insert(index);
  }

  EXPECT_EQ(group_indices.size(), 30U);
}

TEST(PlacementTest, IgnoresAReportFromBeforeTheGroupChanged) {
  PlacementMap map = balance({}, make_nodes(2));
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

TEST(DatasetCodecTest, RestoresADatasetOfSeveralPages) {
  Dataset dataset = append_days(make_daily_dataset(700), 600, "second");
  dataset.attributes = {{"empty", ""}, {"latin1", "\xb0"}, {"numbers", std::vector{1.5, -2.0}}};

  const Dataset parsed = parse_dataset(serialize_dataset(dataset)).value();

  EXPECT_EQ(parsed.version, 2);
  EXPECT_EQ(parsed.attributes, dataset.attributes);
  EXPECT_EQ(parsed.grid.time->values, dataset.grid.time->values);
  EXPECT_EQ(parsed.grid.lat->upper_bounds, dataset.grid.lat->upper_bounds);
  EXPECT_TRUE(parsed.grid.lon->is_periodic);
  EXPECT_EQ(parsed.variables[0].get_packing(1299).offset, 973);
  EXPECT_THAT(format_extents(parsed), ElementsAre("0:700 first", "700:1300 second"));
  EXPECT_EQ(serialize_dataset(parsed), serialize_dataset(dataset));
}

TEST(DatasetCodecTest, RejectsEveryTruncation) {
  const std::string bytes = serialize_dataset(make_daily_dataset(3));

  for (std::size_t size = 0; size < bytes.size(); ++size) {
    ASSERT_FALSE(parse_dataset(bytes.substr(0, size))) << size;
  }
}

TEST(DatasetValidationTest, RejectsNamesThatAreNotPlainText) {
  for (const char* name : {"", "..", "a/b", "a b", "-a", "a\n"}) {
    EXPECT_FALSE(validate_dataset_name(name)) << name;
  }
  EXPECT_TRUE(validate_dataset_name("OISST_v2.1-daily"));
}

TEST(DatasetValidationTest, RejectsAnAppendThatChangesTheLayout) {
  const Dataset base = make_daily_dataset(10);
  Dataset appended = append_days(base, 1, "second");
  ASSERT_TRUE(validate_append(base, appended));

  ++appended.layout.run_length;

  EXPECT_THAT(validate_append(base, appended).error().message, HasSubstr("layout"));
}

TEST(IngestPlanTest, CompactsTailsWhenTheirSegmentIsFull) {
  const IngestPlan partial = plan_ingest_attempt(append_days(make_daily_dataset(100), 27, "b"));
  const IngestPlan full =
      plan_ingest_attempt(append_days(assemble_planned_version(partial), 3, "c"));

  EXPECT_EQ(partial.record.tail_extents_size(), 0);
  EXPECT_THAT(format_extents(assemble_planned_version(full)),
              ElementsAre("0:64 first", "64:128 c-compacted", "128:130 c"));
  ASSERT_EQ(full.record.tail_extents_size(), 2);
  EXPECT_EQ(convert_to_extent(full.record.tail_extents(0)).time, (IndexRange{64, 100}));
  EXPECT_EQ(convert_to_extent(full.record.extent()).time, (IndexRange{127, 130}));
}

TEST(IngestPlanTest, AppendsToThirtyYearsRewriteOnePageAndKeepRecordsSmall) {
  IngestPlan plan = plan_ingest_attempt(make_daily_dataset(30 * 365));

  for (int day = 0; day < 70; ++day) {
    IngestPlan next = plan_ingest_attempt(
        append_days(assemble_planned_version(plan), 1, fmt::format("{:024}", day)));

    const auto is_new = [&](const auto& blob) { return std::ranges::count(plan.blobs, blob) == 0; };
    ASSERT_EQ(std::ranges::count_if(next.blobs, is_new), 1);
    ASSERT_LT(next.blobs.back().size(), 32 * kKibibyte);
    ASSERT_LT(next.record.version().ByteSizeLong(), 2 * kKibibyte);
    plan = std::move(next);
  }
}

class CommitTransactionTest : public ::testing::Test {
 protected:
  CommitTransactionTest() {
    snapshot_.placement = std::make_shared<PlacementMap>(balance({}, make_nodes(2)));
    const Dataset base = make_daily_dataset(10);
    *dataset_.mutable_latest() = plan_ingest_attempt(base).record.version();
    dataset_.set_last_version(1);
    snapshot_.ingests["ingest"] = plan_ingest_attempt(append_days(base, 1, "second")).record;
    snapshot_.key_revisions = {
        {get_dataset_key("sst"), 5}, {get_placement_key(), 6}, {"ingest", 7}};
  }

  DataSnapshot snapshot_;
  DatasetRecord& dataset_ = snapshot_.datasets[get_dataset_key("sst")];
};

TEST_F(CommitTransactionTest, ComparesTheDatasetTheMapAndTheIngestRecord) {
  const Transaction transaction = build_commit_transaction(snapshot_, "second", 1, 0).value();

  std::set<std::int64_t> revisions;
  for (const Transaction::Condition& condition : transaction.conditions) {
    revisions.insert(condition.mod_revision);
  }
  EXPECT_THAT(revisions, ElementsAre(5, 6, 7));
  ASSERT_EQ(transaction.puts.size(), 2U);
  EXPECT_EQ(transaction.puts[0].key, get_retired_version_key(dataset_.latest()));
  EXPECT_THAT(transaction.deleted_keys, ElementsAre("ingest"));
}

TEST_F(CommitTransactionTest, WritesNothingForAnotherEpochOrACommittedAttempt) {
  EXPECT_TRUE(build_commit_transaction(snapshot_, "second", 2, 0).value().puts.empty());
  EXPECT_TRUE(build_commit_transaction(snapshot_, "first", 1, 0).value().puts.empty());
}

TEST_F(CommitTransactionTest, RefusesAnAbortedAttempt) {
  snapshot_.ingests.clear();

  EXPECT_FALSE(build_commit_transaction(snapshot_, "second", 1, 0));
}

TEST_F(CommitTransactionTest, RefusesAnAppendToADeletedDataset) {
  dataset_.clear_latest();

  EXPECT_FALSE(build_commit_transaction(snapshot_, "second", 1, 0));
}

}  // namespace
}  // namespace nearcut
