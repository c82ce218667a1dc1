#include "simulation/fault_scenario.h"

#include "simulation/tuning.h"

namespace nearcut::simulation {
namespace {

constexpr Time kLivenessDeadline = 300s;
/// The session timeout, the orphan timeout, and the time for a gateway to notice a lost client.
constexpr Time kCleanupTimeout = 15s;

ClusterShape draw_cluster(RandomSource& random, Defect defect) {
  return {.storage_node_count = random.draw_choice<std::size_t>({2, 3, 4, 6}),
          .compute_node_count = random.draw_choice<std::size_t>({2, 3}),
          .storage_thread_count = random.draw_choice<std::size_t>({1, 2, 4}),
          .compute_thread_count = random.draw_choice<std::size_t>({1, 2, 4}),
          .disk_bytes_per_second = random.draw_choice({5e6, 2e7, 1e9}),
          .shared_link_bytes_per_second = random.draw_choice({3e7, 1.25e8, 1e10}),
          .latency = random.draw_choice<Time>({50us, 1ms, 10ms}),
          .jitter = random.draw_choice<Time>({10us, 2ms, 30ms}),
          .steps_per_task = 1,
          .options = {.work_pool_bytes = random.draw_choice({14, 24, 200}) * kMebibyte,
                      .combine_pool_bytes = random.draw_choice({9, 16, 200}) * kMebibyte,
                      .checkpoint_pool_bytes = random.draw_choice({1, 8, 100}) * kMebibyte,
                      .result_pool_bytes = random.draw_choice({4, 8, 64}) * kMebibyte,
                      .min_batching_node_count = random.draw_choice<std::size_t>({0, 32}),
                      .unreadable_timeout = 20s,
                      .orphan_timeout = 3s,
                      .tuning = random.draw_boolean(50) ? draw_tuning(random) : SchedulerTuning()},
          .defect = defect};
}

JobShape draw_job(RandomSource& random) {
  JobShape job{.user = fmt::format("user-{}", random.draw_integer(1, 2)),
               .is_small = random.draw_boolean(25),
               .task_input_bytes = random.draw_choice<std::uint64_t>({100'000, 3'000'000}),
               .stages = {{0.3, random.draw_choice({0.5, 10.0})}},
               .work_memory_bytes = random.draw_choice({1, 6}) * kMebibyte};
  while (job.stages.size() < 4 && random.draw_boolean(60)) {
    job.stages.push_back({random.draw_choice({0.01, 0.5, 1.5}), random.draw_choice({0.1, 20.0})});
  }
  const std::int64_t task_count = random.draw_integer(1, job.is_small ? 8 : 70);
  if (random.draw_boolean(70)) {
    job.tasks_per_segment =
        random.draw_choice<std::int64_t>({task_count, random.draw_integer(1, 9)});
    job.partial_bytes = random.draw_choice<std::size_t>({100, 300 * kKibibyte, kMebibyte});
    job.has_root_stage = random.draw_boolean(30);
  } else {
    job.partial_bytes = 0;
  }
  job.segment_count = std::clamp<std::int64_t>(task_count / job.tasks_per_segment, 1, 40);
  job.result_frame_count = random.draw_choice({1, 2, 6});
  job.result_frame_bytes = random.draw_choice<std::size_t>({100, 200 * kKibibyte, kMebibyte});
  if (random.draw_boolean(40)) {
    job.cut_index = random.draw_integer(0, std::ssize(job.stages));
    job.copy_count = random.draw_integer(0, 2);
  }
  job.can_share_scans = job.partial_bytes > 0;
  return job;
}

JobShape draw_modified_job(RandomSource& random, bool has_corrupt_input,
                           const JobModifier& modify_job) {
  JobShape job = draw_job(random);
  job.drops_plan = job.segment_count % 2 == 0;
  for (int count = has_corrupt_input ? 3 : 0; count > 0; --count) {
    job.corrupt_input_ids.insert(
        random.draw_integer(0, job.segment_count * job.tasks_per_segment - 1));
  }
  if (modify_job) {
    modify_job(job, random);
  }
  return job;
}

void add_random_client(World& world, RandomSource& random, const JobShape& job,
                       ClientBehavior behavior) {
  const Time start_time = behavior.start_time = random.draw_time(0s, 500ms);
  behavior.bytes_per_second = random.draw_choice({2e7, 1e9});
  Client& client = world.add_client(job, behavior);
  while (random.draw_boolean(35)) {
    const std::int64_t kind = random.draw_integer(0, 5);
    const Time stall_time = random.draw_time(0s, 7s);
    world.events.schedule_at(start_time + random.draw_time(0s, 1500ms),
                             [&client, kind, stall_time] {
                               kind == 0   ? client.cancel_job()
                               : kind == 1 ? client.stall_reading(stall_time)
                                           : client.reconnect_job();
                             });
  }
}

/// Returns the action that repairs the last fault, if that does not end by itself.
EventQueue::Action schedule_faults(World& world, RandomSource& random, std::int64_t fault_count) {
  Time time{};
  for (std::int64_t index = 0; index < fault_count; ++index) {
    const auto fault =
        static_cast<Fault>(random.draw_integer(0, static_cast<int>(Fault::slow_cpu)));
    Node& node = *world.nodes[random.draw_integer(0, std::ssize(world.nodes) - 1)];
    const auto is_active = std::make_shared<bool>(false);
    const auto repair = [&world, &node, fault, is_active] {
      if (std::exchange(*is_active, false)) {
        repair_fault(world, fault, node);
      }
    };
    time += random.draw_time(1ms, 800ms);
    world.events.schedule_at(time, [&world, &node, fault, is_active] {
      if (world.active_client_count > 0) {
        *is_active = true;
        inject_fault(world, fault, node);
      }
    });
    if (index + 1 == fault_count && random.draw_boolean(50)) {
      return repair;
    }
    time += random.draw_time(1ms, random.draw_choice<Time>({100ms, 700ms, 700ms, 12s}));
    world.events.schedule_at(time, repair);
  }
  return [] {};
}

}  // namespace

void inject_fault(World& world, Fault fault, Node& node) {
  if (fault == Fault::kill) {
    node.kill_process();
  } else if (fault == Fault::pause) {
    node.pause_process();
  } else if (fault == Fault::slow_cpu) {
    node.cpu_slowdown = 5;
  }
  for (std::size_t peer_index = 0; peer_index < world.nodes.size(); ++peer_index) {
    for (const auto& [sender_index, receiver_index] :
         {std::pair(node.get_index(), peer_index), std::pair(peer_index, node.get_index())}) {
      const bool is_drawn = world.random.draw_boolean(35);
      if (fault == Fault::partition || (fault == Fault::partial_partition && is_drawn)) {
        world.network.block_direction(sender_index, receiver_index);
      } else if (fault == Fault::broken_connections && is_drawn) {
        world.network.break_connection(sender_index, receiver_index);
      }
    }
  }
}

void repair_fault(World& world, Fault fault, Node& node) {
  if (fault == Fault::kill) {
    node.start_process();
  } else if (fault == Fault::pause) {
    node.resume_process();
  }
  node.cpu_slowdown = 1;
  world.network.heal_partitions();
}

SeedResult run_fault_seed(std::uint64_t seed, Defect defect, const JobModifier& modify_job,
                          std::int64_t partition_count) {
  RandomSource random(seed);
  World world(draw_cluster(random, defect), ~seed);
  // With a node fault as well, more segments than the corrupt ones could be unreadable.
  const bool has_corrupt_input = random.draw_boolean(2) && partition_count == 1;
  for (std::int64_t count = random.draw_integer(1, 4); count > 0; --count) {
    JobShape job = draw_modified_job(random, has_corrupt_input && count == 1, modify_job);
    const std::int64_t tile_width = partition_count > 1 ? random.draw_integer(1, 4) : 1;
    job.group_id = partition_count > 1 ? fmt::format("group-{}", count) : job.group_id;
    for (std::int64_t index = 0; index < partition_count; ++index) {
      add_random_client(world, random, job,
                        {.tile_count = partition_count * tile_width,
                         .tiles = {index * tile_width, (index + 1) * tile_width}});
    }
  }
  const auto repair_last_fault =
      schedule_faults(world, random, has_corrupt_input ? 0 : random.draw_integer(1, 4));

  world.run_clients(kLivenessDeadline);
  repair_last_fault();
  world.run_until_idle(kCleanupTimeout);

  SeedResult result{world.get_violation(), world.network.get_trace_hash()};
  for (const std::unique_ptr<Client>& client : world.clients) {
    if (const std::optional<JobOutcome>& outcome = client->get_outcome()) {
      result.totals.hedged_task_count += outcome->statistics.hedged_task_count;
      result.totals.retried_task_count += outcome->statistics.retried_task_count;
      result.totals.checkpoint_count += outcome->statistics.checkpoint_count;
      result.totals.restored_partial_count += outcome->statistics.restored_partial_count;
    }
  }
  return result;
}

}  // namespace nearcut::simulation
