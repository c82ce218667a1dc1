#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "catalog/records/data_transactions.h"
#include "catalog/records/dataset.pb.h"
#include "catalog/records/dataset_codec.h"
#include "catalog/records/dataset_validation.h"
#include "catalog/records/test_support.h"

namespace nearcut {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

/// Adds an extent whose first variable has a new packing.
Dataset append_days(Dataset dataset, std::int64_t day_count, const std::string& generation) {
  auto time = std::make_shared<Axis>(*dataset.grid.time);
  const std::int64_t begin = get_step_count(dataset);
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

IngestPlan plan_append(const IngestPlan& base_plan, std::int64_t day_count,
                       const std::string& generation) {
  const Dataset base = assemble_planned_version(base_plan);
  return plan_change_attempt(base_plan.record.version(), base, make_append(base, day_count),
                             generation);
}

Dataset assemble_suffix(const IngestPlan& plan) {
  const VersionRecord& version = plan.record.version();
  const auto blobs = load_suffix_blobs(
      std::ssize(plan.blobs), version.shape(0) - 1,
      [&](std::int64_t index) { return Result<std::string>(plan.blobs.at(index)); });
  return assemble_dataset_from_blobs("sst", version.version(), blobs.value()).value();
}

std::vector<std::string> format_extents(const Dataset& dataset) {
  std::vector<std::string> texts;
  for (const TimeExtent& extent : dataset.extents) {
    const auto& [time, generation] = std::tie(extent.time, extent.generation);
    texts.push_back(fmt::format("{}:{} {}", time.begin, time.end, generation));
  }
  return texts;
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
  ASSERT_TRUE(validate_change(base, {appended}));

  ++appended.layout.run_length;

  EXPECT_THAT(validate_change(base, {appended}).error().message, HasSubstr("layout"));
}

TEST(IngestPlanTest, AnAppendCannotChangeThePackingOfAnExistingStep) {
  const Dataset base = make_daily_dataset(10);
  Dataset appended = append_days(base, 1, "second");

  appended.variables[0].packings.back().time_begin = 9;

  EXPECT_EQ(splice_dataset(base, {appended}, "second").dataset.variables[0].get_packing(9).offset,
            base.variables[0].get_packing(9).offset);
}

TEST(DatasetValidationTest, RejectsAnAppendThatChangesOrRemovesTheMeaningOfValues) {
  const Dataset base = make_daily_dataset(10);
  for (const auto& [index, name] :
       {std::pair{0, "units"}, {1, "flag_meanings"}, {1, "flag_values"}}) {
    Dataset appended = append_days(base, 1, "second");
    appended.variables[index].attributes.at(name) = "m";
    EXPECT_THAT(validate_change(base, {appended}).error().message, HasSubstr(name));
    appended.variables[index].attributes.erase(name);
    EXPECT_THAT(validate_change(base, {appended}).error().message, HasSubstr(name));
  }
}

TEST(DatasetValidationTest, RejectsAnAppendThatMovesCellEdges) {
  const Dataset base = make_daily_dataset(10);
  Dataset appended = append_days(base, 1, "second");
  auto lat = std::make_shared<Axis>(*base.grid.lat);
  lat->lower_bounds[1] += 1;
  appended.grid.lat = lat;

  EXPECT_THAT(validate_change(base, {appended}).error().message, HasSubstr("grid"));
}

TEST(DatasetValidationTest, RejectsOnlyReplacementsThatDiscardData) {
  using enum DataOrigin;
  const Dataset shorter = make_daily_dataset(9);
  const Dataset longer = make_daily_dataset(10);

  EXPECT_TRUE(validate_replacement(shorter, ingested, longer, ingested));
  EXPECT_TRUE(validate_replacement(longer, synthetic, shorter, synthetic));
  EXPECT_FALSE(validate_replacement(longer, ingested, shorter, ingested));
  EXPECT_FALSE(validate_replacement(shorter, ingested, longer, synthetic));
}

TEST(IngestPlanTest, AppendsToASuffixGiveTheSameRecordsAsAppendsToTheWholeDataset) {
  for (const std::int64_t segment_length : {1, 64, 100, 700}) {
    IngestPlan plan = plan_ingest_attempt(make_daily_dataset(1500, {segment_length, 6, 6}));
    for (int index = 0; index < 150; ++index) {
      const std::int64_t day_count = index < 110 ? 1 : index * 37 % 600 + 1;
      const std::string generation = std::to_string(index);
      const Dataset suffix = parse_dataset(serialize_dataset(assemble_suffix(plan))).value();
      ASSERT_LE(suffix.grid.time->size(), kTimeStepsPerPage + segment_length);
      const DatasetChange change = make_append(suffix, day_count);
      ASSERT_TRUE(validate_change(suffix, change));

      const IngestPlan actual =
          plan_change_attempt(plan.record.version(), suffix, change, generation);

      plan = plan_append(plan, day_count, generation);
      ASSERT_EQ(actual.record.SerializeAsString(), plan.record.SerializeAsString());
    }
  }
}

TEST(IngestPlanTest, RejectsASuffixThatLacksThePrecedingState) {
  const IngestPlan plan = plan_ingest_attempt(make_daily_dataset(1500));
  dataset_proto::TimePage page;
  page.ParseFromString(plan.blobs.back());
  page.clear_time_begin();
  page.clear_preceding_packings();
  page.clear_preceding_extent();

  EXPECT_TRUE(assemble_dataset_from_blobs("sst", 1, {plan.blobs.front(), plan.blobs.back()}));
  EXPECT_FALSE(
      assemble_dataset_from_blobs("sst", 1, {plan.blobs.front(), page.SerializeAsString()}));
}

TEST(IngestPlanTest, CompactsTailsWhenTheirSegmentIsFull) {
  const IngestPlan partial = plan_append(plan_ingest_attempt(make_daily_dataset(100)), 27, "b");
  const IngestPlan full = plan_append(partial, 3, "c");

  EXPECT_THAT(format_extents(assemble_planned_version(partial)),
              ElementsAre("0:100 first", "100:127 b"));
  EXPECT_THAT(format_extents(assemble_planned_version(full)),
              ElementsAre("0:64 first", "64:128 c-compacted", "128:130 c"));
  EXPECT_EQ(full.record.change().first_time_index(), 64);
  EXPECT_EQ(get_upload_extent(full.record, {}).time, (IndexRange{127, 130}));
}

TEST(IngestPlanTest, AppendsToThirtyYearsRewriteOnePageAndKeepRecordsSmall) {
  IngestPlan plan = plan_ingest_attempt(make_daily_dataset(30 * 365));

  for (int day = 0; day < 70; ++day) {
    IngestPlan next = plan_append(plan, 1, fmt::format("{:024}", day));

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
    snapshot_.placement = std::make_shared<PlacementMap>(PlacementMap{.epoch = 1});
    const Dataset base = make_daily_dataset(10);
    *dataset_.mutable_latest() = plan_ingest_attempt(base).record.version();
    dataset_.set_last_version(1);
    put_record(snapshot_, get_dataset_key("sst"), dataset_, 5);
    put_record(snapshot_, get_ingest_key("a"),
               plan_append(plan_ingest_attempt(base), 1, "second").record, 7);
    snapshot_.state.put_entries({{get_placement_key(), "", 6}}, 7);
  }

  DataSnapshot snapshot_;
  DatasetRecord dataset_;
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
  EXPECT_THAT(transaction.deleted_keys, ElementsAre(get_ingest_key("a")));
}

TEST_F(CommitTransactionTest, WritesNothingForAnotherEpochOrACommittedAttempt) {
  EXPECT_TRUE(build_commit_transaction(snapshot_, "second", 2, 0).value().puts.empty());
  EXPECT_TRUE(build_commit_transaction(snapshot_, "first", 1, 0).value().puts.empty());
}

TEST_F(CommitTransactionTest, RefusesAnAbortedAttempt) {
  snapshot_.ingests.clear();

  EXPECT_FALSE(build_commit_transaction(snapshot_, "second", 1, 0));
}

TEST_F(CommitTransactionTest, RefusesToReplaceAVersionThatIsNewerThanTheAttempt) {
  Dataset replacement = make_daily_dataset(1);
  replacement.extents.back().generation = "second";
  snapshot_.ingests[get_ingest_key("a")] = plan_ingest_attempt(replacement).record;

  EXPECT_FALSE(build_commit_transaction(snapshot_, "second", 1, 0));
}

TEST_F(CommitTransactionTest, RefusesAnAppendToADeletedDataset) {
  dataset_.clear_latest();
  put_record(snapshot_, get_dataset_key("sst"), dataset_, 8);

  EXPECT_FALSE(build_commit_transaction(snapshot_, "second", 1, 0));
}

}  // namespace
}  // namespace nearcut
