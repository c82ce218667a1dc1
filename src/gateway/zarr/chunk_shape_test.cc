#include "gateway/zarr/chunk_shape.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace nearcut {
namespace {

constexpr std::int64_t kMaxCellCount = 1'040'000;

TEST(ChunkShapeTest, KeepsThePreferredShapeInTheFirstRevision) {
  EXPECT_EQ(choose_chunk_shape({{9, 720, 1440}, {1, 720, 1440}, kMaxCellCount}),
            (ArrayShape{1, 720, 1440}));
  EXPECT_EQ(choose_chunk_shape({{9, 18000, 36000}, {1, 1000, 1200}, kMaxCellCount}),
            (ArrayShape{1, 1000, 600}));
}

TEST(ChunkShapeTest, GivesNoTwoRevisionsChunksOfEqualBytes) {
  std::mt19937_64 random(1);
  std::map<std::int64_t, std::int64_t> revisions_by_bytes;
  for (std::int64_t iteration = 0; iteration < 2 * kRevisionPeriod; ++iteration) {
    ChunkShapeRequest request{.max_cell_count = iteration % 3 == 0 ? 16384 : kMaxCellCount,
                              .revision = iteration % 2 == 0 ? 1 : 2 + iteration / 2};
    for (std::uint64_t axis = random() % 4; axis < 4; ++axis) {
      request.array_shape.push_back(1 + static_cast<std::int64_t>(random() % (2U << axis * 4)));
    }
    request.preferred_shape = request.array_shape;
    const std::int64_t cell_count = count_cells(choose_chunk_shape(request));
    ASSERT_LE(cell_count, request.max_cell_count);
    for (const std::int64_t element_bytes : {1, 2, 4, 8}) {
      const auto entry = revisions_by_bytes.emplace(cell_count * element_bytes, request.revision);
      ASSERT_EQ(entry.first->second, request.revision) << cell_count;
    }
  }
}

TEST(ChunkShapeTest, KeepsTheChunksOfLaterRevisionsFewAndMostlyFilled) {
  const std::vector<std::pair<ArrayShape, ArrayShape>> shapes = {
      {{512, 25, 53}, {512, 25, 53}},
      {{16, 180, 360}, {16, 180, 360}},
      {{1, 720, 1440}, {1, 720, 1440}},
      {{1, 18000, 36000}, {1, 1000, 1000}}};
  for (const auto& [array_shape, preferred_shape] : shapes) {
    for (std::int64_t revision = 2; revision < 300; ++revision) {
      const ArrayShape shape =
          choose_chunk_shape({array_shape, preferred_shape, kMaxCellCount, revision});
      std::int64_t chunk_count = 1;
      for (std::size_t axis = 0; axis < shape.size(); ++axis) {
        chunk_count *= (array_shape[axis] + shape[axis] - 1) / shape[axis];
      }
      EXPECT_LE(chunk_count * count_cells(preferred_shape), 8 * count_cells(array_shape))
          << revision;
      EXPECT_LE(chunk_count * count_cells(shape), 3 * count_cells(array_shape)) << revision;
    }
  }
}

}  // namespace
}  // namespace nearcut
