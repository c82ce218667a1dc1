#include "scan/segment_load.h"

#include <fcntl.h>

#include <cmath>

#include "storage/test_support.h"

namespace nearcut::storage_test {
namespace {

/// Has one shard of about 5 MB, with four chunk columns.
class SegmentLoadTest : public testing::Test {
 protected:
  void SetUp() override {
    if (local.disks->get_disks().front()->get_directory().get_cache_access() !=
        CacheAccess::nonblocking_calls) {
      GTEST_SKIP() << "the file system does not report its cached pages";
    }
    local.write_dataset(*scan.dataset);
    const File file = get_value(File::open(local.get_path(key), O_RDONLY));
    ASSERT_EQ(::posix_fadvise(file.get_descriptor(), 0, 0, POSIX_FADV_DONTNEED), 0);
    file_bytes = static_cast<std::int64_t>(get_value(file.get_size()));
  }

  std::int64_t load_columns(const std::vector<IndexRange>& lon_ranges) {
    SegmentLoad load;
    for (const IndexRange lon : lon_ranges) {
      load.add_regions(scan, key.position, {{{0, 24}, 0, {0, 100}, lon}});
    }
    return load.load_chunks(*local.store);
  }

  bool is_column_cached(std::int64_t column_index) {
    const std::int64_t offset = (2 * column_index + 1) * file_bytes / 8;
    return get_value(local.store->open_raw_shard(key)).is_cached({offset, offset + 1});
  }

  const ScanRequest scan{std::make_shared<Dataset>(make_dataset(
                             {24}, 100, 400, {{24, 100, 400}, {1, 100, 100}}, {DataType::float64})),
                         {0}};
  const ShardKey key = list_shards(*scan.dataset).front().key;
  TestStore local;
  std::int64_t file_bytes = 0;
};

TEST_F(SegmentLoadTest, LoadsOnlyTheChunksOfItsRegions) {
  EXPECT_NEAR(load_columns({{10, 20}, {250, 300}}), 0.5 * file_bytes, 0.25 * file_bytes);

  EXPECT_TRUE(is_column_cached(0));
  EXPECT_FALSE(is_column_cached(1));
  EXPECT_TRUE(is_column_cached(2));
  EXPECT_FALSE(is_column_cached(3));
}

TEST_F(SegmentLoadTest, LoadsAShardThatItsRegionsCoverOnce) {
  EXPECT_EQ(load_columns({{0, 150}, {250, 400}}), file_bytes);
  EXPECT_EQ(load_columns({{0, 400}}), 0);
}

TEST_F(SegmentLoadTest, LoadsHundredsOfRegionsOfOneStep) {
  std::vector<Region> regions;
  for (std::int64_t lon = 0; lon < 400; lon += 20) {
    for (std::int64_t time = 0; time < 24; ++time) {
      regions.push_back({{time, time + 1}, 0, {0, 100}, {lon, lon + 20}});
    }
  }
  SegmentLoad load;
  load.add_regions(scan, key.position, regions);

  EXPECT_EQ(load.load_chunks(*local.store), file_bytes);
}

TEST_F(SegmentLoadTest, LoadsOnlyTheUpperLayerForAMaskThatEqualsIt) {
  Dataset dataset = make_dataset({24}, 100, 400, {{24, 100, 400}, {1, 100, 100}},
                                 {DataType::float64, DataType::int8});
  dataset.uuid = "layered";
  dataset.variables[1].name = dataset.quality_variable_name = "quality";
  local.write_dataset(dataset, [random = std::mt19937_64(1)](const CellIndex& cell) mutable {
    return cell.variable == 0 ? random() : cell.lat % 2 * 4 + random() % 2;
  });
  std::vector<DiskFile> files;
  for (const ShardDescriptor& shard : list_shards(dataset)) {
    files.push_back(get_value(local.store->open_raw_shard(shard.key)));
    get_value(files.back().evict_cached_pages());
  }
  SegmentLoad load;
  load.add_regions({std::make_shared<Dataset>(dataset), {0, 1}, {{1, 4, HUGE_VAL, true}}}, {},
                   {{{0, 24}, 0, {0, 100}, {0, 400}}});

  const auto size = static_cast<std::int64_t>(files[0].get_size());
  EXPECT_NEAR(load.load_chunks(*local.store), 0.5 * size, 0.02 * size);
  EXPECT_FALSE(files[0].is_cached({size / 4, size / 4 + 1}));
  EXPECT_FALSE(files[1].is_cached({0, 1}));
}

TEST_F(SegmentLoadTest, IgnoresAMissingShard) {
  std::filesystem::remove(local.get_path(key));

  EXPECT_EQ(load_columns({{0, 400}}), 0);
  EXPECT_EQ(load_columns({{0, 100}}), 0);
}

}  // namespace
}  // namespace nearcut::storage_test
