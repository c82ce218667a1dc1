#include "plan/query_plan.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "plan/executor.h"
#include "plan/sources.h"
#include "plan/test_execution.h"
#include "plan/work_regions.h"

namespace nearcut {
namespace {

using testing::Ge;
using testing::HasSubstr;
using testing::Le;

constexpr std::string_view kValueMask = R"({"name": "mask", "keep": "not sst < 290"})";
constexpr std::string_view kIntegral = R"({"name": "reduce_space", "statistics": ["sum"]})";
constexpr std::string_view kMask = R"({"name": "mask", "keep": "quality_level >= 4"})";
constexpr std::string_view kRegrid = R"({"name": "regrid", "resolution": 7.2})";
constexpr std::string_view kReduce = R"({"name": "reduce_time", "statistics": ["mean", "std"]})";

PlanCatalog make_small_catalog() { return make_catalog(20, 2, BlockShape{2, 31, 67}); }

std::string make_query(const std::vector<std::string_view>& filters) {
  std::string list;
  for (const std::string_view filter : filters) {
    list += fmt::format("{}{}", list.empty() ? "" : ",", filter);
  }
  return fmt::format(R"({{"dataset": "sst", "box": {{"lon": [101, 461]}}, "filters": [{}]}})",
                     list);
}

TEST(ExecutorTest, EveryOrderAndCutGivesTheSameFramesWithinDeclaredMemory) {
  for (const auto& order : {std::vector{kMask, kRegrid, kReduce},
                            {kMask, kReduce, kRegrid},
                            {kRegrid, kValueMask, kReduce},
                            {kMask, kRegrid, kValueMask, kReduce},
                            {kMask, kRegrid, kIntegral},
                            {kMask, kRegrid}}) {
    const auto plan = plan_query(make_query(order), make_small_catalog()).value();
    for (std::int64_t segment_id = 0; segment_id < plan->result_tiling.get_tile_count();
         ++segment_id) {
      const Frames expected = compute_result_segment(*plan, segment_id, 0);
      ASSERT_FALSE(expected.empty());
      for (std::size_t cut_index = 1; cut_index < plan->get_task_stage_count(); ++cut_index) {
        EXPECT_TRUE(compute_result_segment(*plan, segment_id, cut_index) == expected)
            << plan->query_text << " cut_index=" << cut_index;
      }
    }
  }
}

TEST(PlannerTest, TasksOfAnAlignedChainReadEachSelectedByteOnce) {
  const auto plan = plan_query(make_query({kMask, kReduce}), make_catalog(1000, 0.1, {})).value();
  std::uint64_t input_bytes = 0;
  for (std::int64_t segment_id = 0; segment_id < plan->result_tiling.get_tile_count();
       ++segment_id) {
    EXPECT_LE(plan->get_partial_bytes(segment_id), 4 * kMebibyte);
    for (std::int64_t task_index = 0; task_index < plan->get_task_count(segment_id); ++task_index) {
      input_bytes += plan->describe_task({segment_id, task_index}).input_bytes;
    }
  }
  EXPECT_EQ(input_bytes, 1000ULL * 1800 * 3600 * 3);
  EXPECT_EQ(input_bytes, plan->selected_bytes);
}

/// Returns the bytes of the chunks that the tasks touch, over those of the distinct chunks.
double compute_read_amplification(const QueryPlan& plan) {
  std::uint64_t chunk_bytes = 0;
  for (std::int64_t segment_id = 0; segment_id < plan.result_tiling.get_tile_count();
       ++segment_id) {
    for (std::int64_t task_index = 0; task_index < plan.get_task_count(segment_id); ++task_index) {
      get_task_pipeline(plan, {segment_id, task_index})
          .visit_source_regions(
              [&](const Region& region) { chunk_bytes += get_chunk_bytes(plan.sources, region); });
    }
  }
  return static_cast<double>(chunk_bytes) / static_cast<double>(plan.chunk_bytes);
}

TEST(PlannerTest, CalendarDayAnomalyOfTwoYearsReadsEachChunkThreeTimes) {
  constexpr std::string_view kAnomaly = R"({"name": "anomaly", "group_by": "calendar_day"})";
  for (const auto& filters : {std::vector{kAnomaly}, {kAnomaly, kReduce}}) {
    const auto plan = plan_query(make_query(filters), make_catalog(730, 0.25, {})).value();

    EXPECT_LT(compute_read_amplification(*plan), 3.1) << plan->query_text;
  }
}

TEST(PlannerTest, DividesTheOnlyTaskOfALongSeriesWithinItsChunks) {
  const auto plan_regression = [](std::int64_t day_count) {
    return plan_query(R"({"dataset": "sst", "variables": ["sst"], "filters": [
                            {"name": "regression", "other": "index:sst_mean", "lags": [90]}],
                          "inputs": {"index": {"dataset": "sst", "variables": ["sst"],
                                               "filters": [{"name": "reduce_space"}]}}})",
                      make_catalog(day_count, 1.5, BlockShape{1024, 120, 240}))
        .value();
  };
  const auto long_plan = plan_regression(3653);

  EXPECT_THAT(long_plan->result_tiling.get_tile_count(), testing::AllOf(Ge(3), Le(4)));
  EXPECT_EQ(plan_regression(365)->result_tiling.get_tile_count(), 1);
}

TEST(PlannerTest, DropsTheMaskVariableAfterTheMaskAndPushesItsConstraintDown) {
  const auto plan = plan_query(make_query({kMask, kRegrid}), make_small_catalog()).value();
  EXPECT_EQ(plan->stages.at(1).input_schema->variables.size(), 2U);
  EXPECT_EQ(plan->stages.at(2).input_schema->variables.size(), 1U);
  ASSERT_EQ(plan->sources.front().scan.constraints.size(), 1U);
  EXPECT_EQ(plan->sources.front().scan.constraints.front().inclusive_min, 4);
}

TEST(PlannerTest, MarksAConstraintAsTheOnlyUseOfItsVariable) {
  const auto is_only_use = [](std::string_view keep, std::string_view next_filter = kRegrid) {
    const std::string mask = fmt::format(R"({{"name": "mask", "keep": "{}"}})", keep);
    const auto plan = plan_query(make_query({mask, next_filter}), make_small_catalog()).value();
    return std::ranges::any_of(plan->sources.front().scan.constraints,
                               &ValueConstraint::is_only_use);
  };
  EXPECT_TRUE(is_only_use("quality_level >= 4"));
  EXPECT_TRUE(is_only_use("2 < quality_level and sst * 2 > 1 and quality_level < 5"));
  EXPECT_FALSE(is_only_use("sst > 280"));
  EXPECT_FALSE(is_only_use("quality_level >= 4 or sst > 280"));
  EXPECT_FALSE(is_only_use("quality_level == 2 or quality_level == 4"));
  EXPECT_FALSE(is_only_use("quality_level != 3"));
  EXPECT_FALSE(is_only_use("quality_level > 1 and quality_level & 1"));
  EXPECT_FALSE(is_only_use("quality_level != 5", kMask));
  EXPECT_FALSE(
      is_only_use("quality_level < 5", R"({"name": "mask", "keep": "quality_level & 1"})"));
}

TEST(PlannerTest, ComputationIdIgnoresPlacementButNotParameters) {
  const auto get_id = [](std::string_view filter) {
    const std::string text = format_json(parse_json(make_query({filter}), "query").value());
    return plan_query(text, make_small_catalog()).value()->computation_id;
  };
  EXPECT_EQ(
      get_id(kRegrid),
      get_id(R"({"name": "regrid", "resolution": 7.2, "copies": 2, "placement": "compute"})"));
  EXPECT_NE(get_id(kRegrid), get_id(R"({"name": "regrid", "resolution": 4})"));
}

TEST(PlannerTest, ComputationIdDependsOnBothTilings) {
  const auto create_plan = [](BlockShape segment_shape) {
    return plan_query(make_query({kReduce}), make_catalog(20, 2, segment_shape)).value();
  };
  const auto plan = create_plan({2, 31, 67});
  const auto other_segments_plan = create_plan({2, 33, 67});
  const auto other_tasks_plan = create_plan({3, 31, 67});

  ASSERT_NE(plan->result_tiling.lat_edges, other_segments_plan->result_tiling.lat_edges);
  ASSERT_EQ(plan->result_tiling.lat_edges, other_tasks_plan->result_tiling.lat_edges);
  ASSERT_NE(plan->task_tiling.time_edges, other_tasks_plan->task_tiling.time_edges);
  EXPECT_NE(plan->computation_id, other_segments_plan->computation_id);
  EXPECT_NE(plan->computation_id, other_tasks_plan->computation_id);
}

TEST(PlannerTest, ErrorsNameTheCauseAndTheValidChoices) {
  const std::vector<std::array<std::string_view, 3>> cases = {
      {R"("variabels": ["sst"])", "variabels", "variables"},
      {R"("variables": ["sts"])", "sts", "quality_level"},
      {R"("variables": ["sst", "sts"])", "sts", "quality_level"},
      {R"("box": {"latitude": [0, 1]})", "latitude", "lat, lon"},
      {R"("box": {"lat": [0, 1, 2]})", "3 bounds", "expected 2"},
      {R"("dtype": "int8")", "int8", "float64"},
      {R"("filters": [{"name": "regird"}])", "regird", "regrid"},
      {R"("filters": [3])", "3", "name"},
      {R"("filters": [{"name": "decode", "placement": "disk"}])", "disk", "storage"},
      {R"("filters": [{"name": "decode", "copies": 0}])", "copies", "expected 1"},
      {R"("variables": ["sst"], "filters": [{"name": "mask", "keep": "qual > 1"}])", "'qual'",
       "quality_level"}};
  for (const auto& [members, cause, choice] : cases) {
    const auto plan =
        plan_query(fmt::format(R"({{"dataset": "sst", {}}})", members), make_small_catalog());
    ASSERT_FALSE(plan.has_value()) << members;
    EXPECT_THAT(plan.error().message, testing::AllOf(HasSubstr(cause), HasSubstr(choice)));
  }
}

}  // namespace
}  // namespace nearcut
