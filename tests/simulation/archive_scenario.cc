#include "simulation/archive_scenario.h"

#include <cmath>
#include <unordered_set>

namespace nearcut::simulation {
namespace {

constexpr int kQueryCount = 40;
constexpr std::int64_t kRunLength = 4;

/// One-core storage nodes with 1 GiB of memory and half as much page cache.
ClusterShape make_cluster(const ArchiveLoad& load) {
  return {.storage_node_count = load.storage_node_count,
          .compute_node_count = std::max<std::size_t>(3, load.storage_node_count / 2),
          .storage_thread_count = 1,
          .disk_bytes_per_second = 150 * kMebibyte,
          .page_cache_bytes = 512 * kMebibyte,
          .options = {.work_pool_bytes = 280 * kMebibyte,
                      .combine_pool_bytes = 220 * kMebibyte,
                      .checkpoint_pool_bytes = 110 * kMebibyte,
                      .result_pool_bytes = 130 * kMebibyte}};
}

IndexRange draw_range(RandomSource& random, IndexRange axis, int min_percent) {
  const double fraction = static_cast<double>(random.draw_integer(min_percent, 100)) / 100;
  return select_range(axis, fraction, random.draw_integer(axis.begin, axis.end));
}

ArchiveBox draw_regional_box(RandomSource& random, const ArchiveBox& archive, int query_index) {
  const std::int64_t height = archive.lat.size() * 2 / 15;
  const std::int64_t width = archive.lon.size() / 8;
  const std::int64_t south = archive.lat.size() / 6 + query_index / 8 * height;
  return {draw_range(random, archive.days, 50),
          draw_range(random, shift_range({0, height}, south), 75),
          draw_range(random, shift_range({0, width}, query_index % 8 * width), 55)};
}

ArchiveBox draw_overlapping_box(RandomSource& random, const ArchiveBox& archive, int query_index,
                                std::uint64_t seed) {
  const double fraction =
      std::min(1.0, 0.02 * std::pow((query_index + 0.5) / kQueryCount, -1 / 1.1));
  const double time_fraction =
      std::pow(fraction, static_cast<double>(random.draw_integer(0, 40)) / 100);
  const double region_rank = std::pow(17, static_cast<double>(random.draw_integer(0, 99)) / 100);
  RandomSource region(mix_hash(seed, static_cast<std::uint64_t>(region_rank)));
  const auto draw_side = [&](IndexRange axis) {
    const std::int64_t centre = region.draw_integer(0, axis.end);
    return select_range(axis, std::sqrt(fraction / time_fraction),
                        centre + random.draw_integer(0, archive.lat.size() / 10));
  };
  return {select_range(archive.days, time_fraction, random.draw_integer(0, archive.days.end)),
          draw_side(archive.lat), draw_side(archive.lon)};
}

/// Like the placement map, this deals consecutive runs to consecutive groups.
std::array<std::size_t, 2> locate_replicas(const SegmentPosition& position,
                                           const ArchiveBox& archive, std::size_t node_count) {
  const std::size_t run_index = position.time / kRunLength * (archive.get_tile_count() + 7) +
                                position.lat * archive.get_tiles_per_row() + position.lon;
  const std::size_t first = run_index % node_count;
  const std::size_t second =
      (first + 1 + run_index / node_count % 9 * 37 % (node_count - 1)) % node_count;
  return (position.time + position.lat + position.lon) % 2 == 0 ? std::array{first, second}
                                                                : std::array{second, first};
}

Figures compute_figures(const World& world) {
  double disk_bytes = 0;
  double bytes_per_second = 0;
  double busy_seconds = 0;
  for (std::size_t index = 0; index < world.shape.storage_node_count; ++index) {
    const Node& node = *world.nodes[index];
    disk_bytes += node.disk.total_bytes;
    bytes_per_second += node.disk.bytes_per_second;
    busy_seconds += node.disk.total_bytes / node.disk.bytes_per_second +
                    to_seconds(node.page_cache.get_seek_time());
  }
  std::vector<Time> latencies;
  std::int64_t hedged_task_count = 0;
  for (const auto& client : world.clients) {
    latencies.push_back(client->get_elapsed_time());
    hedged_task_count += client->get_outcome()->statistics.hedged_task_count;
  }
  std::ranges::sort(latencies);
  const double seconds = to_seconds(world.events.get_time());
  const double needed_bytes = count_needed_bytes(world.clients, world.shape.steps_per_task);
  return {{"seconds", seconds},
          {"disk_efficiency", needed_bytes / bytes_per_second / seconds},
          {"busy_fraction",
           busy_seconds / seconds / static_cast<double>(world.shape.storage_node_count)},
          {"read_over_needed", disk_bytes / needed_bytes},
          {"median_over_total", to_seconds(latencies[latencies.size() / 2]) / seconds},
          {"hedged_task_count", static_cast<double>(hedged_task_count)}};
}

}  // namespace

ArchiveBox make_archive(std::size_t storage_node_count, std::int64_t day_count) {
  const std::int64_t height =
      kTileDegrees * std::llround(1.5 * std::sqrt(static_cast<double>(storage_node_count)));
  return {{0, day_count}, {0, height}, {0, 2 * height}};
}

IndexRange select_range(IndexRange axis, double fraction, std::int64_t centre) {
  const std::int64_t size = std::llround(std::ceil(static_cast<double>(axis.size()) * fraction));
  return shift_range({0, size}, std::clamp(centre - size / 2, axis.begin, axis.end - size));
}

double count_needed_bytes(std::span<const std::unique_ptr<Client>> clients,
                          std::int64_t step_count) {
  std::unordered_set<std::uint64_t> block_ids;
  double byte_count = 0;
  for (const auto& client : clients) {
    const ArchiveBox& box = *client->get_job()->get_shape().box;
    for (std::int64_t tile = 0; tile < box.get_tile_count(); ++tile) {
      for (std::int64_t step = 0; step < box.get_tasks_per_tile() * step_count; ++step) {
        for (const StoredBlock& block :
             box.list_blocks({tile, step / step_count}, step % step_count, step_count)) {
          byte_count += block_ids.insert(block.id).second ? block.byte_count : 0;
        }
      }
    }
  }
  return byte_count;
}

JobShape make_archive_job(const ArchiveBox& box, double resolution) {
  constexpr double kPartialBytesPerCell = 16;
  const double tile_cell_count = static_cast<double>(box.lat.size() * box.lon.size()) /
                                 static_cast<double>(box.get_tile_count()) / resolution /
                                 resolution;
  const auto partial_bytes = static_cast<std::size_t>(kPartialBytesPerCell * tile_cell_count);
  return {.segment_count = box.get_tile_count(),
          .tasks_per_segment = box.get_tasks_per_tile(),
          .task_input_bytes =
              box.get_selected_bytes() / box.get_tile_count() / box.get_tasks_per_tile(),
          .stages = {{0.2, 0.08}, {1.1, 0.02}, {0.7, 0.08}, {0.11, 0.02}},
          .partial_bytes = partial_bytes,
          .can_share_scans = true,
          .result_frame_bytes = partial_bytes * 3 / 4,
          .work_memory_bytes = 2 * kMebibyte,
          .box = box};
}

Result<Figures> measure_archive_load(const ArchiveLoad& load) {
  World world(make_cluster(load), load.seed);
  world.nodes.front()->disk.bytes_per_second /= load.disk_slowdown;
  const ArchiveBox archive = make_archive(load.storage_node_count, load.day_count);
  RandomSource random(load.seed);
  for (int index = 0; index < kQueryCount; ++index) {
    const ArchiveBox box = load.is_overlapping
                               ? draw_overlapping_box(random, archive, index, load.seed)
                               : draw_regional_box(random, archive, index);
    JobShape job = make_archive_job(box, random.draw_choice({0.25, 0.5, 0.5, 1.0, 2.0}));
    job.user = fmt::format("user-{}", index);
    job.locate_replicas = [=](TaskId task) {
      return locate_replicas(box.locate_segment(task), archive, load.storage_node_count);
    };
    world.add_client(job, {random.draw_time(0s, load.arrival_period)});
  }
  world.run_clients(1h);
  if (world.get_violation()) {
    return make_error(ErrorCode::internal, "{}", *world.get_violation());
  }
  return compute_figures(world);
}

Result<Figures> run_archive(const ScenarioSize& size) {
  const std::size_t storage_node_count = size.node_count * 2 / 3;
  const std::size_t seed_count = std::max<std::size_t>(1, 32 / storage_node_count);
  Figures means;
  for (auto [name, load] : {std::pair("overlapping", ArchiveLoad()),
                            {"regional", {.is_overlapping = false}},
                            {"staggered", {.arrival_period = 20s}},
                            {"slow_disk", {.disk_slowdown = 5}}}) {
    load.storage_node_count = storage_node_count;
    load.day_count = std::llround(static_cast<double>(load.day_count) * size.work_fraction);
    for (; load.seed <= seed_count; ++load.seed) {
      NEARCUT_ASSIGN_OR_RETURN(const Figures figures, measure_archive_load(load));
      for (const auto& [figure, value] : figures) {
        means[fmt::format("{}_{}", name, figure)] += value / static_cast<double>(seed_count);
      }
    }
  }
  return means;
}

}  // namespace nearcut::simulation
