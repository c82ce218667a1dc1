#include "sources/series/chunk_traversal.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <fstream>
#include <map>
#include <numeric>
#include <set>

#include "base/hash.h"

namespace nearcut {
namespace {

/// Traverses a Zarr store of 40 x 30 x 50 cells in segments of 8 x 10 x 10.
class ChunkTraversalTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove_all(directory_); }

  void write_array_metadata(const std::string& name, std::string_view dimensions,
                            const ArrayIndices& shape, const ArrayIndices& chunk_shape) {
    std::filesystem::create_directories(directory_ / name);
    std::ofstream(directory_ / name / ".zattrs")
        << fmt::format(R"({{"_ARRAY_DIMENSIONS": [{}], "missing_value": NaN}})", dimensions);
    std::ofstream(directory_ / name / ".zarray") << fmt::format(
        R"({{"shape": [{}], "chunks": [{}], "dtype": "|i1", "order": "C", "compressor": null}})",
        fmt::join(shape, ","), fmt::join(chunk_shape, ","));
  }

  SourceSeries make_series(const ArrayIndices& chunk_shape) {
    write_array_metadata("sst", R"("time", "lat", "lon")", {40, 30, 50}, chunk_shape);
    for (const auto& [name, size] :
         std::map<std::string, int>{{"time", 40}, {"lat", 30}, {"lon", 50}}) {
      write_array_metadata(name, fmt::format(R"("{}")", name), {size}, {size});
      std::string values(size, 0);
      std::iota(values.begin(), values.end(), 0);
      std::ofstream(directory_ / name / "0") << values;
    }
    std::ofstream(directory_ / "time/.zattrs")
        << R"({"_ARRAY_DIMENSIONS": ["time"], "units": "d since 2020"})";
    std::ofstream(directory_ / ".zgroup") << "{}";
    // The store has no chunk of `sst`, so its cells are 0.
    SeriesOptions options;
    options.cf_options.profile.variables["sst"].fill_values.emplace();
    SourceSeries series = scan_source_series({directory_}, options).value();
    series.dataset.layout.segment_shape = {8, 10, 10};
    return series;
  }

  const std::filesystem::path directory_ =
      testing::TempDir() + "/nearcut-" + generate_random_hex(8);
  const ChunkSelection whole_dataset_{{0, 40}, [](const SegmentPosition&) { return true; }};
};

TEST_F(ChunkTraversalTest, VisitsEachChunkOnceAndKeepsFewSegmentsIncomplete) {
  const std::map<ArrayIndices, std::size_t> max_incomplete_counts = {
      {{1, 5, 5}, 1}, {{1, 7, 9}, 7}, {{1, 30, 50}, 15}, {{40, 2, 2}, 5}, {{13, 30, 50}, 30}};
  for (const auto& [chunk_shape, max_incomplete_count] : max_incomplete_counts) {
    std::set<ArrayIndices> visited_chunks;
    std::map<SegmentPosition, std::int64_t> incomplete_cell_counts;
    std::size_t peak_incomplete_count = 0;
    int complete_count = 0;
    const Status status = traverse_source_chunks(
        make_series(chunk_shape), whole_dataset_, [&](const ChunkTask& task) {
          EXPECT_TRUE(visited_chunks.insert(task.chunk_position).second);
          for (const ChunkPiece& piece : task.pieces) {
            if ((incomplete_cell_counts[piece.position] += piece.region.get_cell_count()) == 800) {
              incomplete_cell_counts.erase(piece.position);
              ++complete_count;
            }
          }
          peak_incomplete_count = std::max(peak_incomplete_count, incomplete_cell_counts.size());
          return Status();
        });
    ASSERT_TRUE(status.has_value());
    EXPECT_EQ(complete_count, 75);
    EXPECT_LE(peak_incomplete_count, max_incomplete_count) << testing::PrintToString(chunk_shape);
  }
}

TEST_F(ChunkTraversalTest, SkipsChunksOfSegmentsThatAreNotNeeded) {
  const auto is_needed = [](const SegmentPosition& position) {
    return position == SegmentPosition{2, 0, 1, 3};
  };
  std::vector<ArrayIndices> visited_chunks;
  const Status status = traverse_source_chunks(make_series({20, 30, 10}), {{16, 24}, is_needed},
                                               [&](const ChunkTask& task) {
                                                 visited_chunks.push_back(task.chunk_position);
                                                 return Status();
                                               });
  ASSERT_TRUE(status.has_value());
  EXPECT_EQ(visited_chunks, (std::vector<ArrayIndices>{{0, 0, 3}, {1, 0, 3}}));
}

TEST_F(ChunkTraversalTest, RefusesASourceThatChangedAfterTheScan) {
  const SourceSeries series = make_series({1, 1, 1});
  std::ofstream(directory_ / "sst/0.0.0") << 'x';
  const Status status =
      traverse_source_chunks(series, whole_dataset_, [](const ChunkTask&) { return Status(); });
  ASSERT_FALSE(status.has_value());
  EXPECT_EQ(status.error().code, ErrorCode::failed_precondition);
}

}  // namespace
}  // namespace nearcut
