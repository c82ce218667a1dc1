#include "simulation/performance_scenarios.h"

#include <cmath>
#include <limits>

#include "catalog/records/placement_balancer.h"
#include "simulation/archive_scenario.h"
#include "simulation/fault_scenario.h"
#include "simulation/full_size_scenario.h"
#include "simulation/period_scenario.h"
#include "simulation/tail_scenarios.h"
#include "simulation/tuning.h"
#include "storage/synthetic_dataset.h"

namespace nearcut::simulation {
namespace {

constexpr std::uint64_t kSeed = 1;
constexpr Time kDeadline = 24h;
constexpr int kLargeJobCount = 40;
constexpr double kGigabitBytesPerSecond = 1.25e8;
constexpr std::uint64_t kRunBytes = 256'000'000;
/// A daily series of 30 years has this many runs per tile, and 20 TB have this many tiles.
constexpr std::int64_t kRunsPerTile = 43;
constexpr std::int64_t kLargeQueryTileCount = 1817;
/// Calibrated with a real coordinator of 400 storage nodes (journal/design/message-batching.md).
constexpr Time kPacketTime = 8500ns;
constexpr Time kMessageByteTime = 49ns;

ClusterShape make_cluster(const ScenarioSize& size) {
  ClusterShape cluster{.storage_node_count = size.node_count * 2 / 3,
                       .compute_node_count = size.node_count - size.node_count * 2 / 3};
  cluster.packet_time = kPacketTime;
  cluster.message_byte_time = kMessageByteTime;
  cluster.options.tick_interval *= size.timer_factor;
  cluster.options.tuning = scale_timeouts(size.timer_factor);
  return cluster;
}

std::int64_t scale_count(std::int64_t count, const ScenarioSize& size) {
  return std::max<std::int64_t>(1, std::llround(static_cast<double>(count) * size.work_fraction));
}

double get_disk_bytes(const World& world) {
  double byte_count = 0;
  for (const std::unique_ptr<Node>& node : world.nodes) {
    byte_count += node->disk.total_bytes;
  }
  return byte_count;
}

void raise_figure(Figures& figures, const std::string& name, double value) {
  const auto entry = figures.try_emplace(name, value).first;
  entry->second = std::max(entry->second, value);
}

/// Runs the clients, and returns the figures that all scenarios report.
Result<Figures> measure_clients(World& world) {
  world.run_clients(kDeadline);
  if (world.get_violation()) {
    return make_error(ErrorCode::internal, "{}", *world.get_violation());
  }
  const double seconds = to_seconds(world.events.get_time());
  Figures figures = {{"seconds", seconds}};
  for (const std::unique_ptr<Node>& node : world.nodes) {
    const std::string prefix = node->is_compute_node() ? "compute_node_max_" : "storage_node_max_";
    raise_figure(figures, prefix + "connections", static_cast<double>(node->figures.peer_count));
    raise_figure(figures, prefix + "control_messages_per_second",
                 static_cast<double>(node->figures.control_message_count) / seconds);
    raise_figure(figures, prefix + "memory_mebibytes",
                 static_cast<double>(node->figures.peak_memory_bytes) / kMebibyte);
  }
  return figures;
}

void add_large_jobs(World& world, JobShape job) {
  for (int index = 0; index < kLargeJobCount; ++index) {
    job.user = fmt::format("user-{}", index);
    world.add_client(job);
  }
}

/// Returns Jain's index of the rates of the jobs that add_large_jobs() added.
double get_fairness_index(const World& world) {
  double sum = 0;
  double square_sum = 0;
  for (int index = 0; index < kLargeJobCount; ++index) {
    const double rate = 1 / to_seconds(world.clients[index]->get_elapsed_time());
    sum += rate;
    square_sum += rate * rate;
  }
  return sum * sum / (kLargeJobCount * square_sum);
}

Result<Figures> run_straggler(const ScenarioSize& size) {
  constexpr double kRegridNanoseconds = 20;
  constexpr double kSlowdown = 5;
  World world(make_cluster(size), kSeed);
  world.nodes.back()->cpu_slowdown = kSlowdown;
  JobShape job{.segment_count = scale_count(1000, size),
               .tasks_per_segment = 50,
               .task_input_bytes = 8'000'000,
               .cut_index = 2};
  job.stages[2].nanoseconds = kRegridNanoseconds;
  world.add_client(job);

  NEARCUT_ASSIGN_OR_RETURN(Figures figures, measure_clients(world));

  const double thread_count =
      static_cast<double>(world.shape.compute_thread_count) *
      (static_cast<double>(world.shape.compute_node_count) - 1 + 1 / kSlowdown);
  figures["throughput_over_limit"] =
      job.get_input_bytes() * kRegridNanoseconds * 1e-9 / thread_count / figures["seconds"];
  return figures;
}

Result<Figures> run_reducing_link(const ScenarioSize& size) {
  ClusterShape cluster = make_cluster(size);
  cluster.shared_link_bytes_per_second = kGigabitBytesPerSecond;
  World world(cluster, kSeed);
  const JobShape job{.segment_count = scale_count(200, size),
                     .tasks_per_segment = 4,
                     .partial_bytes = 2'560'000,
                     .result_frame_count = 2,
                     .result_frame_bytes = 640'000};
  add_large_jobs(world, job);

  NEARCUT_ASSIGN_OR_RETURN(Figures figures, measure_clients(world));

  const double result_bytes = kLargeJobCount * job.get_result_bytes();
  figures["throughput_over_limit"] = result_bytes / kGigabitBytesPerSecond / figures["seconds"];
  figures["link_bytes_over_minimum"] = world.network.get_shared_link_bytes() / result_bytes;
  figures["fairness_index"] = get_fairness_index(world);
  return figures;
}

/// A disk-bound scan, with or without a fault at 70%.
struct ScanTrial {
  ClusterShape cluster;
  JobShape job;
  Time ideal_duration;
  std::optional<Fault> fault;
  std::size_t failed_node_index = 0;
};

Result<Figures> run_scan_trial(ScanTrial trial) {
  constexpr double kFaultFraction = 0.7;
  const double stored_bytes = trial.job.get_input_bytes() * trial.job.stages.front().input_bytes;
  const auto storage_count = static_cast<double>(trial.cluster.storage_node_count);
  double ideal_seconds = to_seconds(trial.ideal_duration);
  trial.cluster.disk_bytes_per_second = stored_bytes / storage_count / ideal_seconds;
  World world(trial.cluster, kSeed);
  world.add_client(trial.job);
  if (trial.fault) {
    Node& node = *world.nodes[trial.failed_node_index];
    world.events.schedule_at(from_seconds(kFaultFraction * ideal_seconds),
                             [&] { inject_fault(world, *trial.fault, node); });
    ideal_seconds *= 1 + (node.is_compute_node() ? 0 : (1 - kFaultFraction) / (storage_count - 1));
  }

  NEARCUT_ASSIGN_OR_RETURN(Figures figures, measure_clients(world));

  figures["reread_fraction"] = get_disk_bytes(world) / stored_bytes - 1;
  figures["extra_seconds"] = figures["seconds"] - ideal_seconds;
  figures["throughput_over_limit"] = ideal_seconds / figures["seconds"];
  return figures;
}

Result<Figures> run_long_scan(const ScenarioSize& size) {
  ScanTrial trial{make_cluster(size),
                  {.segment_count = scale_count(kLargeQueryTileCount, size),
                   .tasks_per_segment = kRunsPerTile,
                   .task_input_bytes = kRunBytes},
                  from_seconds(to_seconds(6h) * size.work_fraction),
                  Fault::kill};
  return run_scan_trial(trial);
}

Result<Figures> run_faults(const ScenarioSize& size) {
  const std::int64_t task_count = scale_count(1024, size);
  Figures worst;
  for (const std::int64_t tasks_per_segment : {std::int64_t{8}, task_count}) {
    ScanTrial trial{make_cluster(size),
                    {.segment_count = task_count / tasks_per_segment,
                     .tasks_per_segment = tasks_per_segment,
                     .task_input_bytes = 8'000'000},
                    20s};
    // Every storage node, which includes the combiners, and the coordinator.
    for (; trial.failed_node_index <= trial.cluster.storage_node_count; ++trial.failed_node_index) {
      for (const Fault fault :
           {Fault::kill, Fault::pause, Fault::partition, Fault::partial_partition}) {
        trial.fault = fault;
        NEARCUT_ASSIGN_OR_RETURN(Figures figures, run_scan_trial(trial));
        const std::string role =
            trial.failed_node_index < trial.cluster.storage_node_count ? "storage" : "coordinator";
        const std::string prefix =
            fault == Fault::partial_partition ? "partly_partitioned_" + role : role;
        raise_figure(worst, prefix + "_max_reread_fraction", figures["reread_fraction"]);
        raise_figure(worst, prefix + "_max_extra_seconds", figures["extra_seconds"]);
      }
    }
  }
  return worst;
}

Result<Figures> run_full_load(const ScenarioSize& size) {
  constexpr double kSmallJobsPerSecond = 20;
  constexpr double kUncompressedFrameBytes = 960'000;
  // Measured on float32 time means (journal/design/result-compression.md).
  constexpr double kCompressionRatio = 3.3;
  constexpr double kCompressionNanosecondsPerByte = 0.6;
  ClusterShape cluster = make_cluster(size);
  cluster.steps_per_task = 2;
  World world(cluster, kSeed);
  JobShape job{
      .segment_count = scale_count(kLargeQueryTileCount * kRunsPerTile / 6, size),
      .tasks_per_segment = 6,
      .task_input_bytes = kRunBytes,
      .partial_bytes = 4 * kMebibyte,
      .result_frame_count = 4,
      .result_frame_bytes = static_cast<std::size_t>(kUncompressedFrameBytes / kCompressionRatio)};
  job.stages.back().nanoseconds += kCompressionNanosecondsPerByte * kCompressionRatio *
                                   job.get_result_bytes() / job.get_input_bytes();
  add_large_jobs(world, job);
  const double disk_seconds =
      kLargeJobCount * job.get_input_bytes() * job.stages.front().input_bytes /
      (cluster.disk_bytes_per_second * static_cast<double>(cluster.storage_node_count));
  const double link_seconds =
      kLargeJobCount * job.get_result_bytes() / cluster.client_link_bytes_per_second;
  double cpu_seconds = 0;
  for (const StageShape& stage : job.stages) {
    cpu_seconds += kLargeJobCount * job.get_input_bytes() * stage.nanoseconds * 1e-9 /
                   static_cast<double>(cluster.storage_node_count * cluster.storage_thread_count);
  }
  const double ideal_seconds = std::max({disk_seconds, link_seconds, cpu_seconds});
  for (int index = 0; index < kSmallJobsPerSecond * ideal_seconds; ++index) {
    world.add_client({.user = "interactive",
                      .is_small = true,
                      .tasks_per_segment = 2,
                      .task_input_bytes = 8'000'000},
                     {world.random.draw_time(0s, from_seconds(ideal_seconds))});
  }

  NEARCUT_ASSIGN_OR_RETURN(Figures figures, measure_clients(world));

  std::vector<Time> latencies;
  for (std::size_t index = kLargeJobCount; index < world.clients.size(); ++index) {
    latencies.push_back(world.clients[index]->get_elapsed_time());
  }
  std::ranges::sort(latencies);
  figures["disk_utilization"] = disk_seconds / figures["seconds"];
  figures["client_link_utilization"] = link_seconds / figures["seconds"];
  figures["storage_cpu_utilization"] = cpu_seconds / figures["seconds"];
  figures["small_p99_ms"] = 1000 * to_seconds(latencies[latencies.size() * 99 / 100]);
  figures["throughput_over_limit"] = ideal_seconds / figures["seconds"];
  figures["fairness_index"] = get_fairness_index(world);
  return figures;
}

Result<Figures> run_single_query(const ScenarioSize& size) {
  Figures worst;
  const std::int64_t tile_count = scale_count(kLargeQueryTileCount, size);
  for (const auto& [name, segment_count] :
       {std::pair("tiled", tile_count), {"single_segment", 1}}) {
    ScanTrial trial{make_cluster(size),
                    {.segment_count = segment_count,
                     .tasks_per_segment = tile_count * kRunsPerTile / segment_count,
                     .task_input_bytes = kRunBytes}};
    trial.ideal_duration =
        from_seconds(trial.job.get_input_bytes() * trial.job.stages.front().input_bytes /
                     trial.cluster.disk_bytes_per_second /
                     static_cast<double>(trial.cluster.storage_node_count));
    NEARCUT_ASSIGN_OR_RETURN(const Figures figures, run_scan_trial(trial));
    for (const auto& [figure, value] : figures) {
      raise_figure(worst,
                   figure == "throughput_over_limit" ? fmt::format("{}_{}", name, figure) : figure,
                   value);
    }
  }
  return worst;
}

/// Returns the seconds in which a job scans 64 days per storage node of the
/// 0.1-degree dataset, with a task per segment and the real placement map.
Result<double> measure_dataset_scan(const ClusterShape& cluster, bool has_uneven_cpus) {
  NEARCUT_ASSIGN_OR_RETURN(const Dataset dataset,
                           describe_synthetic_dataset(64 * cluster.storage_node_count, 0.1, kSeed));
  std::vector<StorageNode> nodes;
  while (nodes.size() < cluster.storage_node_count) {
    nodes.push_back({make_node_id(nodes.size())});
  }
  PlacementMap map;
  NEARCUT_RETURN_IF_ERROR(balance_placement(map, nodes, /*next_epoch=*/1));
  const std::int64_t tile_count = get_tile_count(dataset);
  const std::int64_t time_count = get_segment_count(dataset) / tile_count;
  World world(cluster, kSeed);
  for (std::size_t index = 0; has_uneven_cpus && index < cluster.storage_node_count; ++index) {
    world.nodes[index]->cpu_slowdown = 1 + static_cast<double>(index % 4) / 3;
  }
  const auto locate_replicas = [&](TaskId task) {
    const std::vector<std::string> node_ids = map.get_segment_holders(
        dataset, get_segment_position(dataset, task.task_index * tile_count + task.segment_id));
    return std::array{parse_node_id(node_ids[0]), parse_node_id(node_ids[1])};
  };
  world.add_client({.segment_count = tile_count,
                    .tasks_per_segment = time_count,
                    .locate_replicas = locate_replicas});
  NEARCUT_ASSIGN_OR_RETURN(Figures figures, measure_clients(world));
  return figures["seconds"];
}

Result<Figures> run_scale_out(const ScenarioSize& size) {
  constexpr std::size_t kBaseStorageNodeCount = 8;
  ClusterShape cluster = make_cluster(size);
  cluster.storage_thread_count = 1;
  Figures figures;
  for (const auto& [name, disk_bytes_per_second] :
       {std::pair("disk", 5e7), {"cpu", 1e12}, {"uneven_cpu", 1e12}}) {
    cluster.disk_bytes_per_second = disk_bytes_per_second;
    const bool has_uneven_cpus = std::string_view(name) == "uneven_cpu";
    ClusterShape base_cluster = cluster;
    base_cluster.storage_node_count = kBaseStorageNodeCount;
    NEARCUT_ASSIGN_OR_RETURN(const double base_seconds,
                             measure_dataset_scan(base_cluster, has_uneven_cpus));
    NEARCUT_ASSIGN_OR_RETURN(const double seconds, measure_dataset_scan(cluster, has_uneven_cpus));
    figures[fmt::format("{}_bound_seconds", name)] = seconds;
    figures[fmt::format("{}_bound_efficiency", name)] = base_seconds / seconds;
  }
  return figures;
}

std::map<std::string, JobShape> make_placement_chains(const ScenarioSize& size) {
  const JobShape reducing{.segment_count = scale_count(16, size),
                          .tasks_per_segment = 4,
                          .task_input_bytes = 8'000'000,
                          .partial_bytes = 320'000,
                          .result_frame_bytes = 160'000};
  const JobShape expanding{.segment_count = scale_count(64, size),
                           .task_input_bytes = 2'000'000,
                           .stages = {{0.29, 0.8}},
                           .partial_bytes = 0,
                           .result_frame_count = 4,
                           .result_frame_bytes = 1'000'000};
  // The heavy filter is declared as cheap.
  JobShape heavy = reducing;
  heavy.declared_stages = heavy.stages;
  heavy.stages[2].nanoseconds = 30;
  // The result is smaller than the stored input only in the second half.
  JobShape changing = reducing;
  changing.segment_count *= std::exchange(changing.tasks_per_segment, 1);
  changing.stages.pop_back();
  changing.declared_stages = changing.stages;
  changing.stages.front().input_bytes = 0.04;
  changing.late_stored_bytes = 0.5;
  changing.partial_bytes = 0;
  changing.result_frame_bytes = 1'000'000;
  return {{"reducing", reducing},
          {"expanding", expanding},
          {"cpu_heavy", heavy},
          {"changing", changing}};
}

template <bool kHasFastDisks>
Result<Figures> run_uneven_jobs(const ScenarioSize& size) {
  return measure_uneven_load({.seed = size.seed,
                              .storage_node_count = size.node_count * 2 / 3,
                              .day_count = scale_count(UnevenLoad().day_count, size),
                              .timer_factor = size.timer_factor,
                              .has_fast_disks = kHasFastDisks});
}

Result<Figures> run_placement(const ScenarioSize& size) {
  ClusterShape cluster = make_cluster(size);
  cluster.storage_thread_count = 1;
  cluster.shared_link_bytes_per_second = kGigabitBytesPerSecond;
  Figures figures;
  for (auto [name, job] : make_placement_chains(size)) {
    std::vector<double> seconds;
    // Every explicit cut, then the automatic placement.
    for (std::size_t index = 0; index <= job.stages.size() + 1; ++index) {
      job.cut_index = index <= job.stages.size() ? std::optional(index) : std::nullopt;
      World world(cluster, kSeed);
      add_large_jobs(world, job);
      NEARCUT_ASSIGN_OR_RETURN(Figures trial, measure_clients(world));
      seconds.push_back(trial["seconds"]);
    }
    const double automatic_seconds = figures[name + "_automatic_seconds"] = seconds.back();
    seconds.pop_back();
    figures[name + "_best_manual_seconds"] = std::ranges::min(seconds);
    figures[name + "_worst_manual_seconds"] = std::ranges::max(seconds);
    figures[name + "_all_on_storage_seconds"] = seconds.back();
    raise_figure(figures, "auto_over_best_manual", automatic_seconds / std::ranges::min(seconds));
  }
  return figures;
}

}  // namespace

const std::map<std::string, PerformanceScenario>& get_performance_scenarios() {
  static const std::map<std::string, PerformanceScenario> scenarios = {
      {"archive", run_archive},
      {"faults", run_faults},
      {"full-load", run_full_load},
      {"long-scan", run_long_scan},
      {"period-means", measure_period_means},
      {"placement", run_placement},
      {"reducing-link", run_reducing_link},
      {"scale-out", run_scale_out},
      {"single-query", run_single_query},
      {"slow-node", [](const ScenarioSize& size) { return run_slow_node(make_cluster(size)); }},
      {"small-queries",
       [](const ScenarioSize& size) { return run_small_queries(make_cluster(size)); }},
      {"straggler", run_straggler},
      {"uneven-jobs", run_uneven_jobs<false>},
      {"uneven-jobs-fast-disks", run_uneven_jobs<true>}};
  return scenarios;
}

}  // namespace nearcut::simulation
