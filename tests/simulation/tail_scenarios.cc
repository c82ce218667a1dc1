#include "simulation/tail_scenarios.h"

#include "simulation/fault_scenario.h"

namespace nearcut::simulation {
namespace {

constexpr std::uint64_t kSeed = 1;
constexpr double kSlowdown = 5;

Status run_to_end(World& world) {
  world.run_clients(/*deadline=*/1h);
  if (world.get_violation()) {
    return make_error(ErrorCode::internal, "{}", *world.get_violation());
  }
  return {};
}

/// Node `slow_indices[i]` is slow from second i until the next node's turn.
Result<double> measure_scan_seconds(const ClusterShape& cluster, const JobShape& job,
                                    const std::vector<std::size_t>& slow_indices) {
  World world(cluster, kSeed);
  world.add_client(job);
  for (std::size_t turn = 0; turn < slow_indices.size(); ++turn) {
    world.events.schedule_at(turn * 1s, [&world, slow_index = slow_indices[turn]] {
      for (const std::unique_ptr<Node>& node : world.nodes) {
        node->cpu_slowdown = node->get_index() == slow_index ? kSlowdown : 1;
      }
    });
  }
  NEARCUT_RETURN_IF_ERROR(run_to_end(world));
  return to_seconds(world.events.get_time());
}

}  // namespace

Result<Figures> run_slow_node(ClusterShape cluster) {
  constexpr std::int64_t kTasksPerNode = 96;
  cluster.storage_thread_count = 1;
  cluster.disk_bytes_per_second = 1e12;
  const auto node_count = static_cast<std::int64_t>(cluster.storage_node_count);
  const double ideal_factor = 1 / (1 - (1 - 1 / kSlowdown) / static_cast<double>(node_count));
  Figures figures;
  for (const auto& [name, task_count] :
       {std::pair("tiled", std::int64_t{16}), {"single_segment", kTasksPerNode * node_count}}) {
    // The merges of all tasks take a tenth of one node's time.
    JobShape job{.segment_count = kTasksPerNode * node_count / task_count,
                 .tasks_per_segment = task_count,
                 .partial_bytes = 16 * kMebibyte / cluster.storage_node_count};
    job.cut_index = job.stages.size();
    NEARCUT_ASSIGN_OR_RETURN(const double healthy_seconds, measure_scan_seconds(cluster, job, {}));
    for (const auto& slow_indices :
         std::vector<std::vector<std::size_t>>{{0}, {1}, {2}, {3}, {0, 1, 2, 3}}) {
      NEARCUT_ASSIGN_OR_RETURN(const double seconds,
                               measure_scan_seconds(cluster, job, slow_indices));
      double& figure = figures[fmt::format("{}_{}_time_over_ideal", name,
                                           slow_indices.size() == 1 ? "fixed" : "changing")];
      figure = std::max(figure, seconds / (ideal_factor * healthy_seconds));
    }
  }
  return figures;
}

Result<Figures> run_small_queries(const ClusterShape& cluster) {
  constexpr int kWarmUpCount = 100;
  constexpr int kMeasuredCount = 1000;
  constexpr Time kArrivalInterval = 20ms;
  const std::map<std::string, std::function<void(World&)>> faults = {
      {"none", [](World&) {}},
      {"pause", [](World& world) { inject_fault(world, Fault::pause, *world.nodes[0]); }},
      {"partition", [](World& world) { inject_fault(world, Fault::partition, *world.nodes[0]); }},
      {"slow_cpu", [](World& world) { inject_fault(world, Fault::slow_cpu, *world.nodes[0]); }},
      {"blocked_disk", [](World& world) { world.nodes[0]->disk.bytes_per_second = 1e3; }},
      {"busy_disks", [](World& world) {
         for (const std::unique_ptr<Node>& node : world.nodes) {
           node->disk.bytes_per_second = 5e7;
         }
       }}};
  Figures figures;
  for (const auto& [name, inject] : faults) {
    World world(cluster, kSeed);
    world.events.schedule_at(kWarmUpCount * kArrivalInterval,
                             std::bind_front(inject, std::ref(world)));
    for (int index = 0; index < kWarmUpCount + kMeasuredCount; ++index) {
      // Every tenth query is a point series.
      world.add_client({.is_small = true,
                        .tasks_per_segment = index % 10 == 0 ? 32 : 2,
                        .task_input_bytes = 2'000'000,
                        .partial_bytes = 16 * kKibibyte,
                        .result_frame_bytes = 8 * kKibibyte},
                       {index * kArrivalInterval});
    }
    NEARCUT_RETURN_IF_ERROR(run_to_end(world));
    std::vector<Time> latencies;
    std::int64_t hedged_count = 0;
    std::int64_t task_count = 0;
    for (const std::unique_ptr<Client>& client : std::span(world.clients).last(kMeasuredCount)) {
      latencies.push_back(client->get_elapsed_time());
      hedged_count += client->get_outcome()->statistics.hedged_task_count;
      task_count += client->get_job()->get_shape().tasks_per_segment;
    }
    std::ranges::sort(latencies);
    figures[name + "_p99_ms"] = 1000 * to_seconds(latencies[kMeasuredCount * 99 / 100]);
    figures[name + "_max_ms"] = 1000 * to_seconds(latencies.back());
    figures[name + "_hedged_fraction"] =
        static_cast<double>(hedged_count) / static_cast<double>(task_count);
  }
  return figures;
}

}  // namespace nearcut::simulation
