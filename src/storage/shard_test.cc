#include <bit>
#include <cmath>

#include "storage/segment_layout.h"
#include "storage/synthetic_dataset.h"
#include "storage/test_support.h"

namespace nearcut::storage_test {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();

Result<ShardDescriptor> verify_bytes(const std::string& shard) {
  return verify_shard(make_memory_input(as_byte_span(shard)));
}

class ShardTest : public testing::Test {
 protected:
  const Dataset dataset =
      make_dataset({1, 2, 7, 12}, 7, 30, {{12, 8, 40}, {3, 4, 20}}, {DataType::int16});
  const ShardDescriptor descriptor = describe_shard(dataset, 0, {}, dataset.extents[2]);
  const ShardDescriptor merged = describe_shard(dataset, 0, {}, {{0, 12}, "merged"});
  const std::string shard = make_shard(dataset, descriptor);
  std::string output;

  Status merge_shards(const std::vector<std::string>& tails) {
    std::vector<ShardInput> inputs;
    for (const std::string& tail : tails) {
      inputs.push_back(make_memory_input(as_byte_span(tail)));
    }
    ShardWriter writer = get_value(ShardWriter::create(merged, make_memory_output(output)));
    NEARCUT_RETURN_IF_ERROR(writer.add_shards(inputs));
    NEARCUT_RETURN_IF_ERROR(writer.finish());
    return {};
  }

  std::vector<std::string> make_tails() const {
    std::vector<std::string> tails;
    for (const ShardDescriptor& tail : list_shards(dataset)) {
      tails.push_back(make_shard(dataset, tail));
    }
    return tails;
  }
};

TEST_F(ShardTest, TailShardStatesItsIdentityAndHoldsOnlyItsChunks) {
  EXPECT_EQ(get_value(verify_bytes(shard)), descriptor);
  EXPECT_EQ(descriptor.region, (Region{{2, 7}, 0, {0, 7}, {0, 30}}));
  EXPECT_EQ(get_value(read_shard_metadata(make_memory_input(as_byte_span(shard)))).chunks.size(),
            3U * 2 * 2);
  EXPECT_LE(shard.size(), get_max_shard_bytes(descriptor));
}

TEST_F(ShardTest, DetectsAChangeOfAnyByte) {
  for (std::size_t offset = 0; offset < shard.size(); ++offset) {
    std::string corrupt = shard;
    corrupt[offset] ^= static_cast<char>(1 << offset % 8);
    ASSERT_THAT(verify_bytes(corrupt), FailsWith(ErrorCode::data_loss, "")) << "offset=" << offset;
  }
}

TEST_F(ShardTest, DetectsEveryTruncationAndAnExtension) {
  for (std::size_t size = 0; size < shard.size(); ++size) {
    ASSERT_THAT(verify_bytes(shard.substr(0, size)), FailsWith(ErrorCode::data_loss, "truncated"));
  }
  EXPECT_THAT(verify_bytes(shard + '\0'), FailsWith(ErrorCode::data_loss, "extended"));
}

TEST_F(ShardTest, NamesAnUnknownFormatVersion) {
  std::string newer = shard;
  newer[8] = 2;
  EXPECT_THAT(verify_bytes(newer), FailsWith(ErrorCode::data_loss, "format_version=2"));
}

TEST_F(ShardTest, WriterRejectsPartialRepeatedAndMissingChunks) {
  ShardWriter writer = get_value(ShardWriter::create(descriptor, make_memory_output(output)));
  const auto add_region = [&](const Region& region) {
    return writer.add_cells(region, make_dense_view(make_cells(dataset, 0, region), region));
  };
  EXPECT_THAT(add_region({{3, 6}, 0, {0, 4}, {0, 19}}),
              FailsWith(ErrorCode::invalid_argument, "lon=0:19"));
  EXPECT_THAT(add_region({{0, 3}, 0, {0, 4}, {0, 20}}),
              FailsWith(ErrorCode::invalid_argument, "time=0:3"));
  get_value(add_region({{2, 3}, 0, {4, 7}, {20, 30}}));
  EXPECT_THAT(add_region({{2, 3}, 0, {4, 7}, {20, 30}}),
              FailsWith(ErrorCode::already_exists, "twice"));
  EXPECT_THAT(writer.finish(), FailsWith(ErrorCode::failed_precondition, "11 of its 12"));
}

TEST_F(ShardTest, AcceptsChunksInAnyOrder) {
  ShardWriter writer = get_value(ShardWriter::create(descriptor, make_memory_output(output)));
  for (const Region region :
       {Region{{2, 7}, 0, {0, 7}, {20, 30}}, Region{{2, 7}, 0, {0, 7}, {0, 20}}}) {
    get_value(writer.add_cells(region, make_dense_view(make_cells(dataset, 0, region), region)));
  }
  EXPECT_EQ(get_value(writer.finish()), shard.size());
  EXPECT_EQ(get_value(verify_bytes(output)), descriptor);
}

TEST_F(ShardTest, MergedTailsEqualAShardWrittenAtOnce) {
  get_value(merge_shards(make_tails()));
  EXPECT_EQ(output, make_shard(dataset, merged));
}

TEST_F(ShardTest, MergeRejectsGapsAndCorruptInputs) {
  std::vector<std::string> tails = make_tails();
  EXPECT_THAT(merge_shards({tails[0], tails[2], tails[3]}),
              FailsWith(ErrorCode::data_loss, "time=1:7"));
  EXPECT_THAT(merge_shards({tails[0], tails[1]}),
              FailsWith(ErrorCode::invalid_argument, "time_index=2"));
  tails[2][get_shard_header_bytes(descriptor) + 20] ^= 1;
  EXPECT_THAT(merge_shards(tails), FailsWith(ErrorCode::data_loss, "corrupt chunk"));
}

template <typename T>
bool may_satisfy(DataType type, const std::vector<T>& values, const Packing& packing,
                 double inclusive_min, double inclusive_max) {
  return may_satisfy_constraint(compute_chunk_statistics(type, std::as_bytes(std::span(values))),
                                type, packing, {0, inclusive_min, inclusive_max});
}

TEST(ChunkStatisticsTest, IgnoresFillValuesAtEitherExtreme) {
  const std::vector<std::int8_t> values = {-128, 2, 3, 127, 3};
  const Packing packing{.missing_values = {-128, 127}};
  EXPECT_FALSE(may_satisfy(DataType::int8, values, packing, 4, kInfinity));
  EXPECT_FALSE(may_satisfy(DataType::int8, values, packing, -kInfinity, 1));
  EXPECT_TRUE(may_satisfy(DataType::int8, values, packing, 3, kInfinity));
  EXPECT_TRUE(may_satisfy(DataType::int8, values, {}, 4, kInfinity));
}

TEST(ChunkStatisticsTest, IgnoresNan) {
  std::vector<float> values(37, NAN);
  EXPECT_FALSE(may_satisfy(DataType::float32, values, {}, -kInfinity, kInfinity));
  values[5] = 2.5;
  EXPECT_TRUE(may_satisfy(DataType::float32, values, {}, 2.5, 2.5));
  EXPECT_FALSE(may_satisfy(DataType::float32, values, {}, 2.6, kInfinity));
}

TEST(ChunkStatisticsTest, DistinguishesTheSignsOfZero) {
  const std::vector<double> values = {0.0, -0.0};
  EXPECT_FALSE(
      compute_chunk_statistics(DataType::float64, std::as_bytes(std::span(values))).is_constant);
}

TEST(ChunkStatisticsTest, NeverExcludesAChunkWithASatisfyingValue) {
  std::mt19937_64 random(1);
  int excluded_count = 0;
  for (int iteration = 0; iteration < 20000; ++iteration) {
    const auto draw = [&] { return static_cast<double>(draw_integer(random, -12, 12)); };
    const auto type = static_cast<DataType>(iteration % 9);
    const Packing packing{0, draw() / 7, draw(), {draw(), draw()}, draw() - 12, draw() + 12};
    const double inclusive_min = draw();
    const double inclusive_max = inclusive_min + std::abs(draw());
    visit_data_type(type, [&]<typename T>(T) {
      std::vector<T> values(draw_integer(random, 1, iteration % 2 == 0 ? 4 : 40));
      bool is_satisfied = false;
      for (T& value : values) {
        value = static_cast<T>(draw_integer(random, -12, 12));
        const auto stored = static_cast<double>(value);
        const double decoded = stored * packing.scale + packing.offset;
        is_satisfied |= std::ranges::count(packing.missing_values, stored) == 0 &&
                        stored >= packing.valid_min && stored <= packing.valid_max &&
                        decoded >= inclusive_min && decoded <= inclusive_max;
      }
      if (!may_satisfy(type, values, packing, inclusive_min, inclusive_max)) {
        EXPECT_FALSE(is_satisfied) << "iteration=" << iteration;
        ++excluded_count;
      }
    });
  }
  EXPECT_GT(excluded_count, 5000);
}

Result<SegmentLayout> choose_layout(std::int64_t lat_count, std::int64_t lon_count, double spacing,
                                    std::optional<BlockShape> shape = std::nullopt) {
  Dataset dataset = make_dataset({1}, 1, 1, {}, {DataType::int16, DataType::int8});
  dataset.grid.lat = make_regular_axis(lat_count, spacing);
  dataset.grid.lon = make_regular_axis(lon_count, spacing);
  NEARCUT_ASSIGN_OR_RETURN(dataset.layout,
                           choose_segment_layout(dataset.grid, dataset.variables, shape));
  get_value(validate_shard_descriptor(describe_shard(dataset, 0, {}, dataset.extents[0])));
  return dataset.layout;
}

TEST(SegmentLayoutTest, GivesOneDayOfAGlobalGridDeepSegmentsOnRoundDegrees) {
  for (const std::int64_t cells_per_degree : {4, 10, 12, 20, 24, 50, 100}) {
    const auto [segment, chunk, run_length] =
        get_value(choose_layout(180 * cells_per_degree, 360 * cells_per_degree,
                                1.0 / static_cast<double>(cells_per_degree)));
    SCOPED_TRACE(cells_per_degree);
    EXPECT_EQ(segment.time, 64);
    EXPECT_EQ(chunk.time, 1);
    EXPECT_EQ(run_length, 4);
    EXPECT_NEAR(get_cell_count(segment) * 3, 64e6, 16e6);
    EXPECT_NEAR(get_cell_count(chunk), 30000, 10000);
    EXPECT_EQ(chunk.lat % cells_per_degree, 0);
    EXPECT_EQ(chunk.lon % cells_per_degree, 0);
  }
}

TEST(SegmentLayoutTest, GivesAnyGridChunksOfAUsefulSize) {
  std::mt19937_64 random(2);
  for (int iteration = 0; iteration < 500; ++iteration) {
    const std::int64_t lat_count = draw_integer(random, 1, 2 << iteration % 13);
    const std::int64_t lon_count = draw_integer(random, 1, 2 << iteration % 14);
    const SegmentLayout layout = get_value(choose_layout(lat_count, lon_count, 0.0371));
    EXPECT_GE(get_cell_count(layout.chunk_shape),
              std::min<std::int64_t>(lat_count * lon_count, 8000))
        << lat_count << " x " << lon_count;
  }
}

TEST(SegmentLayoutTest, KeepsTheUsersShapeWithinTheGrid) {
  for (const BlockShape shape :
       {BlockShape{1, 1, 1}, {7, 13, 31}, {61, 599, 601}, {100003, 1, 1}}) {
    EXPECT_EQ(get_value(choose_layout(720, 1440, 0.25, shape)).segment_shape, shape);
  }
  EXPECT_EQ(get_value(choose_layout(720, 1440, 0.25, {{1000, 99999, INT64_MAX}})).segment_shape,
            (BlockShape{1000, 720, 1440}));
}

TEST(SegmentLayoutTest, RefusesShapesBeyondTheLimits) {
  EXPECT_THAT(choose_layout(720, 1440, 0.25, {{4, 0, 4}}),
              FailsWith(ErrorCode::invalid_argument, "4,0,4"));
  EXPECT_THAT(choose_layout(720, 1440, 0.25, {{100000, 720, 1440}}),
              FailsWith(ErrorCode::invalid_argument, "100000,720,1440"));
  EXPECT_THAT(choose_layout(720, 1440, 0.25, {{INT64_MAX, 1, 1}}),
              FailsWith(ErrorCode::invalid_argument, "time steps"));
}

struct SyntheticCells {
  std::vector<std::int16_t> sst;
  std::vector<std::int8_t> quality_level;

  SyntheticCells(const SyntheticField& field, const Region& region)
      : sst(region.get_cell_count()), quality_level(sst.size()) {
    generate_synthetic_cells(field, region, sst.data(), quality_level.data());
  }

  [[nodiscard]] std::uint32_t compute_checksum() const {
    return compute_crc32c(std::as_bytes(std::span(sst)),
                          compute_crc32c(std::as_bytes(std::span(quality_level))));
  }
};

TEST(SyntheticDatasetTest, ValuesDoNotDependOnTheRegion) {
  for (const std::int64_t lat_count : {90, 720, 1800}) {
    const SyntheticField field{7, lat_count};
    const Region region{{3, 5}, 0, {lat_count / 3, lat_count / 3 + 3}, {0, 2 * lat_count}};
    const SyntheticCells whole(field, region);
    const ChunkGrid cells(region, {1, 1, 1});
    for (std::int64_t index = 0; index < cells.get_chunk_count(); ++index) {
      const SyntheticCells cell(field, cells.get_chunk_region(cells.get_position(index)));
      ASSERT_EQ(cell.sst[0], whole.sst[index]);
      ASSERT_EQ(cell.quality_level[0], whole.quality_level[index]);
    }
  }
}

TEST(SyntheticDatasetTest, ValuesAreFixedForEachSeed) {
  const Region region{{400, 402}, 0, {0, 360}, {0, 720}};
  EXPECT_EQ(SyntheticCells({1, 360}, region).compute_checksum(), 155680676U);
  EXPECT_EQ(SyntheticCells({2, 360}, region).compute_checksum(), 2320136773U);
  EXPECT_EQ(SyntheticCells({2, 1800}, region).compute_checksum(), 1435500442U);
}

TEST(SyntheticDatasetTest, AtMostAThirdOfTheChunksIsSkippable) {
  const Dataset dataset = get_value(describe_synthetic_dataset(1, 0.1, 1));
  const ChunkGrid grid({{0, 1}, 0, {0, 1800}, {0, 3600}}, dataset.layout.chunk_shape);
  std::int64_t skippable_count = 0;
  for (std::int64_t index = 0; index < grid.get_chunk_count(); ++index) {
    const SyntheticCells cells({1, 1800}, grid.get_chunk_region(grid.get_position(index)));
    skippable_count += std::ranges::max(cells.quality_level) < 4 ? 1 : 0;
  }
  EXPECT_GT(skippable_count, 0);
  EXPECT_LE(skippable_count, grid.get_chunk_count() / 3);
}

TEST(SyntheticDatasetTest, RefusesInvalidParameters) {
  for (const double resolution : {0.0, -1.0, 0.7, 7.0, 360.0, 1e-9, kInfinity, std::nan("")}) {
    EXPECT_THAT(describe_synthetic_dataset(1, resolution, 0),
                FailsWith(ErrorCode::invalid_argument, "resolution="));
  }
  EXPECT_THAT(describe_synthetic_dataset(0, 1, 0),
              FailsWith(ErrorCode::invalid_argument, "days=0"));
  EXPECT_EQ(get_value(describe_synthetic_dataset(1, 0.08333, 0)).grid.lat->size(), 2160);
}

}  // namespace
}  // namespace nearcut::storage_test
