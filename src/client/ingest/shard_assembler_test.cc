#include "client/ingest/shard_assembler.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "sources/series/chunk_task.h"
#include "storage/test_shard_output.h"

namespace nearcut {
namespace {

std::vector<std::int32_t> make_cell_values(const Region& region) {
  std::vector<std::int32_t> values;
  for (std::int64_t time = region.time.begin; time < region.time.end; ++time) {
    for (std::int64_t lat = region.lat.begin; lat < region.lat.end; ++lat) {
      for (std::int64_t lon = region.lon.begin; lon < region.lon.end; ++lon) {
        values.push_back(static_cast<std::int32_t>(time << 24 | lat << 12 | lon));
      }
    }
  }
  return values;
}

std::string write_shard(const ShardDescriptor& descriptor,
                        const std::function<Status(ShardWriter&)>& add_cells) {
  std::string bytes;
  ShardWriter writer = ShardWriter::create(descriptor, make_memory_output(bytes)).value();
  EXPECT_TRUE(add_cells(writer).has_value());
  EXPECT_TRUE(writer.finish().has_value());
  return bytes;
}

std::vector<Region> make_shuffled_pieces(const Region& region) {
  std::vector<Region> pieces;
  for (std::int64_t column = region.lon.begin; column < region.lon.end; column += 37) {
    Region strip = region;
    strip.lon = intersect_ranges({column, column + 37}, region.lon);
    std::ranges::copy(split_into_slabs(strip, {3, 1, 1}, 5000), std::back_inserter(pieces));
  }
  std::ranges::shuffle(pieces, std::mt19937(1));
  return pieces;
}

TEST(ShardAssemblerTest, ShardBytesDoNotDependOnPieceOrderOrSpilling) {
  const ShardKey key{"uuid", "generation"};
  for (const ShardDescriptor& descriptor :
       {ShardDescriptor{
            key, DataType::int32, {16, 50, 60}, {4, 25, 30}, {{3, 14}, 0, {0, 50}, {0, 55}}},
        ShardDescriptor{
            key, DataType::int32, {4, 600, 600}, {1, 100, 300}, {{1, 4}, 0, {0, 590}, {0, 600}}}}) {
    SpillPool pool(/*memory_bytes=*/50'000, /*page_bytes=*/4096, testing::TempDir());
    ShardAssembler assembler(descriptor.region, descriptor.type, pool);
    const std::vector<Region> pieces = make_shuffled_pieces(descriptor.region);
    for (const Region& piece : pieces) {
      const std::vector<std::int32_t> values = make_cell_values(piece);
      ASSERT_EQ(assembler.add_cells(piece, std::as_bytes(std::span(values))).value(),
                &piece == &pieces.back());
    }
    const Region& region = descriptor.region;
    const std::string expected = write_shard(descriptor, [&](ShardWriter& writer) {
      return writer.add_cells(region, {make_cell_values(region).data(), region.lon.size(),
                                       region.lat.size() * region.lon.size()});
    });

    EXPECT_TRUE(write_shard(descriptor, [&](ShardWriter& writer) {
                  return assembler.move_cells(writer);
                }) == expected);
    EXPECT_GT(pool.get_spill_file_bytes(), 0U);
  }
}

TEST(SpillPoolTest, ReusesReleasedPages) {
  SpillPool pool(/*memory_bytes=*/4, /*page_bytes=*/4, testing::TempDir());
  for (int repetition = 0; repetition < 3; ++repetition) {
    ASSERT_TRUE(SpillBuffer(pool).write_at(0, as_byte_span("ten bytes.")).has_value());
  }
  EXPECT_EQ(pool.get_spill_file_bytes(), 8U);
}

TEST(SpillPoolTest, NeedsItsDirectoryOnlyBeyondItsMemory) {
  SpillPool pool(/*memory_bytes=*/4, /*page_bytes=*/4, testing::TempDir() + "/absent-directory");
  SpillBuffer buffer(pool);
  EXPECT_TRUE(buffer.write_at(0, as_byte_span("four")).has_value());
  EXPECT_THAT(buffer.write_at(4, as_byte_span("more")).error().message,
              testing::HasSubstr("TMPDIR"));
}

}  // namespace
}  // namespace nearcut
