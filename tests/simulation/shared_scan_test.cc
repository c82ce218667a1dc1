#include <gtest/gtest.h>

#include "simulation/archive_scenario.h"
#include "simulation/full_size_scenario.h"
#include "simulation/world.h"

namespace nearcut::simulation {
namespace {

TEST(SharedScanSchedulingTest, ShortQueryOvertakesTheQueuedScansOfItsUser) {
  const auto measure_seconds = [](bool can_share_scans) {
    World world({}, /*seed=*/1);
    JobShape job{.segment_count = 400, .tasks_per_segment = 8, .can_share_scans = can_share_scans};
    world.add_client(job);
    world.add_client(job);
    job.segment_count = 1;
    const Client& client = world.add_client(job, {.start_time = 2s});
    world.run_clients(600s);
    EXPECT_EQ(world.get_violation(), std::nullopt);
    EXPECT_GT(world.clients.front()->get_elapsed_time(), 2s + 10 * client.get_elapsed_time());
    return to_seconds(client.get_elapsed_time());
  };

  // A slot with two members is occupied twice as long.
  EXPECT_LT(measure_seconds(true), 2 * measure_seconds(false));
}

TEST(SharedScanSchedulingTest, OverlappingQueriesReadEachChunkOnceAndKeepAllDisksBusy) {
  for (const std::size_t node_count : {4, 40}) {
    const Figures figures =
        measure_archive_load({.seed = 101, .storage_node_count = node_count}).value();

    EXPECT_LT(figures.at("read_over_needed"), 1.08) << node_count;
    EXPECT_GT(figures.at("busy_fraction"), 0.9) << node_count;
    EXPECT_LE(figures.at("hedged_task_count"), 2) << node_count;
  }
}

TEST(SharedScanSchedulingTest, ShortJobsFinishFirstOnALargeCluster) {
  const Figures figures =
      measure_uneven_load({.storage_node_count = 40, .day_count = 4096}).value();
  EXPECT_LT(figures.at("median_over_total"), 0.65);
  EXPECT_LT(figures.at("seconds_over_limit"), 1.15);
  EXPECT_LT(figures.at("tail_fraction"), 0.03);
  EXPECT_LT(figures.at("max_over_equal_share"), 1);
  EXPECT_EQ(figures.at("reconnect_count"), 0);
}

TEST(SharedScanSchedulingTest, ShortJobsFinishFirstAndShareScansWhenProcessorsAreTheLimit) {
  const Figures figures =
      measure_uneven_load({.storage_node_count = 40, .day_count = 6144, .has_fast_disks = true})
          .value();
  EXPECT_LT(figures.at("median_over_total"), 0.6);
  EXPECT_LT(figures.at("read_over_needed"), 1.12);
}

TEST(SharedScanSchedulingTest, PartitionsOfAQueryTakeTurns) {
  World world({.storage_thread_count = 1}, /*seed=*/1);
  const JobShape job{.segment_count = 40, .tasks_per_segment = 8, .group_id = "partitions"};
  const Client& first = world.add_client(job);
  const Client& second = world.add_client(job, {.start_time = 10ms});
  world.run_clients(600s);

  ASSERT_EQ(world.get_violation(), std::nullopt);
  EXPECT_NEAR(to_seconds(first.get_elapsed_time()) / to_seconds(second.get_elapsed_time()), 1, 0.1);
}

TEST(SharedScanSchedulingTest, ScansLeaveASlowDiskWithAllTheirMembers) {
  const Figures figures = measure_archive_load({.seed = 102, .disk_slowdown = 5}).value();

  EXPECT_LT(figures.at("read_over_needed"), 1.12);
  EXPECT_GT(figures.at("busy_fraction"), 0.9);
}

TEST(SharedScanSchedulingTest, LongQueryKeepsItsShareOfColdDisksBesideManyShortOnes) {
  const auto measure_seconds = [](int short_job_count) {
    World world({.storage_thread_count = 1, .disk_bytes_per_second = 4e7}, /*seed=*/1);
    const auto add_job = [&](IndexRange lon, std::string user) -> const Client& {
      JobShape job = make_archive_job({{0, 2048}, {0, kTileDegrees}, lon}, /*resolution=*/1);
      job.user = std::move(user);
      return world.add_client(job);
    };
    const Client& client = add_job({0, 20 * kTileDegrees}, "long");
    for (int index = 0; index < short_job_count; ++index) {
      add_job(shift_range({0, 2 * kTileDegrees}, (20 + 2 * index) * kTileDegrees), "short");
    }
    world.run_clients(1h);
    EXPECT_EQ(world.get_violation(), std::nullopt);
    return to_seconds(client.get_elapsed_time());
  };

  EXPECT_NEAR(measure_seconds(20) / measure_seconds(0), 2, 0.2);
}

}  // namespace
}  // namespace nearcut::simulation
