#include "gateway/zarr/chunk_shape.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace nearcut {
namespace {

constexpr std::int64_t kMaxCellCount = 1'040'000;

TEST(ChunkShapeTest, KeepsThePreferredShapeInTheFirstRevision) {
  EXPECT_EQ(choose_chunk_shape({{kUnboundedSize, 720, 1440}, {1, 720, 1440}, kMaxCellCount}),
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

TEST(ChunkShapeTest, KeepsTheChunksOfLaterRevisionsLargeAndMostlyFilled) {
  const std::vector<std::pair<ArrayShape, ArrayShape>> shapes = {
      {{kUnboundedSize, 180, 360}, {16, 180, 360}},
      {{kUnboundedSize, 720, 1440}, {1, 720, 1440}},
      {{kUnboundedSize, 18000, 36000}, {1, 1000, 1000}}};
  for (const auto& [array_shape, preferred_shape] : shapes) {
    for (std::int64_t revision = 2; revision < 300; ++revision) {
      const ArrayShape shape =
          choose_chunk_shape({array_shape, preferred_shape, kMaxCellCount, revision});
      EXPECT_GE(count_cells(shape), 50'000) << revision;
      const auto get_padded_size = [&](std::size_t axis) {
        return (array_shape[axis] + shape[axis] - 1) / shape[axis] * shape[axis];
      };
      EXPECT_LE(get_padded_size(1) * get_padded_size(2), 4 * array_shape[1] * array_shape[2])
          << revision;
    }
  }
}

}  // namespace
}  // namespace nearcut
