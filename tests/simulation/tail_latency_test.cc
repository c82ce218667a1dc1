#include <gtest/gtest.h>

#include "simulation/fault_scenario.h"
#include "simulation/tail_scenarios.h"

namespace nearcut::simulation {
namespace {

constexpr std::uint64_t kSeed = 1;

TEST(TailLatencyTest, SmallQueriesAvoidEachFaultyNodeWithFewHedges) {
  const Figures figures = run_small_queries({}).value();

  for (const std::string fault : {"pause", "partition", "slow_cpu", "blocked_disk"}) {
    EXPECT_LT(figures.at(fault + "_p99_ms"), 100) << fault;
    EXPECT_LT(figures.at(fault + "_hedged_fraction"), 0.07) << fault;
  }
  EXPECT_LT(figures.at("none_hedged_fraction"), 0.001);
  EXPECT_LT(figures.at("busy_disks_hedged_fraction"), 0.03);
}

TEST(TailLatencyTest, SlowStorageNodeCostsAboutItsShare) {
  const Figures figures = run_slow_node({}).value();

  for (const auto& [name, time_over_ideal] : figures) {
    EXPECT_LT(time_over_ideal, 1.15) << name;
  }
}

TEST(TailLatencyTest, FinishesSmallReductionInOneRoundTrip) {
  World world({.latency = 50ms}, kSeed);
  const Client& client = world.add_client({.is_small = true,
                                           .tasks_per_segment = 4,
                                           .task_input_bytes = 1'000'000,
                                           .partial_bytes = 16 * kKibibyte,
                                           .result_frame_bytes = 8 * kKibibyte});

  world.run_clients(1min);

  ASSERT_EQ(world.get_violation(), std::nullopt);
  EXPECT_LT(client.get_elapsed_time(), 3 * world.shape.latency);
}

TEST(TailLatencyTest, HedgesCutTaskOfOnlyCopyHostToOtherSource) {
  World world({.storage_node_count = 2}, kSeed);
  world.nodes[0]->disk.bytes_per_second = 1e3;
  const Client& client = world.add_client(
      {.tasks_per_segment = 6, .task_input_bytes = 1'000'000, .cut_index = 2, .copy_count = 1});

  world.run_clients(20s);

  ASSERT_EQ(world.get_violation(), std::nullopt);
  EXPECT_GT(client.get_outcome()->statistics.hedged_task_count, 0);
}

TEST(TailLatencyTest, LargeQueriesLeaveABlockedDisk) {
  World world({}, kSeed);
  world.nodes[0]->disk.bytes_per_second = 1e3;
  const Client& client =
      world.add_client({.tasks_per_segment = 200, .task_input_bytes = 1'000'000});

  world.run_clients(1min);

  ASSERT_EQ(world.get_violation(), std::nullopt);
  EXPECT_LT(client.get_elapsed_time(), 1s);
}

TEST(TailLatencyTest, ReplacesCombinerWhoseMergesHang) {
  World world({.disk_bytes_per_second = 1e8}, kSeed);
  const Client& client =
      world.add_client({.tasks_per_segment = 200, .task_input_bytes = 8'000'000});
  world.events.schedule_at(500ms, [&] {
    const auto combiner = std::ranges::max_element(
        world.nodes, {}, [](const auto& node) { return node->figures.merge_count; });
    (*combiner)->cpu_slowdown = 1e8;
  });

  world.run_clients(1min);

  ASSERT_EQ(world.get_violation(), std::nullopt);
  EXPECT_GT(client.get_outcome()->statistics.restored_partial_count, 0);
}

TEST(TailLatencyTest, WorkersReleaseThePlanOfALostJobBeforeItsPartials) {
  World world({.compute_node_count = 1, .disk_bytes_per_second = 1e8}, kSeed);
  const Client& client =
      world.add_client({.tasks_per_segment = 200, .task_input_bytes = 8'000'000});
  const auto initial_use_count = client.get_job().use_count();
  world.events.schedule_at(500ms, [&] { world.nodes.back()->kill_process(); });
  world.events.schedule_at(4s, [&] {
    EXPECT_EQ(client.get_job().use_count(), initial_use_count);
    world.nodes.back()->start_process();
  });

  world.run_clients(1min);

  ASSERT_EQ(world.get_violation(), std::nullopt);
  EXPECT_GT(client.get_outcome()->statistics.restored_partial_count, 0);
}

}  // namespace
}  // namespace nearcut::simulation
