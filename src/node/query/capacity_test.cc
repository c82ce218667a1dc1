#include "node/query/capacity.h"

#include <gtest/gtest.h>
#include <malloc.h>

#include "node/query/plan_cache.h"
#include "node/query/unpinned_job.h"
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
    for (const std::string_view query : {kMainJob, {R"({"dataset": "sst"})"}}) {
      const std::size_t initial_bytes = get_heap_bytes();

      const auto plan = plan_query(query, catalog).value();

      EXPECT_LE(get_heap_bytes(), initial_bytes + estimate_plan_memory_bytes(*plan))
          << "resolution=" << resolution << " query=" << query;
    }
  }
}

TEST(CapacityTest, UnpinnedJobDerivesPlanAgainUntilPoolHasRoom) {
  const PlanCatalog catalog = make_catalog(/*day_count=*/100, /*resolution=*/1);
  PlanCache cache(2 * kMebibyte);
  int derivation_count = 0;
  const auto derive_job = [&] {
    ++derivation_count;
    return std::make_shared<const PlannedJob>(plan_query(kMainJob, catalog).value(), nullptr);
  };
  Reservation other_plans = cache.reserve_bytes(2 * kMebibyte).value();
  const UnpinnedJob first(cache, derive_job(), derive_job);
  const UnpinnedJob second(cache, derive_job(), derive_job);
  const auto count_derivations = [&] {
    derivation_count = 0;
    const std::int64_t task_count = first.get_task_count(0);
    EXPECT_EQ(second.get_task_count(0), task_count);
    return derivation_count;
  };
  EXPECT_EQ(count_derivations(), 2);

  other_plans = {};

  EXPECT_EQ(count_derivations(), 1);
  EXPECT_EQ(count_derivations(), 0);
  EXPECT_GT(cache.get_used_bytes(), 0U);
}

}  // namespace
}  // namespace nearcut
