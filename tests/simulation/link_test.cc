#include <gtest/gtest.h>

#include "simulation/world.h"

namespace nearcut::simulation {
namespace {

constexpr std::uint64_t kSeed = 1;
constexpr Time kDeadline = 3600s;
constexpr double kSlowLinkBytesPerSecond = 5e7;

/// Has the pools of nodes with 256 MiB.
ClusterShape make_small_memory_cluster() {
  return {.shared_link_bytes_per_second = kSlowLinkBytesPerSecond,
          .options = {.work_pool_bytes = 80 * kMebibyte,
                      .result_pool_bytes = 30 * kMebibyte,
                      .max_large_job_count = 20}};
}

/// Each task puts about 4 MB on the link with either `cut_index`.
JobShape make_download(std::int64_t segment_count, std::size_t cut_index) {
  return {.segment_count = segment_count,
          .task_input_bytes = 12'000'000,
          .stages = {{0.36, 0.5}},
          .partial_bytes = 0,
          .result_frame_count = 16,
          .result_frame_bytes = 260'000,
          .cut_index = cut_index};
}

/// Returns the fraction of tasks that overflow from one-core storage nodes while earlier jobs of
/// the same gateway load the link.
double measure_overflow_fraction(double link_bytes_per_second, double regrid_nanoseconds) {
  World world({.compute_node_count = 1,
               .storage_thread_count = 1,
               .shared_link_bytes_per_second = link_bytes_per_second},
              kSeed);
  JobShape job{.segment_count = 200, .tasks_per_segment = 4, .task_input_bytes = 8'000'000};
  JobShape earlier_job = job;
  earlier_job.segment_count = static_cast<std::int64_t>(link_bytes_per_second / 5e6);
  earlier_job.cut_index = 0;
  world.add_client(earlier_job);
  job.stages[2].nanoseconds = regrid_nanoseconds;
  const Client& client = world.add_client(job, {.start_time = 3s});

  world.run_clients(kDeadline);

  EXPECT_EQ(world.get_violation(), std::nullopt);
  return 1 - static_cast<double>(client.get_outcome()->statistics.task_counts_by_cut.back()) / 800;
}

TEST(LinkTest, CheapChainOverflowsOnlyAcrossFastLink) {
  EXPECT_GT(measure_overflow_fraction(1.25e9, /*regrid_nanoseconds=*/2), 0.5);
  EXPECT_EQ(measure_overflow_fraction(1.25e8, /*regrid_nanoseconds=*/2), 0);
}

TEST(LinkTest, ExpensiveChainStaysBehindVerySlowLink) {
  EXPECT_GT(measure_overflow_fraction(1.25e8, /*regrid_nanoseconds=*/10), 0.3);
  EXPECT_LT(measure_overflow_fraction(1.25e7, /*regrid_nanoseconds=*/10), 0.03);
}

TEST(LinkTest, SendsEachFrameOnceWhenMemoryIsShortBehindSlowLink) {
  constexpr int kJobCount = 57;
  World world(make_small_memory_cluster(), kSeed);
  JobShape job = make_download(/*segment_count=*/8, /*cut_index=*/1);
  for (int index = 0; index < kJobCount; ++index) {
    job.user = fmt::format("user-{}", index);
    world.add_client(job);
  }

  world.run_clients(200s);

  ASSERT_EQ(world.get_violation(), std::nullopt);
  const double result_bytes = kJobCount * job.get_result_bytes();
  EXPECT_LT(world.network.get_shared_link_bytes() / result_bytes, 1.05);
  EXPECT_LT(to_seconds(world.events.get_time()), 1.1 * result_bytes / kSlowLinkBytesPerSecond);
}

TEST(LinkTest, UserWithJobsOnAllGatewaysGetsOneShareOfSaturatedLink) {
  // Compressed chunks cross the link with the cut index 0, and result frames with 1.
  for (const std::size_t cut_index : {0, 1}) {
    World world({.shared_link_bytes_per_second = 1.25e8}, kSeed);
    JobShape job{.segment_count = cut_index == 0 ? 1200 : 200,
                 .task_input_bytes = 2'000'000,
                 .stages = {{0.29, 0.8}},
                 .partial_bytes = 0,
                 .result_frame_count = 4,
                 .result_frame_bytes = 1'000'000,
                 .cut_index = cut_index};
    for (int index = 0; index < 12; ++index) {
      job.user = fmt::format("user-{}", std::min(index, 6));
      world.add_client(job);
    }

    world.run_clients(kDeadline);

    ASSERT_EQ(world.get_violation(), std::nullopt);
    // With a seventh of the link, one job of twelve takes 7/12 of the total time.
    EXPECT_NEAR(
        to_seconds(world.clients.front()->get_elapsed_time()) / to_seconds(world.events.get_time()),
        7.0 / 12, 0.05)
        << cut_index;
  }
}

TEST(LinkTest, UsersGetEqualSharesOfSaturatedLinkWhenMemoryIsShortAndGatewaysAreUneven) {
  constexpr int kJobCount = 36;
  for (const std::size_t cut_index : {0, 1}) {
    World world(make_small_memory_cluster(), kSeed);
    JobShape job = make_download(/*segment_count=*/32, cut_index);
    // One user has all 12 jobs of the first gateway, and 24 users have one job each.
    for (int index = 0; index < kJobCount; ++index) {
      job.user = fmt::format("user-{}", index % 3 == 0 ? 0 : index);
      world.add_client(job);
    }

    world.run_clients(kDeadline);

    ASSERT_EQ(world.get_violation(), std::nullopt);
    const double total_seconds = to_seconds(world.events.get_time());
    EXPECT_LT(total_seconds, 1.1 * kJobCount * job.get_result_bytes() / kSlowLinkBytesPerSecond);
    for (const auto& client : world.clients) {
      if (const std::string& user = client->get_job()->get_shape().user; user != "user-0") {
        EXPECT_NEAR(to_seconds(client->get_elapsed_time()) / total_seconds, 25.0 / kJobCount, 0.06)
            << user << " cut_index=" << cut_index;
      }
    }
  }
}

TEST(LinkTest, SlowClientsLeaveSaturatedLinkToOtherUsers) {
  constexpr int kSlowCount = 18;
  constexpr int kFastCount = 6;
  for (const double slow_bytes_per_second : {2e4, 5e5}) {
    ClusterShape cluster{.shared_link_bytes_per_second = kSlowLinkBytesPerSecond};
    cluster.options.result_pool_bytes = 30 * kMebibyte;
    cluster.options.max_large_job_count = 10;
    World world(cluster, kSeed);
    JobShape fast_job = make_download(/*segment_count=*/128, /*cut_index=*/1);
    JobShape slow_job = fast_job;
    slow_job.result_frame_count = 1;
    for (int index = 0; index < kSlowCount; ++index) {
      slow_job.user = fmt::format("slow-{}", index);
      Client& client = world.add_client(slow_job, {.bytes_per_second = slow_bytes_per_second});
      world.events.schedule_after(50s, [&client] { client.cancel_job(); });
    }
    for (int index = 0; index < kFastCount; ++index) {
      fast_job.user = fmt::format("fast-{}", index);
      world.add_client(fast_job);
    }
    double link_bytes = 0;
    world.events.schedule_after(50s, [&] { link_bytes = world.network.get_shared_link_bytes(); });

    world.run_clients(kDeadline);

    ASSERT_EQ(world.get_violation(), std::nullopt);
    EXPECT_GT(link_bytes / (50 * kSlowLinkBytesPerSecond), 0.95) << slow_bytes_per_second;
  }
}

TEST(LinkTest, SmallResultDoesNotWaitForItsUsersTurn) {
  World world(make_small_memory_cluster(), kSeed);
  JobShape job = make_download(/*segment_count=*/16, /*cut_index=*/1);
  for (int index = 0; index < 57; ++index) {
    job.user = fmt::format("user-{}", index);
    world.add_client(job);
  }
  std::vector<const Client*> small_clients;
  for (Time start_time = 30s; start_time < 39s; start_time += 500ms) {
    small_clients.push_back(&world.add_client(
        {.user = "user-0", .is_small = true, .task_input_bytes = 8'000'000, .partial_bytes = 0},
        {.start_time = start_time}));
  }

  world.run_clients(kDeadline);

  ASSERT_EQ(world.get_violation(), std::nullopt);
  // A turn takes 4.7 s. The simulated link has no priority lane, and holds about 0.8 s of frames.
  for (const Client* client : small_clients) {
    EXPECT_LT(to_seconds(client->get_elapsed_time()), 1.5);
  }
}

TEST(LinkTest, PartitionsOfOneJobFillTheLinksOfTheirGateways) {
  constexpr int kGatewayCount = 4;
  constexpr double kBytesPerSecond = 6e7;
  World world({.storage_node_count = 100,
               .compute_node_count = kGatewayCount,
               .storage_thread_count = 1,
               .disk_bytes_per_second = 2e9,
               .node_link_bytes_per_second = kBytesPerSecond},
              kSeed);
  const JobShape partition{.segment_count = 1200,
                           .task_input_bytes = 270'000'000,
                           .stages = {{0.19, 0.15}},
                           .partial_bytes = 0,
                           .result_frame_bytes = 250'000,
                           .cut_index = 1};
  for (int index = 0; index < kGatewayCount; ++index) {
    world.add_client(partition);
  }

  world.run_clients(kDeadline);

  ASSERT_EQ(world.get_violation(), std::nullopt);
  EXPECT_LT(to_seconds(world.events.get_time()),
            1.1 * partition.get_result_bytes() / kBytesPerSecond);
}

}  // namespace
}  // namespace nearcut::simulation
