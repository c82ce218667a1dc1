#include "ingest/cell_log.h"

#include <gmock/gmock.h>

#include <fstream>

#include "storage/test_support.h"

namespace nearcut {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class CellLogTest : public ::testing::Test {
 protected:
  /// Leaves the frames as a process that is killed does, and returns their file.
  std::filesystem::path write_frames(const std::vector<std::string>& frames) {
    CellLog log(disks_, "first");
    log.keep_files();
    std::vector<CellLog::Entry> entries;
    entries.reserve(frames.size());
    for (const std::string& frame : frames) {
      entries.push_back(log.append_frame(as_byte_span(frame)).value());
    }
    return std::filesystem::directory_iterator(store_.directory / "0" / "cells")->path();
  }

  std::vector<std::string> recover_frames(const std::string& generation) {
    CellLog log(disks_, generation);
    log.keep_files();
    std::vector<std::string> frames;
    EXPECT_TRUE(log.recover_frames([&](ByteSpan /*frame*/, const CellLog::Entry& entry) {
      frames.emplace_back(as_string_view(CellLog::read_frame(entry).value().get_bytes()));
    }));
    return frames;
  }

  storage_test::TestStore store_;
  const DiskSet& disks_ = *store_.disks;
};

TEST_F(CellLogTest, RecoversTheFramesOfItsGeneration) {
  write_frames({"one", "two"});

  EXPECT_THAT(recover_frames("first"), ElementsAre("one", "two"));
  EXPECT_THAT(recover_frames("firs"), IsEmpty());
}

TEST_F(CellLogTest, RecoveryEndsAtATruncatedOrChangedFrame) {
  const std::filesystem::path path = write_frames({"one", "two", "three"});

  std::filesystem::resize_file(path, std::filesystem::file_size(path) - 1);
  EXPECT_THAT(recover_frames("first"), ElementsAre("one", "two"));

  std::fstream(path).seekp(/*the second frame's first byte*/ 19).put('x');
  EXPECT_THAT(recover_frames("first"), ElementsAre("one"));
}

TEST_F(CellLogTest, RejectsTheContentsOfAnotherFile) {
  const std::filesystem::path path = write_frames({"one"});

  std::filesystem::rename(path, path.parent_path() / "second.0");

  EXPECT_THAT(recover_frames("second"), IsEmpty());
}

TEST_F(CellLogTest, DeletesOnlyObsoleteGenerations) {
  const std::filesystem::path path = write_frames({"one"});

  ASSERT_TRUE(
      CellLog::delete_files(disks_, [](const std::string& name) { return name != "first"; }));
  EXPECT_TRUE(std::filesystem::exists(path));
  ASSERT_TRUE(
      CellLog::delete_files(disks_, [](const std::string& name) { return name == "first"; }));
  EXPECT_FALSE(std::filesystem::exists(path));
}

}  // namespace
}  // namespace nearcut
