#include "storage/segment_layout.h"

#include "storage/test_support.h"

namespace nearcut::storage_test {
namespace {

Result<SegmentLayout> choose_layout(std::int64_t lat_count, std::int64_t lon_count, double spacing,
                                    std::optional<BlockShape> shape = std::nullopt,
                                    const std::vector<DataType>& types = {DataType::int16,
                                                                          DataType::int8}) {
  Dataset dataset = make_dataset({1}, 1, 1, {}, types);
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
    EXPECT_NEAR(segment.lat * segment.lon, 1e6, 0.25e6);
    EXPECT_NEAR(get_cell_count(chunk), 30000, 10000);
    EXPECT_EQ(chunk.lat % cells_per_degree, 0);
    EXPECT_EQ(chunk.lon % cells_per_degree, 0);
  }
}

TEST(SegmentLayoutTest, ShrinksTilesOnlyToBoundShardsAndSegments) {
  const auto count_segment_cells = [](std::size_t variable_count, DataType type) {
    return get_cell_count(
        get_value(choose_layout(9000, 18000, 0.02, std::nullopt, std::vector(variable_count, type)))
            .segment_shape);
  };
  EXPECT_EQ(count_segment_cells(4, DataType::int16), count_segment_cells(1, DataType::int8));
  EXPECT_NEAR(count_segment_cells(1, DataType::float64) * 8, 256 * kMebibyte, 64 * kMebibyte);
  EXPECT_NEAR(count_segment_cells(20, DataType::int16) * 40, 512 * kMebibyte, 128 * kMebibyte);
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
  for (const BlockShape shape : {BlockShape{1, 1, 1}, {7, 13, 31}, {61, 599, 600}, {365, 20, 40}}) {
    EXPECT_EQ(get_value(choose_layout(720, 1440, 0.25, shape)).segment_shape, shape);
  }
  EXPECT_EQ(get_value(choose_layout(720, 1440, 0.25, {{1000, 99999, INT64_MAX}})).segment_shape,
            (BlockShape{1000, 720, 1440}));
}

TEST(SegmentLayoutTest, DeepensTheSegmentsOfSmallGrids) {
  EXPECT_EQ(get_value(choose_layout(180, 360, 1)).segment_shape, (BlockShape{256, 180, 360}));
  EXPECT_EQ(get_value(choose_layout(20, 40, 1)).segment_shape, (BlockShape{16384, 20, 40}));
}

TEST(SegmentLayoutTest, RoundsUpAnyShapeThatWouldGiveTinyChunks) {
  EXPECT_EQ(get_value(choose_layout(720, 1440, 0.25, {{61, 599, 601}})).segment_shape,
            (BlockShape{61, 600, 602}));
  std::mt19937_64 random(3);
  for (int iteration = 0; iteration < 1000; ++iteration) {
    BlockShape shape{1, draw_integer(random, 1, 1 << iteration % 11),
                     draw_integer(random, 1, 1 << iteration % 12)};
    shape.time = draw_integer(random, 1, 100 + 1000000 / shape.lat / shape.lon);
    const SegmentLayout layout = get_value(choose_layout(1024, 2048, 0.1, shape));
    SCOPED_TRACE(fmt::format("{},{},{}", shape.time, shape.lat, shape.lon));
    EXPECT_GE(get_cell_count(layout.chunk_shape),
              std::min<std::int64_t>(get_cell_count(shape), 4000));
    EXPECT_LE(get_cell_count(layout.segment_shape), 1.5 * get_cell_count(shape));
  }
}

TEST(SegmentLayoutTest, RefusesShapesBeyondTheLimits) {
  EXPECT_THAT(choose_layout(720, 1440, 0.25, {{4, 0, 4}}),
              FailsWith(ErrorCode::invalid_argument, "4,0,4"));
  EXPECT_THAT(choose_layout(720, 1440, 0.25, {{100000, 720, 1440}}),
              FailsWith(ErrorCode::invalid_argument, "100000,720,1440"));
  EXPECT_THAT(choose_layout(720, 1440, 0.25, {{INT64_MAX, 1, 1}}),
              FailsWith(ErrorCode::invalid_argument, "time steps"));
}

}  // namespace
}  // namespace nearcut::storage_test
