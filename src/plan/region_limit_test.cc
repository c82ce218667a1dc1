#include "plan/region_limit.h"

#include <gtest/gtest.h>

#include <array>
#include <random>

#include "storage/synthetic_dataset.h"
#include "stream/planning_monitor.h"
#include "stream/region_traversal.h"

namespace nearcut {
namespace {

using RequestCounts = std::map<std::array<std::int64_t, 6>, double>;

void add_requests(RequestCounts& counts, const Region& region, double request_count) {
  counts[{region.time.begin, region.time.end, region.lat.begin, region.lat.end, region.lon.begin,
          region.lon.end}] += request_count;
}

/// Plans `stride`, and then `repeat_count` times `rolling_mean` and `stride`.
Result<std::shared_ptr<const QueryPlan>> plan_alternating_chain(int repeat_count, int window) {
  static const auto dataset = std::make_shared<const Dataset>(
      describe_synthetic_dataset(20000, 0.25, /*seed=*/1, BlockShape{1, 360, 720}).value());
  const std::string stride = R"({"name": "stride", "time": 2})";
  std::string filters = stride;
  for (int index = 0; index < repeat_count; ++index) {
    filters += fmt::format(R"(, {{"name": "rolling_mean", "window": {}}}, {})", window, stride);
  }
  return plan_query(
      fmt::format(R"({{"dataset": "sst", "variables": ["sst"], "filters": [{}]}})", filters),
      {[](const auto&...) { return dataset; }});
}

TEST(RegionLimitTest, MergedCountsEqualRequestsOfRunAlsoBeyondTableSize) {
  const auto plan = plan_alternating_chain(/*repeat_count=*/2, /*window=*/9).value();
  const Pipeline pipeline{plan->stages, {{0, 2500}, 0, {0, 1}, {0, 1}}};
  std::map<std::array<std::int64_t, 2>, double> expected_counts;
  std::map<std::array<std::int64_t, 2>, double> merged_counts;
  int visit_count = 0;

  pipeline.visit_source_regions(
      [&](const Region& region) { ++expected_counts[{region.time.begin, region.time.end}]; });
  visit_merged_source_regions(pipeline, [&](const Region& region, double request_count) {
    merged_counts[{region.time.begin, region.time.end}] += request_count;
    ++visit_count;
  });

  EXPECT_EQ(merged_counts, expected_counts);
  EXPECT_EQ(merged_counts.size(), 10000u);
  EXPECT_LT(visit_count, 11000);
}

TEST(RegionLimitTest, MergedCountsEqualRequestsOfRunForRandomChains) {
  constexpr std::array kFilters = {
      R"({"name": "stride", "time": 2})", R"({"name": "stride", "time": 3, "lon": 2})",
      R"({"name": "rolling_mean", "window": 4})", R"({"name": "rolling_mean", "window": 13})"};
  constexpr std::array kLastFilters = {
      R"({"name": "stride", "time": 2})", R"({"name": "anomaly"})",
      R"({"name": "points", "lat": [-50, 1, 60], "lon": [10, 200, 300]})"};
  std::mt19937 random;
  for (int trial = 0; trial < 300; ++trial) {
    Dataset dataset =
        describe_synthetic_dataset(900, 10, /*seed=*/1, BlockShape{30, 6, 12}).value();
    dataset.layout.chunk_shape.time = std::array{1, 3, 5, 30}[random() % 4];
    std::string filters = kFilters.front();
    for (int index = 0; index < 3; ++index) {
      filters += fmt::format(", {}", kFilters[random() % kFilters.size()]);
    }
    filters += fmt::format(", {}", kLastFilters[random() % kLastFilters.size()]);
    const auto plan = plan_query(
        fmt::format(R"({{"dataset": "sst", "variables": ["sst"], "filters": [{}]}})", filters),
        {[&](const auto&...) { return std::make_shared<const Dataset>(dataset); }});
    ASSERT_TRUE(plan.has_value()) << plan.error().message;
    const Grid& grid = (*plan)->result_schema.grid;
    const IndexRange time{trial % 3, grid.time->size() - trial % 4};
    const Pipeline pipeline{(*plan)->stages, {time, 0, {0, 1}, {0, grid.lon->size()}}};
    RequestCounts expected_counts;
    RequestCounts merged_counts;

    pipeline.visit_source_regions(
        [&](const Region& region) { add_requests(expected_counts, region, 1); });
    visit_merged_source_regions(pipeline, std::bind_front(add_requests, std::ref(merged_counts)));

    ASSERT_EQ(merged_counts, expected_counts) << filters;
  }
}

TEST(RegionLimitTest, RefusesTaskWithTooManyRegions) {
  const auto plan = plan_alternating_chain(/*repeat_count=*/4, /*window=*/100);

  ASSERT_FALSE(plan.has_value());
  EXPECT_NE(plan.error().message.find("separate regions"), std::string::npos);
}

TEST(RegionLimitTest, InterruptionEndsTraversal) {
  const auto plan = plan_alternating_chain(/*repeat_count=*/1, /*window=*/9).value();
  const auto cancel = []() -> Status { return make_error(ErrorCode::cancelled, "cancelled"); };

  const Status status = run_monitored({cancel}, [&] { return check_task_region_count(*plan, {}); });

  ASSERT_FALSE(status.has_value());
  EXPECT_EQ(status.error().code, ErrorCode::cancelled);
  EXPECT_TRUE(check_task_region_count(*plan, {}).has_value());
}

}  // namespace
}  // namespace nearcut
