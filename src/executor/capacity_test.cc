#include "executor/capacity.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include <nlohmann/json.hpp>

#include "base/json_memory.h"
#include "base/text.h"
#include "executor/plan_cache.h"
#include "executor/unpinned_job.h"
#include "storage/synthetic_dataset.h"

namespace nearcut {
namespace {

constexpr std::string_view kMainJob = R"({"dataset": "sst", "box": {"lon": [10, 350]}, "filters": [
    {"name": "mask", "keep": "quality_level >= 4"}, {"name": "regrid", "resolution": 0.25},
    {"name": "reduce_time", "statistics": ["mean"]}]})";

PlanCatalog make_catalog(std::int64_t day_count, double resolution) {
  const auto dataset = std::make_shared<const Dataset>(
      describe_synthetic_dataset(day_count, resolution, /*seed=*/1).value());
  return {[dataset](const std::string&, std::optional<std::int64_t>) { return dataset; }};
}

std::size_t get_heap_bytes() { return mallinfo2().uordblks + mallinfo2().hblkhd; }

TEST(CapacityTest, TwoOfThreeSmallGatewaysRun40AndQueue200) {
  const AdmissionCapacity capacity =
      compute_large_query_capacity({.memory_bytes = 256 * kMebibyte}, /*gateway_count=*/3);

  EXPECT_EQ(capacity.slot_count, 20);
  EXPECT_EQ(capacity.queue_length, 100);
}

TEST(CapacityTest, PlanMemoryEstimateCoversHeapUse) {
  for (const double resolution : {1.0, 0.1, 0.01}) {
    const PlanCatalog catalog = make_catalog(/*day_count=*/3650, resolution);
    for (const std::string_view query :
         {kMainJob,
          {R"({"dataset": "sst"})"},
          {R"({"dataset": "sst", "filters": [{"name": "regrid", "resolution": 0.5}]})"},
          {R"({"dataset": "sst", "filters": [{"name": "regrid", "resolution": 0.0125}]})"},
          {R"({"dataset": "sst", "filters": [{"name": "reduce_space"}]})"},
          {R"({"dataset": "sst", "filters": [{"name": "polygon", "geometry":
              {"type": "Polygon", "coordinates": [[[0, -80], [1, 0], [0, 80], [0, -80]]]}}]})"}}) {
      const std::size_t initial_bytes = get_heap_bytes();

      const auto plan = plan_query(query, catalog).value();

      EXPECT_LE(get_heap_bytes(), initial_bytes + estimate_plan_memory_bytes(*plan))
          << "resolution=" << resolution << " query=" << query;
    }
  }
}

/// Pins distinct main jobs on a 0.01-degree grid, with four target grids, on a default node.
void expect_plans_to_fit(NodeRole role, int plan_count, std::string_view lon_bounds) {
  const PlanCatalog catalog = make_catalog(/*day_count=*/3650, /*resolution=*/0.01);
  PlanCache cache(compute_query_pools({.role = role, .memory_bytes = 512 * kMebibyte}).plan_bytes);
  const std::size_t initial_bytes = get_heap_bytes();
  std::vector<std::shared_ptr<const QueryPlan>> plans;
  std::vector<std::optional<PlanReservation>> reservations;
  for (int index = 0; index < plan_count; ++index) {
    const std::string query = fmt::format(
        R"({{"dataset": "sst", "box": {{"time": ["2020", "{}"], "lon": {}}}, "filters": [
            {{"name": "mask", "keep": "quality_level >= 4"}},
            {{"name": "regrid", "resolution": {}}}, {{"name": "reduce_time"}}]}})",
        2020 + index / 4, lon_bounds, 0.25 * (1 << index % 4));
    plans.push_back(plan_query(query, catalog).value());
    EXPECT_TRUE(reservations.emplace_back(cache.try_pin_plan(*plans.back()))) << index;
  }
  EXPECT_LE(get_heap_bytes(), initial_bytes + cache.get_used_bytes());
  reservations.clear();
  EXPECT_EQ(cache.get_used_bytes(), 0U);
}

TEST(CapacityTest, DefaultNodesHold40GlobalPlansOnAFineGrid) {
  expect_plans_to_fit(NodeRole::storage, 40, "[-180, 180]");
  expect_plans_to_fit(NodeRole::compute, 40, "[-180, 180]");
}

TEST(CapacityTest, DefaultGatewayHolds20GlobalPlansWithAShiftedSeam) {
  expect_plans_to_fit(NodeRole::compute, 20, "[0, 360]");
}

TEST(CapacityTest, EstimatesCoverTheLargestTrackAndPolygon) {
  const auto repeat_element = [](const std::string& element) {
    return join_names(std::vector(100000, element));
  };
  const PlanCatalog catalog = make_catalog(/*day_count=*/10, /*resolution=*/1);
  for (const std::string& filter :
       {fmt::format(R"("track","time":[{}],"lat":[{}],"lon":[{}])",
                    repeat_element(R"("2020-01-02T03:04:05")"), repeat_element("1"),
                    repeat_element("2")),
        fmt::format(
            R"("polygon","geometry":{{"type":"Polygon","coordinates":[[[0,0],[9,0],{},[0,0]]]}})",
            repeat_element("[9,9]"))}) {
    const std::string query = R"({"dataset":"sst","filters":[{"name":)" + filter + "}]}";
    std::size_t initial_bytes = get_heap_bytes();
    const Json document = parse_json(query, "the query").value();
    EXPECT_LE(get_heap_bytes(), initial_bytes + estimate_parsed_json_bytes(query));

    initial_bytes = get_heap_bytes();
    const auto plan = plan_query(query, catalog).value();
    EXPECT_LE(get_heap_bytes(), initial_bytes + estimate_plan_memory_bytes(*plan));
  }
}

TEST(CapacityTest, UnpinnedJobHoldsItsPlanOnlyWhileItIsInUse) {
  const PlanCatalog catalog = make_catalog(/*day_count=*/100, /*resolution=*/1);
  int derivation_count = 0;
  const auto derive_job = [&] {
    ++derivation_count;
    return std::make_shared<const PlannedJob>(plan_query(kMainJob, catalog).value(), nullptr);
  };
  const UnpinnedJob job(derive_job(), /*dataset_bytes=*/0, derive_job);
  EXPECT_FALSE(job.run_with_plan([] {}));

  auto planned_job = job.acquire_job().value();

  EXPECT_EQ(job.acquire_job().value(), planned_job);
  EXPECT_EQ(derivation_count, 2);
  EXPECT_TRUE(
      job.run_with_plan([&] { EXPECT_EQ(job.get_task_count(0), planned_job->get_task_count(0)); }));
  planned_job.reset();
  EXPECT_FALSE(job.run_with_plan([] {}));
}

}  // namespace
}  // namespace nearcut
