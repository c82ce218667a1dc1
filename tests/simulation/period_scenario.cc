#include "simulation/period_scenario.h"

#include <fmt/format.h>

#include <cmath>

#include "simulation/world.h"

namespace nearcut::simulation {
namespace {

constexpr std::size_t kPartitionCount = 8;
constexpr double kTileCount = 1800;
constexpr std::int64_t kRunsPerTile = 41;
constexpr std::uint64_t kTileBytes = 11'128'320'000;
constexpr double kStoredRatio = 0.188;
constexpr double kNanosecondsPerByte = 0.15;

/// The division of one spatial tile. Sizes are those of packed partials and compressed frames.
struct Division {
  std::string_view name;
  std::int64_t segment_count = 1;
  std::int64_t tasks_per_segment = 1;
  bool has_edge_partials = false;
  std::size_t partial_bytes = 0;
  std::size_t result_bytes = 0;
};

/// Those that end in "split" have tasks for the periods of one result segment only, like 0.2.0.
constexpr std::array<Division, 5> kDivisions = {{
    {"whole_coarse", 1, kRunsPerTile, false, 1'700, 600},
    {"monthly_coarse", 1, kRunsPerTile, false, 30'000, 65'000},
    {"monthly_coarse_split", kRunsPerTile, 2, false, 16'000, 65'000},
    {"monthly_fine", 2 * kRunsPerTile - 1, 2, true, 150'000, 10'000'000},
    {"monthly_fine_split", 240, 2, false, 150'000, 10'000'000},
}};

/// The machines of the full-size measurement, with a budget of 2 GiB.
ClusterShape make_cluster(const ScenarioSize& size) {
  return {.storage_node_count = size.node_count * 2 / 3,
          .compute_node_count = kPartitionCount,
          .storage_thread_count = 1,
          .compute_thread_count = 4,
          .disk_bytes_per_second = 2e9,
          .node_link_bytes_per_second = 60e6,
          .client_link_bytes_per_second = 538e6,
          .packet_time = 8500ns,
          .message_byte_time = 49ns,
          .options = {.work_pool_bytes = 600 * kMebibyte,
                      .combine_pool_bytes = 480 * kMebibyte,
                      .checkpoint_pool_bytes = 240 * kMebibyte,
                      .result_pool_bytes = 260 * kMebibyte}};
}

JobShape make_partition(const Division& division, std::int64_t tile_count) {
  const std::int64_t tasks_per_tile = division.has_edge_partials
                                          ? kRunsPerTile
                                          : division.segment_count * division.tasks_per_segment;
  return {.segment_count = division.has_edge_partials ? 2 * kRunsPerTile * tile_count - 1
                                                      : division.segment_count * tile_count,
          .tasks_per_segment = division.tasks_per_segment,
          .has_edge_partials = division.has_edge_partials,
          .task_input_bytes = kTileBytes / tasks_per_tile,
          .stages = {{kStoredRatio, kNanosecondsPerByte}},
          .partial_bytes = division.partial_bytes,
          .result_frame_bytes = division.result_bytes / division.segment_count,
          .cut_index = 1};
}

Result<Figures> measure_division(const ScenarioSize& size, const Division& division) {
  World world(make_cluster(size), size.seed);
  JobShape job = make_partition(
      division,
      std::max<std::int64_t>(1, std::llround(kTileCount * size.work_fraction / kPartitionCount)));
  job.group_id = "partitions";
  for (std::size_t index = 0; index < kPartitionCount; ++index) {
    world.add_client(job);
  }
  world.run_clients(1h);
  if (world.get_violation()) {
    return make_error(ErrorCode::internal, "{}", *world.get_violation());
  }
  const double cpu_seconds = 1e-9 * kNanosecondsPerByte * job.get_input_bytes() * kPartitionCount /
                             static_cast<double>(world.shape.storage_node_count);
  Figures figures = {
      {"seconds", to_seconds(world.events.get_time())},
      {"limit_seconds",
       std::max(cpu_seconds, job.get_result_bytes() / world.shape.node_link_bytes_per_second)}};
  for (const auto& client : world.clients) {
    const JobStatistics& statistics = client->get_outcome()->statistics;
    figures["tasks"] += static_cast<double>(statistics.task_counts_by_cut.back());
  }
  for (const auto& node : world.nodes) {
    figures["network_gigabytes"] += 1e-9 * node->incoming_link.total_bytes;
    figures["gateway_messages"] +=
        node->is_compute_node() ? static_cast<double>(node->figures.control_message_count) : 0;
  }
  return figures;
}

}  // namespace

Result<Figures> measure_period_means(const ScenarioSize& size) {
  Figures all_figures;
  for (const Division& division : kDivisions) {
    NEARCUT_ASSIGN_OR_RETURN(const Figures figures, measure_division(size, division));
    for (const auto& [name, value] : figures) {
      all_figures[fmt::format("{}.{}", division.name, name)] = value;
    }
  }
  return all_figures;
}

}  // namespace nearcut::simulation
