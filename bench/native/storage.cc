// Measures the storage layer alone on synthetic data. docs/operations/performance.md describes its
// use.

#include <fcntl.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <chrono>
#include <ctime>
#include <thread>

#include "base/hash.h"
#include "scan/segment_reader.h"
#include "storage/codec/chunk_codec.h"
#include "storage/segment_store.h"
#include "storage/shard_chunks.h"
#include "storage/synthetic_dataset.h"
#include "stream/buffer_storage.h"

namespace nearcut {
namespace {

struct BenchmarkOptions {
  std::filesystem::path directory = std::filesystem::temp_directory_path();
  std::int64_t day_count = 64;
  double resolution = 0.1;
  std::vector<std::int64_t> segment_shape;
  std::vector<std::int64_t> chunk_shape;
  std::int64_t batch_size = 1;
  int thread_count = 1;
  int repeat_count = 9;
};

struct Timing {
  double cpu_seconds = 0;
  double elapsed_seconds = 0;
};

class LocalReplicas final : public ReplicaAccess {
 public:
  explicit LocalReplicas(SegmentStore& store) : store_(store) {}
  SegmentStore* find_local_store(const SegmentPosition&) override { return &store_; }
  void report_bad_shard(const ShardDescriptor&, const Error& error) override { error_ = error; }
  Result<Block> read_remote(const SegmentPosition&, ByteSpan) override {
    return tl::make_unexpected(error_);
  }

 private:
  SegmentStore& store_;
  Error error_;
};

class StorageBenchmark {
 public:
  StorageBenchmark(const BenchmarkOptions& options, Dataset dataset, SegmentStore& store)
      : options_(options), dataset_(std::make_shared<Dataset>(std::move(dataset))), store_(store) {}

  Status run_phases() {
    const std::int64_t segment_count = get_segment_id(
        *dataset_,
        {.time = divide_rounding_up(options_.day_count, dataset_->layout.segment_shape.time)});
    const auto write_batch = [&](std::int64_t index) {
      return write_segments(
          intersect_ranges(get_block_cells(index, options_.batch_size), {0, segment_count}));
    };
    const auto scan = std::bind_front(&StorageBenchmark::scan_segment, this);
    NEARCUT_ASSIGN_OR_RETURN(
        const Timing write,
        time_items(divide_rounding_up(segment_count, options_.batch_size), write_batch));
    std::vector<Timing> scans(options_.repeat_count);
    for (Timing& timing : scans) {
      NEARCUT_ASSIGN_OR_RETURN(timing, time_items(segment_count, scan));
    }
    std::ranges::sort(scans, {}, &Timing::cpu_seconds);
    NEARCUT_RETURN_IF_ERROR(
        time_items(segment_count, std::bind_front(&StorageBenchmark::time_stages, this)));
    NEARCUT_ASSIGN_OR_RETURN(const double stored_bytes, evict_page_cache());
    NEARCUT_ASSIGN_OR_RETURN(const Timing cold, time_items(segment_count, scan));

    const Grid& grid = dataset_->grid;
    const double gigabytes = 3e-9 * grid.time->size() * grid.lat->size() * grid.lon->size();
    fmt::print(
        R"({{"compression_ratio": {:.2f}, "write_gigabytes_per_cpu_second": {:.3f}, )"
        R"("write_segments_per_second": {:.1f}, "scan_gigabytes_per_cpu_second": {:.2f}, )"
        R"("slowest_scan": {:.2f}, "fastest_scan": {:.2f}, )"
        R"("cold_stored_gigabytes_per_second": {:.2f}, "cold_gigabytes_per_cpu_second": {:.2f}, )"
        R"("stages": {{"page_cache_read": {:.1f}, "checksum": {:.1f}, "decompression": {:.2f}}}}})"
        "\n",
        gigabytes * 1e9 / stored_bytes, gigabytes / write.cpu_seconds,
        segment_count / write.elapsed_seconds, gigabytes / scans[scans.size() / 2].cpu_seconds,
        gigabytes / scans.back().cpu_seconds, gigabytes / scans.front().cpu_seconds,
        stored_bytes / 1e9 / cold.elapsed_seconds, gigabytes / cold.cpu_seconds,
        gigabytes / stage_seconds_[0], gigabytes / stage_seconds_[1],
        gigabytes / stage_seconds_[2]);
    return {};
  }

 private:
  /// Calls `process` for each index below `item_count`, on all threads.
  Result<Timing> time_items(std::int64_t item_count,
                            const std::function<Status(std::int64_t)>& process) const {
    const std::clock_t cpu_start = std::clock();
    const auto start = std::chrono::steady_clock::now();
    std::atomic<std::int64_t> next_index = 0;
    std::vector<Status> statuses(options_.thread_count);
    std::vector<std::jthread> threads;
    for (Status& status : statuses) {
      threads.emplace_back([&] {
        for (std::int64_t index = next_index++; status && index < item_count;
             index = next_index++) {
          status = process(index);
        }
      });
    }
    threads.clear();
    for (const Status& status : statuses) {
      NEARCUT_RETURN_IF_ERROR(status);
    }
    return Timing{static_cast<double>(std::clock() - cpu_start) / CLOCKS_PER_SEC,
                  std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count()};
  }

  Status write_segments(IndexRange segment_ids) {
    std::vector<StagedShard> shards;
    for (std::int64_t segment_id = segment_ids.begin; segment_id < segment_ids.end; ++segment_id) {
      const auto create_writer = [&](std::size_t variable_index) -> Result<ShardWriter> {
        const ShardDescriptor shard =
            describe_shard(*dataset_, variable_index, get_segment_position(*dataset_, segment_id),
                           dataset_->extents[0]);
        NEARCUT_ASSIGN_OR_RETURN(StagedShard staged, store_.stage_shard(shard.key));
        StagedShard& file = shards.emplace_back(std::move(staged));
        return ShardWriter::create(
            shard, file.get_output(), file.get_spool(),
            choose_layer_rule(*dataset_, variable_index, dataset_->extents[0]));
      };
      NEARCUT_ASSIGN_OR_RETURN(ShardWriter sst, create_writer(0));
      NEARCUT_ASSIGN_OR_RETURN(ShardWriter quality_level, create_writer(1));
      NEARCUT_RETURN_IF_ERROR(write_synthetic_segment(
          {.seed = 1, .lat_count = dataset_->grid.lat->size()}, sst, quality_level));
    }
    return store_.commit_shards(shards);
  }

  /// Reads as a task of the main job does, with the constraint `quality_level >= 4`.
  Status scan_segment(std::int64_t segment_id) {
    const Region region =
        get_segment_region(*dataset_, get_segment_position(*dataset_, segment_id));
    const ValueConstraint constraint{1, 4, 127};
    const auto reader = create_segment_reader({dataset_, {0, 1}, {constraint}},
                                              std::make_shared<LocalReplicas>(store_));
    const std::int64_t row_count = dataset_->layout.chunk_shape.lat;
    const std::int64_t cell_count = row_count * get_row_stride(region.lon.size());
    const Block sst(cell_count * sizeof(std::int16_t));
    const Block quality_level(cell_count);
    const std::array destinations = {sst.data(), quality_level.data()};
    std::ignore = reader->enable_selection(constraint);
    NEARCUT_RETURN_IF_ERROR(reader->open_region(region));
    for (std::int64_t time_index = region.time.begin; time_index < region.time.end; ++time_index) {
      for (std::int64_t row = region.lat.begin; row < region.lat.end; row += row_count) {
        NEARCUT_RETURN_IF_ERROR(reader->read_rows(
            time_index, intersect_ranges({row, row + row_count}, region.lat), destinations));
      }
    }
    return {};
  }

  /// Times the read, the checksum, and the decompression into rows of every chunk that is not
  /// constant.
  Status time_stages(std::int64_t segment_id) {
    const BlockShape& shape = dataset_->layout.chunk_shape;
    const Region cells{{0, shape.time}, 0, {0, shape.lat}, {0, shape.lon}};
    std::array<double, kStageCount> seconds{};
    for (const std::size_t variable_index : {0, 1}) {
      const ShardDescriptor shard =
          describe_shard(*dataset_, variable_index, get_segment_position(*dataset_, segment_id),
                         dataset_->extents[0]);
      NEARCUT_ASSIGN_OR_RETURN(const auto file, store_.open_shard(shard.key));
      const Block buffer = allocate_padded_block(get_max_stored_chunk_bytes(shard));
      const Block planes = allocate_padded_block(shard.get_chunk_bytes());
      const Block rows(shard.get_chunk_bytes());
      auto start_time = std::chrono::steady_clock::now();
      const auto end_stage = [&](std::size_t stage_index) {
        const auto now = std::chrono::steady_clock::now();
        seconds[stage_index] +=
            std::chrono::duration<double>(now - std::exchange(start_time, now)).count();
      };
      const ShardMetadata& metadata = file->get_metadata();
      ShardInput input = file->get_input();
      input.read_at = [&](std::uint64_t offset, MutableByteSpan stored) {
        end_stage(1);
        Status status = file->read_at(offset, stored);
        end_stage(0);
        return status;
      };
      for (std::int64_t index = 0; index < metadata.grid.get_chunk_count(); ++index) {
        if (metadata.is_constant(index)) {
          continue;
        }
        NEARCUT_ASSIGN_OR_RETURN(const ByteSpan frame,
                                 read_chunk_frames(input, metadata, index, buffer.data()));
        end_stage(1);
        NEARCUT_ASSIGN_OR_RETURN(
            const ChunkValues values,
            decode_chunk(frame, get_element_bytes(shard.type), planes.get_bytes()));
        copy_cells(values, cells, cells, rows.data(), shape.lon);
        end_stage(2);
      }
    }
    for (std::size_t index = 0; index < kStageCount; ++index) {
      stage_seconds_[index] += seconds[index];
    }
    return {};
  }

  /// Returns the size of the evicted files.
  Result<std::uint64_t> evict_page_cache() const {
    std::uint64_t stored_bytes = 0;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(options_.directory)) {
      if (entry.is_regular_file()) {
        NEARCUT_ASSIGN_OR_RETURN(const File file, File::open(entry.path(), O_RDONLY));
        ::posix_fadvise(file.get_descriptor(), 0, 0, POSIX_FADV_DONTNEED);
        stored_bytes += entry.file_size();
      }
    }
    return stored_bytes;
  }

  static constexpr std::size_t kStageCount = 3;

  std::array<std::atomic<double>, kStageCount> stage_seconds_{};
  const BenchmarkOptions& options_;
  const std::shared_ptr<const Dataset> dataset_;
  SegmentStore& store_;
};

std::optional<BlockShape> to_shape(const std::vector<std::int64_t>& sizes) {
  return sizes.empty() ? std::nullopt : std::optional(BlockShape{sizes[0], sizes[1], sizes[2]});
}

Status run_benchmark(const BenchmarkOptions& options) {
  NEARCUT_ASSIGN_OR_RETURN(
      Dataset dataset, describe_synthetic_dataset(options.day_count, options.resolution, /*seed=*/1,
                                                  to_shape(options.segment_shape)));
  dataset.uuid = "benchmark";
  dataset.extents = {{{0, options.day_count}, "first"}};
  dataset.layout.chunk_shape = to_shape(options.chunk_shape).value_or(dataset.layout.chunk_shape);
  NEARCUT_ASSIGN_OR_RETURN(const DiskSet disks, DiskSet::open({options.directory}, "benchmark"));
  SegmentStore store(disks);
  return StorageBenchmark(options, std::move(dataset), store).run_phases();
}

}  // namespace
}  // namespace nearcut

int main(int argc, char** argv) {
  nearcut::BenchmarkOptions options;
  CLI::App app("Writes synthetic segments, then scans them from the page cache and from the disk.");
  app.add_option("--directory", options.directory, "Where the temporary store is created")
      ->check(CLI::ExistingDirectory);
  app.add_option("--days", options.day_count);
  app.add_option("--resolution", options.resolution);
  app.add_option("--segment-shape", options.segment_shape)->delimiter(',')->expected(3);
  app.add_option("--chunk-shape", options.chunk_shape)->delimiter(',')->expected(3);
  app.add_option("--batch-size", options.batch_size, "Segments per commit")
      ->check(CLI::PositiveNumber);
  app.add_option("--threads", options.thread_count)->check(CLI::PositiveNumber);
  app.add_option("--repeats", options.repeat_count)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);

  options.directory /= "nearcut-benchmark-" + nearcut::generate_random_hex(8);
  const nearcut::Status status = nearcut::run_benchmark(options);
  std::filesystem::remove_all(options.directory);
  if (!status) {
    fmt::print(stderr, "{}\n", status.error().message);
  }
  return status ? 0 : 1;
}
