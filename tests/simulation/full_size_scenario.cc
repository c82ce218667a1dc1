#include "simulation/full_size_scenario.h"

#include <fmt/format.h>

#include <cmath>
#include <numeric>

#include "catalog/records/placement_balancer.h"
#include "simulation/archive_scenario.h"
#include "simulation/world.h"

namespace nearcut::simulation {
namespace {

constexpr int kJobCount = 40;
constexpr int kRegionCount = 12;
constexpr std::int64_t kRunDays = 256;
constexpr std::int64_t kFullSizeRunCount = 73'800;
constexpr std::size_t kNodesPerRack = 20;
/// A tile is 6 degrees wide, so this gives the cells of a grid of 0.5 degrees.
constexpr double kResolution = 5;

/// Nodes with a budget of 2 GiB.
ClusterShape make_cluster(const UnevenLoad& load) {
  ClusterShape cluster{.storage_node_count = load.storage_node_count,
                       .compute_node_count = std::max<std::size_t>(3, load.storage_node_count / 12),
                       .storage_thread_count = 1,
                       .compute_thread_count = 4,
                       .disk_bytes_per_second = load.has_fast_disks ? 2e9 : 150 * kMebibyte,
                       .disk_request_time = 0us,
                       .page_cache_bytes = 1024 * kMebibyte,
                       .work_startup_time = 2ms,
                       .latency = 500us,
                       .options = {.work_pool_bytes = 600 * kMebibyte,
                                   .combine_pool_bytes = 480 * kMebibyte,
                                   .checkpoint_pool_bytes = 240 * kMebibyte,
                                   .result_pool_bytes = 260 * kMebibyte}};
  // A simulated partial takes at least 32 KiB, which is 16 times the size of these jobs' partials.
  cluster.options.combine_pool_bytes *= 16;
  cluster.options.tick_interval *= load.timer_factor;
  cluster.options.tuning.heartbeat_timeout *= load.timer_factor;
  return cluster;
}

double draw_fraction(RandomSource& random) {
  return static_cast<double>(random.draw_integer(0, 9999)) / 10'000;
}

/// Sizes follow a power law, and positions prefer a few regions.
ArchiveBox draw_box(RandomSource& random, const ArchiveBox& archive, int job_index,
                    std::uint64_t seed) {
  const double fraction = std::min(1.0, 0.015 * std::pow((job_index + 0.5) / kJobCount, -0.9));
  const double time_fraction = std::pow(fraction, draw_fraction(random) / 2);
  const auto region_rank =
      static_cast<std::uint64_t>(std::pow(kRegionCount + 1, draw_fraction(random)));
  RandomSource region(mix_hash(seed, region_rank));
  const auto draw_side = [&](IndexRange axis) {
    const std::int64_t spread = archive.lat.size() / 13;
    return select_range(axis, std::sqrt(fraction / time_fraction),
                        region.draw_integer(0, axis.end) + random.draw_integer(-spread, spread));
  };
  return {select_range(archive.days, time_fraction, random.draw_integer(0, archive.days.end)),
          draw_side(archive.lat), draw_side(archive.lon), kRunDays};
}

/// The costs are those of the full-size measurement.
JobShape make_job(ArchiveBox box, ArchiveBox archive, const UnevenLoad& load) {
  archive.segment_days = kRunDays;
  const std::int64_t full_size_run_count = kFullSizeRunCount * box.get_tile_count() *
                                           box.get_tasks_per_tile() / archive.get_tile_count() /
                                           archive.get_tasks_per_tile();
  if (full_size_run_count < load.min_run_count) {
    box.tasks_per_run = 4;
    box.segment_days = kRunDays / box.tasks_per_run;
  }
  box.stored_ratio = 0.11;
  JobShape job = make_archive_job(box, kResolution);
  job.stages = {{box.stored_ratio, 0.06}, {1.1, 0.01}, {0.7, 0.06}, {0.11, 0.01}};
  job.follower_cost_fraction = 0.08;
  return job;
}

/// Returns the replicas of each placement group.
Result<std::vector<std::array<std::size_t, 2>>> list_groups(std::size_t node_count) {
  std::vector<StorageNode> nodes;
  for (std::size_t index = 0; index < node_count; ++index) {
    nodes.push_back({make_node_id(index), std::to_string(index % kNodesPerRack)});
  }
  PlacementMap map;
  NEARCUT_RETURN_IF_ERROR(balance_placement(map, nodes, /*next_epoch=*/1));
  std::vector<std::array<std::size_t, 2>> groups;
  for (const PlacementGroup& group : map.groups) {
    groups.push_back({parse_node_id(group.replicas[0]), parse_node_id(group.replicas[1])});
  }
  return groups;
}

/// Returns each job's time if all unfinished jobs had equal shares of the disks, and read alone.
std::vector<double> compute_equal_share_seconds(const std::vector<double>& seconds_alone) {
  std::vector<double> seconds;
  for (const double own : seconds_alone) {
    seconds.push_back(
        std::accumulate(seconds_alone.begin(), seconds_alone.end(), 0.0,
                        [own](double sum, double other) { return sum + std::min(own, other); }));
  }
  return seconds;
}

Figures compute_figures(const World& world) {
  const std::size_t node_count = world.shape.storage_node_count;
  const double bytes_per_second =
      world.shape.disk_bytes_per_second * static_cast<double>(node_count);
  double disk_bytes = 0;
  std::vector<Time> finish_times;
  for (std::size_t index = 0; index < node_count; ++index) {
    disk_bytes += world.nodes[index]->disk.total_bytes;
    finish_times.push_back(world.nodes[index]->disk.free_time);
  }
  std::ranges::sort(finish_times);
  std::vector<double> latencies;
  std::vector<double> seconds_alone;
  double reconnect_count = 0;
  for (const auto& client : world.clients) {
    latencies.push_back(to_seconds(client->get_elapsed_time()));
    seconds_alone.push_back(count_needed_bytes({&client, 1}, world.shape.steps_per_task) /
                            bytes_per_second);
    reconnect_count += static_cast<double>(client->get_reconnect_count());
  }
  const std::vector<double> share_seconds = compute_equal_share_seconds(seconds_alone);
  double max_share_ratio = 0;
  for (std::size_t index = 0; index < latencies.size(); ++index) {
    max_share_ratio = std::max(max_share_ratio, latencies[index] / share_seconds[index]);
  }
  std::ranges::sort(latencies);
  const double seconds = to_seconds(world.events.get_time());
  const double needed_bytes = count_needed_bytes(world.clients, world.shape.steps_per_task);
  // The jobs are sorted by descending size.
  const double shorter_half_bytes = count_needed_bytes(
      std::span(world.clients).last(kJobCount / 2 + 1), world.shape.steps_per_task);
  return {{"seconds", seconds},
          {"seconds_over_limit", seconds * bytes_per_second / needed_bytes},
          {"read_over_needed", disk_bytes / needed_bytes},
          {"median_over_total", latencies[latencies.size() / 2] / seconds},
          {"median_limit_over_total", shorter_half_bytes / bytes_per_second / seconds},
          {"tail_fraction", 1 - to_seconds(finish_times[node_count * 9 / 10]) / seconds},
          {"max_over_equal_share", max_share_ratio},
          {"reconnect_count", reconnect_count}};
}

}  // namespace

Result<Figures> measure_uneven_load(const UnevenLoad& load) {
  World world(make_cluster(load), load.seed);
  const ArchiveBox archive = make_archive(load.storage_node_count, load.day_count);
  NEARCUT_ASSIGN_OR_RETURN(const auto groups, list_groups(load.storage_node_count));
  // As in the placement map.
  std::int64_t stride = archive.get_tile_count();
  while (std::gcd(stride, std::ssize(groups)) != 1) {
    ++stride;
  }
  for (std::size_t index = 0; index < load.storage_node_count; ++index) {
    world.nodes[index]->cpu_slowdown = 1 + static_cast<double>(mix_hash(index, 0) % 4) / 5;
  }
  RandomSource random(load.seed);
  for (int index = 0; index < kJobCount; ++index) {
    JobShape job = make_job(draw_box(random, archive, index, load.seed), archive, load);
    const ArchiveBox box = *job.box;
    job.user = fmt::format("user-{}", index);
    job.locate_replicas = [&, box](TaskId task) {
      const SegmentPosition run = box.locate_run(task);
      const auto [first, second] =
          groups[(run.time * stride + run.lat * archive.get_tiles_per_row() + run.lon) %
                 groups.size()];
      return choose_replica_index({.lat = run.lat, .lon = run.lon}) == 0
                 ? std::array{first, second}
                 : std::array{second, first};
    };
    world.add_client(job, {random.draw_time(0s, 200ms)});
  }
  world.run_clients(1h);
  if (world.get_violation()) {
    return make_error(ErrorCode::internal, "{}", *world.get_violation());
  }
  return compute_figures(world);
}

}  // namespace nearcut::simulation
