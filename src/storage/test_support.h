#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstring>
#include <filesystem>
#include <random>
#include <string>
#include <vector>

#include "base/hash.h"
#include "base/result_test_support.h"
#include "grid/time_segments.h"
#include "storage/segment_store.h"
#include "storage/shard_writer.h"
#include "storage/test_shard_output.h"
#include "storage/zarr_metadata.h"

namespace nearcut::storage_test {

MATCHER_P2(FailsWith, code, message_part, "") {
  *result_listener << (arg ? "which succeeded" : arg.error().message);
  return !arg && arg.error().code == code &&
         arg.error().message.find(message_part) != std::string::npos;
}

inline std::int64_t draw_integer(std::mt19937_64& random, std::int64_t inclusive_min,
                                 std::int64_t inclusive_max) {
  return inclusive_min + static_cast<std::int64_t>(random() % (inclusive_max - inclusive_min + 1));
}

inline std::shared_ptr<const Axis> make_regular_axis(std::int64_t size, double spacing = 1) {
  auto axis = std::make_shared<Axis>();
  for (std::int64_t index = 0; index < size; ++index) {
    axis->values.push_back(static_cast<double>(index) * spacing);
  }
  return axis;
}

/// The extents end at `extent_ends`, and have the generations "g0", "g1" and so on.
inline Dataset make_dataset(const std::vector<std::int64_t>& extent_ends, std::int64_t lat_count,
                            std::int64_t lon_count, const SegmentLayout& layout,
                            const std::vector<DataType>& types, std::int64_t level_count = 1) {
  Dataset dataset{.name = "test", .uuid = "uuid-1", .layout = layout};
  dataset.grid = {Calendar::standard, make_regular_axis(extent_ends.back()),
                  make_regular_axis(level_count), make_regular_axis(lat_count),
                  make_regular_axis(lon_count)};
  for (const DataType type : types) {
    dataset.variables.push_back({.name = "variable", .stored_type = type, .packings = {Packing{}}});
  }
  std::int64_t begin = 0;
  for (const std::int64_t end : extent_ends) {
    dataset.extents.push_back({{begin, end}, fmt::format("g{}", dataset.extents.size())});
    begin = end;
  }
  return dataset;
}

struct CellIndex {
  std::size_t variable;
  std::int64_t time;
  std::int64_t level;
  std::int64_t lat;
  std::int64_t lon;
};

using CellFunction = std::function<ValueBits(const CellIndex&)>;

/// Random bits, with blocks of a constant value.
inline ValueBits get_pattern_bits(const CellIndex& cell) {
  if ((cell.time / 3 + cell.lat / 5 + cell.lon / 23) % 3 == 0) {
    return 0x0102030405060708;
  }
  return compute_crc32c(std::as_bytes(std::span(&cell, 1))) * 0x9e3779b97f4a7c15;
}

/// Returns the cells of `region`, dense and row-major.
inline std::string make_cells(const Dataset& dataset, std::size_t variable, const Region& region,
                              const CellFunction& get_bits = get_pattern_bits) {
  std::string cells;
  for (std::int64_t time = region.time.begin; time < region.time.end; ++time) {
    for (std::int64_t lat = region.lat.begin; lat < region.lat.end; ++lat) {
      for (std::int64_t lon = region.lon.begin; lon < region.lon.end; ++lon) {
        const ValueBits bits = get_bits(
            {variable, time, region.level_index, lat, wrap_index(lon, dataset.grid.lon->size())});
        cells.append(reinterpret_cast<const char*>(&bits),
                     get_element_bytes(dataset.variables[variable].stored_type));
      }
    }
  }
  return cells;
}

inline std::string make_shard(const Dataset& dataset, const ShardDescriptor& descriptor,
                              const CellFunction& get_bits = get_pattern_bits) {
  std::string shard;
  const std::optional<LayerRule> rule =
      choose_layer_rule(dataset, descriptor.key.variable_index, {});
  ShardWriter writer =
      get_value(ShardWriter::create(descriptor, make_memory_output(shard), /*spool=*/{}, rule));
  const std::string quality =
      rule ? make_cells(dataset, rule->quality_variable_index, descriptor.region, get_bits) : "";
  const std::string cells =
      make_cells(dataset, descriptor.key.variable_index, descriptor.region, get_bits);
  get_value(writer.add_cells(descriptor.region, make_dense_view(cells.data(), descriptor.region),
                             make_dense_view(quality.data(), descriptor.region)));
  get_value(writer.finish());
  return shard;
}

inline std::vector<ShardDescriptor> list_shards(const Dataset& dataset) {
  const std::int64_t tile_count = get_tile_count(dataset);
  std::vector<ShardDescriptor> shards;
  for (const TimeSegment& segment : list_time_segments(dataset, {0, get_step_count(dataset)})) {
    for (std::int64_t tile = 0; tile < tile_count; ++tile) {
      const auto position = get_segment_position(dataset, segment.position * tile_count + tile);
      for (const TimeExtent& extent : find_extents(dataset, segment.time)) {
        for (std::size_t variable = 0; variable < dataset.variables.size(); ++variable) {
          if (find_stored_type(dataset, extent, variable)) {
            shards.push_back(describe_shard(dataset, variable, position, extent));
          }
        }
      }
    }
  }
  return shards;
}

/// A store in a temporary directory.
class TestStore {
 public:
  explicit TestStore(int disk_count = 1) { reopen_store(disk_count); }
  ~TestStore() {
    close_store();
    std::filesystem::remove_all(directory);
  }

  void close_store() {
    store.reset();
    disks.reset();
  }

  void reopen_store(int disk_count) {
    close_store();
    std::vector<std::filesystem::path> directories;
    for (int disk = 0; disk < disk_count; ++disk) {
      directories.push_back(directory / std::to_string(disk));
    }
    disks = get_value(DiskSet::open(directories, "node"));
    store = std::make_unique<SegmentStore>(*disks, SegmentStoreOptions{.cache_file_count = 8});
  }

  void write_dataset(const Dataset& dataset, const CellFunction& get_bits = get_pattern_bits) {
    std::vector<StagedShard> staged;
    for (const ShardDescriptor& descriptor : list_shards(dataset)) {
      staged.push_back(
          get_value(store->stage_shard(as_byte_span(make_shard(dataset, descriptor, get_bits)))));
    }
    get_value(store->commit_shards(staged));
  }

  /// Returns the path on the first disk.
  [[nodiscard]] std::filesystem::path get_path(const ShardKey& key) const {
    return directory / "0/shards" / key.dataset_uuid / key.generation /
           std::to_string(key.variable_index) / format_zarr_chunk_key(key.position);
  }

  const std::filesystem::path directory =
      testing::TempDir() + "nearcut-store-" + generate_random_hex(8);
  std::optional<DiskSet> disks;
  std::unique_ptr<SegmentStore> store;
};

}  // namespace nearcut::storage_test
