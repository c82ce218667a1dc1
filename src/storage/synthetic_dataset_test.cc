#include "storage/synthetic_dataset.h"

#include <cmath>

#include "base/simd_test_support.h"
#include "storage/test_support.h"

namespace nearcut::storage_test {
namespace {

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

TEST(SyntheticDatasetTest, ValuesDoNotDependOnTheInstructionSet) {
  std::mt19937_64 random(1);
  for (int iteration = 0; iteration < 60; ++iteration) {
    SCOPED_TRACE(iteration);
    const SyntheticField field{random(), std::array{90, 720, 1800}[iteration % 3]};
    const std::int64_t time = draw_integer(random, 0, 10000);
    const std::int64_t row = draw_integer(random, 0, field.lat_count - 7);
    const Region region{{time, time + 2},
                        0,
                        {row, row + 7},
                        {row, draw_integer(random, row + 1, 2 * field.lat_count)}};
    const std::uint32_t expected = SyntheticCells(field, region).compute_checksum();
    for_each_simd_target(
        [&] { EXPECT_EQ(SyntheticCells(field, region).compute_checksum(), expected); });
  }
}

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
  for (const double resolution : {0.0, -1.0, 0.7, 7.0, 360.0, 1e-9, HUGE_VAL, std::nan("")}) {
    EXPECT_THAT(describe_synthetic_dataset(1, resolution, 0),
                FailsWith(ErrorCode::invalid_argument, "resolution="));
  }
  EXPECT_THAT(describe_synthetic_dataset(0, 1, 0),
              FailsWith(ErrorCode::invalid_argument, "days=0"));
  EXPECT_EQ(get_value(describe_synthetic_dataset(1, 0.08333, 0)).grid.lat->size(), 2160);
}

}  // namespace
}  // namespace nearcut::storage_test
