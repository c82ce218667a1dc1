#include "output/result_writer.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <netcdf.h>

#include <algorithm>
#include <numeric>
#include <random>
#include <thread>

#include "base/file.h"
#include "base/hash.h"
#include "result/test_result.h"
#include "sources/netcdf_library.h"

namespace nearcut {
namespace {

using testing::HasSubstr;

void write_frames_concurrently(ResultWriter& writer, std::span<const std::string> frames) {
  constexpr std::size_t kThreadCount = 4;
  std::vector<std::jthread> threads;
  for (std::size_t first_index = 0; first_index < kThreadCount; ++first_index) {
    threads.emplace_back([&, first_index] {
      for (std::size_t index = first_index; index < frames.size(); index += kThreadCount) {
        EXPECT_TRUE(writer.write_buffer(parse_result_buffer(as_byte_span(frames[index])).value()));
      }
    });
  }
}

class ResultWriterTest : public testing::Test {
 protected:
  void SetUp() override { std::filesystem::create_directory(path_.parent_path()); }
  void TearDown() override { std::filesystem::remove_all(path_.parent_path()); }

  /// Writes the frames in random order on several threads, with a resumption that repeats some of
  /// them.
  void write_result(OutputFormat format, const ResultDescription& description) {
    std::vector<std::string> frames = make_test_frames(description, 1 + random_() % 3);
    std::ranges::shuffle(frames, random_);
    std::filesystem::remove_all(path_);
    std::unique_ptr<ResultWriter> writer;
    for (const auto& [mode, written_frames] :
         {std::pair(WriterMode::create, std::span(frames).first(frames.size() / 2)),
          std::pair(WriterMode::resume, std::span(frames).subspan(frames.size() / 3))}) {
      auto opened_writer = open_result_writer(format, description, path_, mode);
      ASSERT_TRUE(opened_writer) << opened_writer.error().message;
      writer = *std::move(opened_writer);
      write_frames_concurrently(*writer, written_frames);
      ASSERT_TRUE(mode == WriterMode::resume || writer->sync());
    }
    ASSERT_TRUE(writer->finish());
  }

  void check_netcdf_round_trip(const TestResultShape& shape) {
    const ResultDescription description = describe_test_result(shape);
    write_result(OutputFormat::netcdf, description);
    int file_id = 0;
    ASSERT_TRUE(load_netcdf_library());
    ASSERT_EQ(NEARCUT_CALL_NETCDF(nc_open, path_.c_str(), NC_NOWRITE, &file_id), NC_NOERR);
    for (const ResultVariable& variable : description.variables) {
      int variable_id = 0;
      std::vector<float> values(description.get_cell_count());
      std::vector<float> expected_values(values.size());
      std::iota(expected_values.begin(), expected_values.end(), 0);
      EXPECT_EQ(NEARCUT_CALL_NETCDF(nc_inq_varid, file_id, variable.name.c_str(), &variable_id),
                NC_NOERR);
      EXPECT_EQ(NEARCUT_CALL_NETCDF(nc_get_var_float, file_id, variable_id, values.data()),
                NC_NOERR);
      EXPECT_TRUE(values == expected_values) << variable.name;
    }
    NEARCUT_CALL_NETCDF(nc_close, file_id);
  }

  std::vector<std::int64_t> draw_edges(std::int64_t max_extent) {
    const std::int64_t extent = 1 + random_() % max_extent;
    std::vector<std::int64_t> edges = {0};
    for (std::size_t count = 1 + random_() % 4; count > 0; --count) {
      edges.push_back(edges.back() + (random_() % 3 == 0 ? 1 + random_() % extent : extent));
    }
    return edges;
  }

  const std::filesystem::path path_ = testing::TempDir() + generate_random_hex(8) + "/output";
  std::mt19937 random_{1};
};

TEST_F(ResultWriterTest, NetcdfLibraryReadsRandomTilings) {
  for (int index = 0; index < 40; ++index) {
    check_netcdf_round_trip({draw_edges(5), index % 3, draw_edges(120), draw_edges(400)});
  }
}

TEST_F(ResultWriterTest, NetcdfLibraryReadsResultLargeEnoughForDirectWrites) {
  check_netcdf_round_trip({{0, 9, 18}, 0, {0, 301, 700}, {0, 467, 934, 1390}});
}

TEST_F(ResultWriterTest, NetcdfLibraryReadsLargeResultWhoseSegmentsShareChunks) {
  check_netcdf_round_trip({{0, 9, 18}, 0, {0, 301, 700}, {0, 333, 1133, 1401}});
}

TEST_F(ResultWriterTest, NetcdfWriterPredictsTheOffsetOfEachBuffer) {
  const ResultDescription description = describe_test_result({.level_count = 2});
  write_result(OutputFormat::netcdf, description);
  const std::string contents = read_file(path_).value();
  const auto writer =
      open_result_writer(OutputFormat::netcdf, description, path_, WriterMode::resume).value();

  for (const std::string& frame : make_test_frames(description)) {
    const ResultBufferView buffer = parse_result_buffer(as_byte_span(frame)).value();
    EXPECT_EQ(contents.substr(writer->get_file_offset(buffer), sizeof(float)),
              as_string_view(buffer.values.first(sizeof(float))));
  }
}

TEST_F(ResultWriterTest, WritesCsvRowsInOrderWithNamesAsText) {
  ResultDescription description = describe_test_result({{0, 1, 2}, 0, {0, 1}, {0, 1, 2}});
  description.variables[0].name = "=SUM(A1,\"x\")";

  write_result(OutputFormat::csv, description);

  EXPECT_EQ(read_file(path_).value(),
            "time,lat,lon,\"'=SUM(A1,\"\"x\"\")\",flags\n"
            "1970-01-01T00:00:00,0,0,0,0\n"
            "1970-01-01T00:00:00,0,0.125,1,\n"
            "1970-01-02T00:00:00,0,0,2,2\n"
            "1970-01-02T00:00:00,0,0.125,3,3\n");
}

TEST_F(ResultWriterTest, RejectsZarrVariableNameThatLeavesTheStore) {
  ResultDescription description = describe_test_result({});
  description.variables[0].name = "../sst";

  const auto writer =
      open_result_writer(OutputFormat::zarr, description, path_, WriterMode::create);

  ASSERT_FALSE(writer);
  EXPECT_THAT(writer.error().message, HasSubstr("../sst"));
  EXPECT_TRUE(std::filesystem::is_empty(path_.parent_path()));
}

}  // namespace
}  // namespace nearcut
