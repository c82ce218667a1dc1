// Compares the methods of ReadAheadOptions. Usage: cold_read_benchmark DIRECTORY DAY_COUNT

#include <fcntl.h>
#include <sys/resource.h>

#include <atomic>
#include <chrono>
#include <ctime>
#include <fstream>
#include <thread>

#include "storage/read_ahead.h"
#include "storage/segment_reader.h"
#include "storage/segment_store.h"
#include "storage/synthetic_dataset.h"
#include "stream/buffer_storage.h"

namespace nearcut {
namespace {

using Method = ReadAheadOptions::Method;

struct LocalReplicas final : ReplicaAccess {
  SegmentStore* find_local_store(const SegmentPosition&) override { return store.get(); }
  const ReadAheadOptions* get_read_ahead_options() const override { return &options; }
  void report_bad_shard(const ShardDescriptor&, const Error& error) override {
    throw std::runtime_error(error.message);
  }
  Result<Block> read_remote(const SegmentPosition&, ByteSpan) override { return {}; }

  std::unique_ptr<SegmentStore> store;
  ReadAheadOptions options;
};

void visit_segments(const Dataset& dataset, int thread_count,
                    const std::function<void(const SegmentPosition&)>& visit) {
  const std::int64_t segment_count = get_segment_id(
      dataset,
      {.time = divide_rounding_up(dataset.grid.time->size(), dataset.layout.segment_shape.time)});
  std::atomic<std::int64_t> next_id = 0;
  std::vector<std::jthread> threads;
  while (std::ssize(threads) < thread_count) {
    threads.emplace_back([&] {
      for (std::int64_t id = next_id++; id < segment_count; id = next_id++) {
        visit(get_segment_position(dataset, id));
      }
    });
  }
}

void write_segment(const Dataset& dataset, SegmentStore& store, const SegmentPosition& position) {
  std::vector<StagedShard> shards;
  const auto create_writer = [&](std::size_t variable_index) {
    const ShardDescriptor shard =
        describe_shard(dataset, variable_index, position, dataset.extents[0]);
    return ShardWriter::create(
               shard, shards.emplace_back(store.stage_shard(shard.key).value()).get_output())
        .value();
  };
  ShardWriter sst = create_writer(0);
  ShardWriter quality_level = create_writer(1);
  if (!write_synthetic_segment({.seed = 1, .lat_count = dataset.grid.lat->size()}, sst,
                               quality_level) ||
      !store.commit_shards(shards)) {
    throw std::runtime_error("cannot write a segment");
  }
}

void evict_page_cache(const std::filesystem::path& directory) {
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    ::posix_fadvise(File::open(entry.path(), O_RDONLY).value().get_descriptor(), 0, 0,
                    POSIX_FADV_DONTNEED);
  }
}

double get_disk_bytes() {
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  return 512.0 * static_cast<double>(usage.ru_inblock);
}

/// Scans the first `height` x `width` cells of each tile. Returns the selected GB per second and
/// per CPU second, and the disk bytes per selected byte.
std::array<double, 3> measure_scan(const std::shared_ptr<const Dataset>& dataset,
                                   const std::shared_ptr<LocalReplicas>& replicas, int thread_count,
                                   std::int64_t height, std::int64_t width) {
  const double start_bytes = get_disk_bytes();
  const std::clock_t start_cpu_time = std::clock();
  const auto start_time = std::chrono::steady_clock::now();
  std::atomic<double> gigabytes = 0;
  visit_segments(*dataset, thread_count, [&](const SegmentPosition& position) {
    Region region = get_segment_region(*dataset, position);
    region.lat.end = region.lat.begin + height;
    region.lon.end = region.lon.begin + width;
    const auto reader = create_segment_reader({dataset, {0, 1}, {{1, 4, 127}}}, replicas);
    const Block sst(get_max_buffer_cells(region) * sizeof(std::int16_t));
    const Block quality_level(get_max_buffer_cells(region));
    if (!reader->open_region(region) ||
        !for_each_buffer(region, [&](std::int64_t time_index, IndexRange lat) {
          return reader->read_rows(time_index, lat, std::array{sst.data(), quality_level.data()});
        })) {
      throw std::runtime_error("cannot read a segment");
    }
    gigabytes += 3e-9 * static_cast<double>(region.get_cell_count());
  });
  return {gigabytes /
              std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count(),
          gigabytes * CLOCKS_PER_SEC / static_cast<double>(std::clock() - start_cpu_time),
          (get_disk_bytes() - start_bytes) / 1e9 / gigabytes};
}

void run_benchmark(const std::filesystem::path& directory, std::int64_t day_count) {
  const auto dataset = std::make_shared<Dataset>(
      describe_synthetic_dataset(day_count, 0.1, /*seed=*/1, std::nullopt).value());
  dataset->uuid = "benchmark";
  dataset->extents = {{{0, day_count}, "first"}};
  const bool has_data = std::filesystem::exists(directory);
  const auto replicas = std::make_shared<LocalReplicas>();
  replicas->store = SegmentStore::open({.directories = {directory}}).value();
  if (!has_data) {
    visit_segments(*dataset, 8,
                   std::bind_front(write_segment, std::cref(*dataset), std::ref(*replicas->store)));
  }
  for (const auto& [thread_count, height, width] :
       {std::array{8, 600, 600}, {2, 600, 600}, {8, 300, 300}, {8, 100, 300}}) {
    fmt::print("{} threads, {}x{}:", thread_count, height, width);
    for (const ReadAheadOptions& options : {ReadAheadOptions{},
                                            {Method::advised},
                                            {Method::direct},
                                            {Method::direct, kMebibyte, 2}}) {
      replicas->options = options;
      replicas->store.reset();
      replicas->store = SegmentStore::open({.directories = {directory}}).value();
      evict_page_cache(directory);
      const auto cold = measure_scan(dataset, replicas, thread_count, height, width);
      const auto repeated = measure_scan(dataset, replicas, thread_count, height, width);
      fmt::print(" | {:.1f} {:.1f} {:.2f}, {:.0f} {:.1f}", cold[0], cold[1], cold[2], repeated[0],
                 repeated[1]);
    }
    fmt::print("\n");
  }
}

}  // namespace
}  // namespace nearcut

int main(int argc, char** argv) {
  if (argc != 3) {
    fmt::print(stderr, "Usage: cold_read_benchmark DIRECTORY DAY_COUNT\n");
    return 2;
  }
  nearcut::run_benchmark(argv[1], std::stoll(argv[2]));
}
