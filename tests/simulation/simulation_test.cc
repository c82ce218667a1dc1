#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulation/fault_scenario.h"
#include "simulation/performance_scenarios.h"

namespace nearcut::simulation {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::StartsWith;

constexpr std::uint64_t kSeed = 1;
constexpr Time kDeadline = 600s;

/// The pools of a node with a budget of 256 MiB.
ClusterShape make_small_memory_cluster() {
  return {.options = {.work_pool_bytes = 80 * kMebibyte,
                      .combine_pool_bytes = 40 * kMebibyte,
                      .checkpoint_pool_bytes = 20 * kMebibyte,
                      .result_pool_bytes = 24 * kMebibyte}};
}

JobShape make_time_mean(std::int64_t segment_count) {
  return {.segment_count = segment_count, .tasks_per_segment = 8};
}

JobShape make_subset(std::int64_t segment_count) {
  return {.segment_count = segment_count,
          .task_input_bytes = 8'000'000,
          .stages = {{0.29, 0.8}},
          .partial_bytes = 0,
          .result_frame_count = 16,
          .result_frame_bytes = 1'000'000};
}

Figures run_scenario(const std::string& name, const ScenarioSize& size) {
  const Result<Figures> figures = get_performance_scenarios().at(name)(size);
  EXPECT_TRUE(figures.has_value()) << figures.error().message;
  return figures.value_or(Figures());
}

TEST(SimulationTest, FindsNoViolationInThousandSeeds) {
  JobStatistics totals;
  for (std::uint64_t seed = 0; seed < 1000; ++seed) {
    const SeedResult result = run_fault_seed(seed);
    ASSERT_EQ(result.violation, std::nullopt) << "seed " << seed;
    totals.hedged_task_count += result.totals.hedged_task_count;
    totals.retried_task_count += result.totals.retried_task_count;
    totals.restored_partial_count += result.totals.restored_partial_count;
  }
  EXPECT_GT(totals.hedged_task_count, 10);
  EXPECT_GT(totals.retried_task_count, 100);
  EXPECT_GT(totals.restored_partial_count, 100);
}

TEST(SimulationTest, FindsNoViolationWithUnalignedTreesAndEdgePartials) {
  const auto modify_job = [](JobShape& job, RandomSource& random) {
    job.first_ordinal = static_cast<std::int32_t>(random.draw_integer(0, 40));
    // A task with its edge partials must fit in the smallest work pool.
    job.partial_bytes = std::min(job.partial_bytes, 300 * kKibibyte);
    if (job.partial_bytes > 0 && job.corrupt_input_ids.empty() && random.draw_boolean(70)) {
      job.has_edge_partials = true;
      job.tasks_per_segment = random.draw_choice({2, 2, 3});
      job.segment_count = random.draw_integer(2, 40);
    }
  };
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    ASSERT_EQ(run_fault_seed(seed, Defect::none, modify_job).violation, std::nullopt)
        << "seed " << seed;
  }
}

TEST(SimulationTest, FindsNoViolationWithPartitionedJobs) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    ASSERT_EQ(run_fault_seed(seed, Defect::none, {}, /*partition_count=*/3).violation, std::nullopt)
        << "seed " << seed;
  }
}

TEST(SchedulerTest, RunsNoEdgeTaskWithoutAFault) {
  World world(make_small_memory_cluster(), kSeed);
  const Client& client =
      world.add_client({.segment_count = 2001, .tasks_per_segment = 2, .has_edge_partials = true});

  world.run_clients(kDeadline);

  ASSERT_EQ(world.get_violation(), std::nullopt);
  const JobStatistics& statistics = client.get_outcome()->statistics;
  EXPECT_LE(statistics.task_counts_by_cut.back(), 1001 + statistics.hedged_task_count);
}

TEST(SimulationTest, ReplaysSeedExactly) {
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    const std::uint64_t trace_hash = run_fault_seed(seed).trace_hash;
    EXPECT_NE(run_fault_seed(seed + 1).trace_hash, trace_hash);
    EXPECT_EQ(run_fault_seed(seed).trace_hash, trace_hash) << "seed " << seed;
  }
}

TEST(SimulationTest, DetectsEachInjectedDefect) {
  for (const auto& [defect, expected_prefix] : {std::pair(Defect::partial_counted_twice, "value:"),
                                                {Defect::merge_order_swapped, "value:"},
                                                {Defect::result_frame_dropped, "delivery:"},
                                                {Defect::result_frame_repeated, "delivery:"},
                                                {Defect::backpressure_ignored, "memory:"},
                                                {Defect::disconnect_unreported, "liveness:"}}) {
    std::optional<std::string> violation;
    // Timeouts and hedging repair most unreported disconnects, so few seeds expose that defect.
    const std::uint64_t seed_count = defect == Defect::disconnect_unreported ? 5000 : 300;
    for (std::uint64_t seed = 0; seed < seed_count && !violation; ++seed) {
      violation = run_fault_seed(seed, defect).violation;
    }
    EXPECT_THAT(violation.value_or("none"), StartsWith(expected_prefix));
  }
}

TEST(SchedulerTest, FinishesOneTaskQueryInOneRoundTrip) {
  World world({.latency = 10ms, .jitter = 0s}, kSeed);
  const Client& client = world.add_client(
      {.is_small = true, .task_input_bytes = 1'000'000, .result_frame_bytes = 1000});

  world.run_clients(kDeadline);

  ASSERT_EQ(world.get_violation(), std::nullopt);
  EXPECT_LT(client.get_elapsed_time(), 25ms);
}

TEST(SchedulerTest, StatisticsCoverEveryTaskAlthoughReportsAreReordered) {
  for (std::uint64_t seed = 0; seed < 300; ++seed) {
    World world({.jitter = 20ms}, seed);
    const JobShape job{.is_small = seed % 2 == 0,
                       .tasks_per_segment = 8,
                       .task_input_bytes = 1'000'000,
                       .partial_bytes = kKibibyte,
                       .cut_index = 2 * (seed % 3)};
    const Client& client = world.add_client(job);

    world.run_clients(kDeadline);

    ASSERT_EQ(world.get_violation(), std::nullopt);
    for (const JobStageStatistics& stage : client.get_outcome()->statistics.stages) {
      ASSERT_GE(stage.storage_work_count + stage.compute_work_count, 8) << "seed " << seed;
    }
  }
}

TEST(SchedulerTest, FreesEverythingWithinOneSecondOfCancellation) {
  World world(make_small_memory_cluster(), kSeed);
  JobShape cut_job = make_time_mean(1000);
  cut_job.cut_index = 2;
  for (const JobShape& job : {make_time_mean(1000), make_subset(10000), cut_job}) {
    Client& client = world.add_client(job);
    world.events.schedule_at(2s, [&client] { client.cancel_job(); });
  }

  world.run_clients(kDeadline);
  world.run_until_idle(1s);

  EXPECT_EQ(world.get_violation(), std::nullopt);
  EXPECT_FALSE(world.clients.front()->get_outcome().has_value());
}

TEST(SchedulerTest, StalledClientsSlowOnlyTheirOwnQueries) {
  const auto measure_seconds = [](int stalled_count) {
    World world(make_small_memory_cluster(), kSeed);
    const Client& client = world.add_client(make_time_mean(200), {.start_time = 2s});
    for (int index = 0; index < stalled_count; ++index) {
      JobShape job = make_subset(1000);
      job.user = fmt::format("stalled-{}", index);
      job.cut_index = 1;
      Client& stalled = world.add_client(job);
      stalled.stall_reading(1h);
      world.events.schedule_at(60s, [&stalled] { stalled.cancel_job(); });
    }
    world.run_clients(kDeadline);
    EXPECT_EQ(world.get_violation(), std::nullopt);
    return to_seconds(client.get_elapsed_time());
  };

  const double undisturbed_seconds = measure_seconds(0);

  EXPECT_LT(measure_seconds(3), 1.1 * undisturbed_seconds);
  EXPECT_LT(measure_seconds(12), 1.1 * undisturbed_seconds + 5);
}

TEST(SchedulerTest, StalledAndSlowClientsReleaseCombineMemory) {
  for (std::uint64_t seed = 0; seed < 4; ++seed) {
    SCOPED_TRACE(seed);
    World world(make_small_memory_cluster(), seed);
    for (int index = 0; index < 6; ++index) {
      Client& slow = world.add_client({.user = fmt::format("slow-{}", index),
                                       .segment_count = 60,
                                       .tasks_per_segment = seed % 3 == 0 ? 12 : 3,
                                       .task_input_bytes = 8'000'000,
                                       .partial_bytes = 2 * kMebibyte,
                                       .result_frame_count = 4,
                                       .result_frame_bytes = 1'000'000},
                                      {.bytes_per_second = 500e3});
      slow.stall_reading(seed % 2 == 0 ? 100s : 0s);
      world.events.schedule_at(110s + index * 10s, [&slow] { slow.reconnect_job(); });
    }
    JobShape job = make_time_mean(8);
    job.partial_bytes = 6 * kMebibyte;
    const Client& client = world.add_client(job, {.start_time = 20s});

    world.run_clients(2 * kDeadline);

    ASSERT_EQ(world.get_violation(), std::nullopt);
    EXPECT_LT(to_seconds(client.get_elapsed_time()), 30);
  }
}

TEST(SchedulerTest, SharesNodesEquallyBetweenUsersWithUnequalJobCounts) {
  World world(make_small_memory_cluster(), kSeed);
  JobShape job = make_time_mean(100);
  const Client& single = world.add_client(job);
  job.user = "frequent";
  for (int index = 0; index < 10; ++index) {
    world.add_client(job);
  }

  world.run_clients(kDeadline);

  ASSERT_EQ(world.get_violation(), std::nullopt);
  // With half of the cluster, the single job takes 2/11 of the total time.
  EXPECT_NEAR(to_seconds(single.get_elapsed_time()) / to_seconds(world.events.get_time()), 2.0 / 11,
              0.025);
}

TEST(SchedulerTest, ListsAllSegmentsOfTwoFailedNodes) {
  for (const Fault fault : {Fault::kill, Fault::pause}) {
    World world({}, kSeed);
    inject_fault(world, fault, *world.nodes[0]);
    inject_fault(world, fault, *world.nodes[1]);
    const Client& client = world.add_client(make_time_mean(1000), {.accepts_any_outcome = true});

    world.run_clients(60s);

    ASSERT_EQ(world.get_violation(), std::nullopt);
    std::vector<std::int64_t> expected_ids;
    for (std::int64_t id = 0; id < 8000; ++id) {
      if (std::ranges::max(client.get_job()->get_replicas({id / 8, id % 8})) == 1) {
        expected_ids.push_back(id);
      }
    }
    ASSERT_FALSE(client.get_outcome()->status.has_value());
    EXPECT_EQ(client.get_outcome()->status.error().code, ErrorCode::unreadable_segments);
    EXPECT_EQ(client.get_outcome()->unreadable_segment_ids, expected_ids);
  }
}

/// Returns the outcome of a job whose first and last segments are corrupt. The cluster reads about
/// 8 result segments per second.
JobOutcome run_job_with_corrupt_input(std::int64_t segment_count) {
  ClusterShape cluster;
  cluster.options.unreadable_timeout = 1s;
  World world(cluster, kSeed);
  JobShape job = make_time_mean(segment_count);
  job.corrupt_input_ids = {0, segment_count * job.tasks_per_segment - 1};
  const Client& client = world.add_client(job, {.accepts_any_outcome = true});
  world.run_clients(60s);
  EXPECT_EQ(world.get_violation(), std::nullopt);
  return client.get_outcome().value();
}

TEST(SchedulerTest, CompletesReadabilityCheckThatTakesLongerThanUnreadableTimeout) {
  const JobOutcome outcome = run_job_with_corrupt_input(/*segment_count=*/120);

  EXPECT_THAT(outcome.unreadable_segment_ids, ElementsAre(0, 959));
  EXPECT_EQ(outcome.unchecked_task_count, 0);
}

TEST(SchedulerTest, ReportsUncheckedTasksAtReadabilityCheckDeadline) {
  const JobOutcome outcome = run_job_with_corrupt_input(/*segment_count=*/2000);

  EXPECT_THAT(outcome.unreadable_segment_ids, ElementsAre(0));
  EXPECT_GT(outcome.unchecked_task_count, 0);
  ASSERT_FALSE(outcome.status.has_value());
  EXPECT_THAT(outcome.status.error().message, HasSubstr("more segments may be unreadable"));
}

TEST(SchedulerTest, ReadsThroughThirdNodeIfGatewayReachesNoReplica) {
  World world({.storage_node_count = 3, .compute_node_count = 1}, kSeed);
  const std::array<std::size_t, 2> replica_indices = {0, 1};
  for (const std::size_t index : replica_indices) {
    world.network.block_direction(world.nodes.back()->get_index(), index);
  }
  world.add_client({.tasks_per_segment = 4,
                    .locate_replicas = [&](TaskId) { return replica_indices; },
                    .cut_index = 0});

  world.run_clients(5s);

  EXPECT_EQ(world.get_violation(), std::nullopt);
}

TEST(SchedulerTest, KeepsItsClientWhileAFewOfManyNodesArePaused) {
  World world({.storage_node_count = 60, .storage_thread_count = 1}, kSeed);
  const Client& client = world.add_client(make_time_mean(1500));
  for (const std::size_t index : {3, 17, 40}) {
    Node& node = *world.nodes[index];
    world.events.schedule_at(1s, [&node] { node.pause_process(); });
    world.events.schedule_at(3s, [&node] { node.resume_process(); });
  }

  world.run_clients(kDeadline);

  EXPECT_EQ(world.get_violation(), std::nullopt);
  EXPECT_GT(client.get_elapsed_time(), 3s);
  EXPECT_EQ(client.get_reconnect_count(), 0);
}

TEST(SchedulerTest, PartitionsOfAQueryHaveOneShare) {
  World world({}, kSeed);
  const Client& whole = world.add_client(make_time_mean(600));
  JobShape partition = make_time_mean(200);
  partition.group_id = "partitioned";
  for (int index = 0; index < 3; ++index) {
    world.add_client(partition);
  }

  world.run_clients(kDeadline);

  EXPECT_EQ(world.get_violation(), std::nullopt);
  // With a share each, the partitions would need two thirds of the time.
  for (const auto& client : world.clients) {
    EXPECT_GT(to_seconds(client->get_elapsed_time()), 0.85 * to_seconds(whole.get_elapsed_time()));
  }
}

TEST(SchedulerTest, KeepsTheWorkOfACombinerThatCannotReachItsCheckpointNode) {
  ClusterShape shape{.storage_thread_count = 1, .disk_bytes_per_second = 1e7};
  // An overloaded host extends the timeout.
  shape.options.tuning.heartbeat_timeout = 500ms;
  const JobShape job{.tasks_per_segment = 256,
                     .task_input_bytes = 1'000'000,
                     .partial_bytes = 16 * kKibibyte,
                     .cut_index = 4};
  // Bit N cuts the link between the combiner and the storage node that follows it by N + 1.
  for (unsigned link_mask = 1; link_mask < 8; ++link_mask) {
    World world(shape, kSeed);
    const Client& client = world.add_client(job);
    world.events.schedule_at(1s, [&] {
      const std::size_t combiner_index =
          (*std::ranges::max_element(world.nodes, {}, [](const auto& node) {
            return node->figures.merge_count;
          }))->get_index();
      for (unsigned bit = 0; bit < 3; ++bit) {
        if (((link_mask >> bit) & 1U) != 0) {
          const std::size_t peer_index = (combiner_index + bit + 1) % shape.storage_node_count;
          world.network.block_direction(combiner_index, peer_index);
          world.network.block_direction(peer_index, combiner_index);
        }
      }
    });

    world.run_clients(kDeadline);

    ASSERT_EQ(world.get_violation(), std::nullopt);
    const double read_fraction = static_cast<double>(client.get_outcome()->statistics.read_bytes) /
                                 (job.get_input_bytes() * job.stages.front().input_bytes);
    EXPECT_LE(read_fraction, 1.25) << "link_mask=" << link_mask;
  }
}

TEST(SchedulerTest, ResumesSmallQueryWithoutContactingEveryNode) {
  World world({.storage_node_count = 40, .compute_node_count = 1}, kSeed);
  Client& client = world.add_client({.is_small = true});
  world.events.schedule_at(1ms, [&client] { client.reconnect_job(); });

  world.run_clients(kDeadline);

  ASSERT_EQ(world.get_violation(), std::nullopt);
  EXPECT_LE(world.nodes.back()->figures.peer_count, 2U);
}

TEST(SchedulerTest, SmallQueryKeepsItsFinishedWorkAfterALateLossOfItsGateway) {
  // Each storage node runs 32 tasks in about 350 ms, and the gateway combines their partials.
  const JobShape job{.is_small = true,
                     .tasks_per_segment = 128,
                     .task_input_bytes = 100'000,
                     .partial_bytes = 4 * kKibibyte};
  const double stored_bytes = job.get_input_bytes() * job.stages.front().input_bytes;
  ClusterShape shape{.storage_thread_count = 1, .disk_bytes_per_second = stored_bytes / 4};
  shape.options.tuning.max_gateway_partial_bytes = 64 * kMebibyte;
  World world(shape, kSeed);
  world.add_client(job);
  world.events.schedule_at(
      300ms, [&] { inject_fault(world, Fault::kill, *world.nodes[shape.storage_node_count]); });

  world.run_clients(kDeadline);

  ASSERT_EQ(world.get_violation(), std::nullopt);
  double read_bytes = 0;
  for (const std::unique_ptr<Node>& node : world.nodes) {
    read_bytes += node->disk.total_bytes;
  }
  EXPECT_LE(read_bytes / stored_bytes, 1.1);
}

TEST(SchedulerTest, SlowCopyMergesFewerPartials) {
  World world({}, kSeed);
  Node& slow_node = *world.nodes.back();
  const Node& fast_node = *world.nodes[world.shape.storage_node_count];
  slow_node.cpu_slowdown = 5;
  JobShape job{
      .segment_count = 100, .tasks_per_segment = 50, .task_input_bytes = 8'000'000, .cut_index = 2};
  job.stages[2].nanoseconds = 20;
  world.add_client(job);

  world.run_clients(kDeadline);

  ASSERT_EQ(world.get_violation(), std::nullopt);
  EXPECT_LT(3 * slow_node.figures.merge_count, fast_node.figures.merge_count);
}

TEST(SchedulerTest, BatchesMessagesOnLargeClusterWithoutSlowingJob) {
  const auto measure_messages_and_seconds = [](std::size_t min_batching_node_count) {
    ClusterShape cluster{.storage_node_count = 40};
    cluster.options.min_batching_node_count = min_batching_node_count;
    World world(cluster, kSeed);
    const Client& client = world.add_client(
        {.segment_count = 100, .tasks_per_segment = 40, .task_input_bytes = 16'000'000});
    world.run_clients(kDeadline);
    EXPECT_EQ(world.get_violation(), std::nullopt);
    return std::pair(world.nodes[cluster.storage_node_count]->figures.control_message_count,
                     to_seconds(client.get_elapsed_time()));
  };

  const auto [batched_count, batched_seconds] = measure_messages_and_seconds(40);
  const auto [unbatched_count, unbatched_seconds] = measure_messages_and_seconds(41);

  EXPECT_LT(batched_count, unbatched_count / 2);
  EXPECT_LT(batched_seconds, 1.05 * unbatched_seconds);
}

TEST(SchedulerTest, MergesPartialsOfRunBeforeSendingThemOnLargeCluster) {
  constexpr std::size_t kNodeCount = 40;
  const JobShape job{
      .segment_count = 2, .tasks_per_segment = 401, .locate_replicas = [](TaskId task) {
        const std::size_t run_index = task.task_index / 4;
        return std::array{run_index % kNodeCount, (run_index + 7) % kNodeCount};
      }};
  World world({.storage_node_count = kNodeCount}, kSeed);
  world.add_client(job);

  world.run_clients(kDeadline);

  ASSERT_EQ(world.get_violation(), std::nullopt);
  for (const auto& node : world.nodes) {
    EXPECT_LT(node->figures.merge_count, static_cast<std::size_t>(job.tasks_per_segment / 2));
  }
}

TEST(SchedulerTest, CompletesIfBothReplicasReturnBeforeTimeout) {
  World world({}, kSeed);
  world.add_client(make_time_mean(100));
  for (Node* node : {world.nodes[0].get(), world.nodes[1].get()}) {
    world.events.schedule_at(1s, [node] { node->kill_process(); });
    world.events.schedule_at(25s, [node] { node->start_process(); });
  }

  world.run_clients(35s);

  EXPECT_EQ(world.get_violation(), std::nullopt);
}

TEST(SchedulerTest, RefusesWorkThatCanNeverFitWithBothSizes) {
  World world(make_small_memory_cluster(), kSeed);
  const Client& client =
      world.add_client({.work_memory_bytes = kGibibyte}, {.accepts_any_outcome = true});

  world.run_clients(1s);

  ASSERT_EQ(world.get_violation(), std::nullopt);
  ASSERT_FALSE(client.get_outcome()->status.has_value());
  const Error& error = client.get_outcome()->status.error();
  EXPECT_EQ(error.code, ErrorCode::resource_exhausted);
  EXPECT_THAT(error.message, HasSubstr("required_bytes=107"));
  EXPECT_THAT(error.message, HasSubstr("work_pool_bytes=83886080"));
}

TEST(SchedulerTest, ReportsExplicitPlacementAndBytes) {
  World world({}, kSeed);
  JobShape job = make_time_mean(5);
  job.cut_index = 3;
  job.copy_count = 1;
  const Client& client = world.add_client(job);

  world.run_clients(kDeadline);

  ASSERT_EQ(world.get_violation(), std::nullopt);
  const JobStatistics& statistics = client.get_outcome()->statistics;
  EXPECT_THAT(statistics.task_counts_by_cut, ElementsAre(0, 0, 0, 40, 0));
  EXPECT_EQ(statistics.stages[2].storage_work_count, 40);
  EXPECT_EQ(statistics.stages[3].compute_work_count, 40);
  EXPECT_NEAR(static_cast<double>(statistics.read_bytes) / job.get_input_bytes(), 0.29, 1e-6);
  EXPECT_NEAR(static_cast<double>(statistics.network_bytes * kMemoryScale) / job.get_input_bytes(),
              0.11, 0.005);
  EXPECT_EQ(statistics.result_bytes * kMemoryScale, job.get_result_bytes());
}

TEST(SchedulerTest, DoesNotDuplicateWorkOnRateLimitedDisks) {
  for (const double disk_bytes_per_second : {5e7, 1e7, 2e6}) {
    World world({.disk_bytes_per_second = disk_bytes_per_second}, kSeed);
    const Client& client = world.add_client(make_time_mean(10));

    world.run_clients(kDeadline);

    ASSERT_EQ(world.get_violation(), std::nullopt);
    EXPECT_EQ(client.get_outcome()->statistics.hedged_task_count, 0) << disk_bytes_per_second;
  }
}

TEST(SchedulerTest, HedgesTasksOfNodeWhoseDiskHangs) {
  World world({}, kSeed);
  world.nodes[2]->disk.bytes_per_second = 1e3;
  const Client& client = world.add_client(make_time_mean(100));

  world.run_clients(10s);

  ASSERT_EQ(world.get_violation(), std::nullopt);
  EXPECT_GT(client.get_outcome()->statistics.hedged_task_count, 0);
}

TEST(ScenarioTest, FaultAtSeventyPercentCostsLittle) {
  const Figures figures = run_scenario("faults", {.node_count = 7});

  ASSERT_FALSE(figures.empty());
  for (const auto& [name, value] : figures) {
    EXPECT_LE(value, name.ends_with("reread_fraction") ? 0.05 : 2) << name;
  }
}

TEST(ScenarioTest, SlowCopyTakesLessWorkAndBuffersDoNotGrow) {
  // A shorter job ends before a combiner reaches its maximum number of open result segments.
  const Figures short_job = run_scenario("straggler", {.node_count = 7, .work_fraction = 0.1});
  const Figures long_job = run_scenario("straggler", {.node_count = 7, .work_fraction = 1});

  EXPECT_GE(long_job.at("throughput_over_limit"), 0.95);
  EXPECT_LE(long_job.at("compute_node_max_memory_mebibytes"),
            1.1 * short_job.at("compute_node_max_memory_mebibytes"));
}

TEST(ScenarioTest, AutomaticPlacementMatchesBestManualPlacement) {
  // Jobs of 8, 16 and 32 tasks.
  for (const double work_fraction : {0.125, 0.25, 0.5}) {
    EXPECT_LE(run_scenario("placement", {.node_count = 7, .work_fraction = work_fraction})
                  .at("auto_over_best_manual"),
              1.1)
        << work_fraction;
  }
}

TEST(ScenarioTest, OnlyResultOfReducingChainCrossesLink) {
  const Figures figures = run_scenario("reducing-link", {.node_count = 7, .work_fraction = 0.05});

  EXPECT_LE(figures.at("link_bytes_over_minimum"), 1.05);
  EXPECT_GE(figures.at("fairness_index"), 0.95);
}

TEST(ScenarioTest, ThroughputPerNodeHoldsFrom8To128StorageNodes) {
  const Figures figures = run_scenario("scale-out", {.node_count = 192});

  EXPECT_GE(figures.at("disk_bound_efficiency"), 0.85);
  EXPECT_GE(figures.at("cpu_bound_efficiency"), 0.85);
}

TEST(ScenarioTest, SingleQuerySaturatesAllDisks) {
  const Figures figures = run_scenario("single-query", {.node_count = 60, .work_fraction = 0.05});

  EXPECT_GE(figures.at("tiled_throughput_over_limit"), 0.9);
  EXPECT_GE(figures.at("single_segment_throughput_over_limit"), 0.9);
}

}  // namespace
}  // namespace nearcut::simulation
