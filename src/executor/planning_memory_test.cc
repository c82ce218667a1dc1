#include "executor/planning_memory.h"

#include <gtest/gtest.h>

#include <atomic>
#include <latch>
#include <thread>

#include "storage/synthetic_dataset.h"

namespace nearcut {
namespace {

/// Its plan takes more than half of the planning memory.
constexpr const char* kLargeQuery =
    R"({"dataset": "sst", "variables": ["sst"], "box": {"lat": [0, 1]},
    "filters": [{"name": "regrid", "resolution": 0.006}]})";

TEST(PlanningMemoryTest, RestartsPlansThatCannotGrowTogether) {
  constexpr int kThreadCount = 4;
  PlanningMemory memory({.role = NodeRole::storage, .memory_bytes = 256 * kMebibyte});
  const auto dataset = std::make_shared<const Dataset>(
      describe_synthetic_dataset(16, 0.25, /*seed=*/1, BlockShape{16, 360, 720}).value());
  std::latch all_started(kThreadCount);
  std::atomic<int> start_count = 0;
  const PlanCatalog catalog{[&](const std::string&, auto) {
    EXPECT_GT(memory.get_used_bytes(), 0u);
    if (++start_count <= kThreadCount) {
      all_started.arrive_and_wait();
    }
    return std::shared_ptr<const Dataset>(dataset);
  }};

  std::vector<std::jthread> threads(kThreadCount);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      const auto plan = memory.run_planner(kLargeQuery, catalog, {});
      EXPECT_TRUE(plan.has_value()) << plan.error().message;
    });
  }
  threads.clear();

  EXPECT_GT(start_count, kThreadCount);
  EXPECT_EQ(memory.get_used_bytes(), 0u);
}

}  // namespace
}  // namespace nearcut
