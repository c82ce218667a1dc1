#include <fcntl.h>
#include <gtest/gtest.h>

#include <cerrno>
#include <future>

#include "base/hash.h"
#include "base/result_test_support.h"
#include "disk/disk_set.h"
#include "disk/file_batch.h"

namespace nearcut {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

bool wait_until(const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + 120s;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) {
      return false;
    }
    std::this_thread::sleep_for(5ms);
  }
  return true;
}

class DiskTest : public testing::Test {
 protected:
  ~DiskTest() override {
    disks.reset();
    fs::remove_all(root);
  }

  Status run_failing_request(DiskAccess access, int error_number) {
    return disk.run_request(access, [error_number]() -> Status {
      errno = error_number;
      return make_errno_error("access", "file");
    });
  }

  Status write_files(int file_count, const std::string& contents) {
    FileBatch batch;
    for (int index = 0; index < file_count; ++index) {
      NEARCUT_RETURN_IF_ERROR(batch.add_file(disk, directory / std::to_string(index), contents));
    }
    return batch.commit_files();
  }

  const fs::path root = testing::TempDir() + "nearcut-disks-" + generate_random_hex(8);
  const fs::path directory = root / "0/files";
  std::optional<DiskSet> disks = get_value(DiskSet::open(
      {root / "0", root / "1"}, "node", {.max_running_count = 2, .tick_interval = 100ms}));
  Disk& disk = *disks->get_disks().front();
};

TEST_F(DiskTest, BatchPublishesFilesAtCommitAndDiscardsLaterOnes) {
  {
    FileBatch batch;
    for (int index = 0; index < 40; ++index) {
      get_value(batch.add_file(disk, directory / std::to_string(index), "committed"));
    }
    EXPECT_FALSE(fs::exists(directory / "0"));
    get_value(batch.commit_files());
    get_value(batch.add_file(disk, directory / "0", "discarded"));
  }
  EXPECT_EQ(get_value(read_file(disk, directory / "0")), "committed");
  EXPECT_TRUE(fs::is_empty(root / "0/staging"));
  EXPECT_EQ(fs::remove_all(directory), 41U);
}

TEST_F(DiskTest, DestructionWaitsForTheThreadLocalDestructorsOfIdleThreads) {
  const auto is_destroyed = std::make_shared<std::atomic<bool>>(false);
  get_value(disk.run_request(DiskAccess::write, [is_destroyed] {
    thread_local const std::shared_ptr<void> guard(nullptr, [is_destroyed](void*) {
      std::this_thread::sleep_for(100ms);
      *is_destroyed = true;
    });
    return Status{};
  }));

  disks.reset();

  EXPECT_TRUE(*is_destroyed);
}

TEST_F(DiskTest, ReadsAFileOfSeveralPiecesThatIsNotCached) {
  std::string contents;
  while (contents.size() < 3 * kDiskPieceBytes + 1) {
    contents += std::to_string(contents.size());
  }
  get_value(write_files(1, contents));
  const File file = get_value(File::open(directory / "0", O_RDONLY));
  ::posix_fadvise(file.get_descriptor(), 0, 0, POSIX_FADV_DONTNEED);
  EXPECT_TRUE(get_value(read_file(disk, directory / "0")) == contents);
}

TEST_F(DiskTest, LoadsRangesWithoutTheGapBetweenThem) {
  constexpr std::int64_t kUnit = kMebibyte;
  get_value(write_files(1, std::string(8 * kUnit, 'x')));
  const File raw_file = get_value(File::open(directory / "0", O_RDONLY));
  ::posix_fadvise(raw_file.get_descriptor(), 0, 0, POSIX_FADV_DONTNEED);
  const DiskFile file = get_value(DiskFile::open(disk, directory / "0"));
  if (disk.get_directory().get_cache_access() != CacheAccess::nonblocking_calls) {
    GTEST_SKIP() << "the file system does not report its cached pages";
  }
  const ByteRanges ranges{{5 * kUnit + 5, 8 * kUnit}, {100, 3 * kUnit}};

  get_value(file.load_ranges(ranges));

  EXPECT_TRUE(file.is_cached(ranges[0]));
  EXPECT_TRUE(file.is_cached(ranges[1]));
  EXPECT_FALSE(file.is_cached({4 * kUnit, 4 * kUnit + 1}));
}

TEST_F(DiskTest, TruncationFreesPreallocatedBlocks) {
  const StagedFile staged = get_value(StagedFile::create(disk));
  get_value(staged.file.preallocate_blocks(16 * kMebibyte));
  get_value(staged.file.write_at(0, as_byte_span("bytes")));
  get_value(staged.file.truncate_to(5));

  struct stat status = {};
  ASSERT_EQ(::stat(staged.location.path.c_str(), &status), 0);
  EXPECT_EQ(status.st_size, 5);
  EXPECT_LT(status.st_blocks, 2048);
}

TEST_F(DiskTest, ListsAndDeletesADirectoryThatNeedsSeveralRequests) {
  get_value(write_files(300, ""));
  std::multiset<std::string> names;
  get_value(visit_directory(disk, directory, [&](const std::string& name) {
    names.insert(name);
    return Status{};
  }));
  EXPECT_EQ(names.size(), 300U);
  get_value(delete_tree(disk, directory));
  EXPECT_FALSE(fs::exists(directory));
}

TEST_F(DiskTest, WriteErrorMakesTheDiskUnwritableUntilItsProbesSucceed) {
  get_value(write_files(1, "bytes"));
  EXPECT_EQ(run_failing_request(DiskAccess::sync, EIO).error().code, ErrorCode::unavailable);
  EXPECT_EQ(disk.get_status().state, DiskState::unwritable);
  EXPECT_NE(get_value(disks->find_healthy_disk()), &disk);
  EXPECT_EQ(get_value(read_file(disk, directory / "0")), "bytes");
  ASSERT_TRUE(wait_until([&] { return disk.is_healthy(); }));
  EXPECT_EQ(disk.get_epoch(), 2U);
}

TEST_F(DiskTest, FullDiskProcessLimitAndOneUnreadableFileAreNoDiskFailures) {
  EXPECT_EQ(run_failing_request(DiskAccess::write, ENOSPC).error().code,
            ErrorCode::resource_exhausted);
  EXPECT_EQ(run_failing_request(DiskAccess::write, EMFILE).error().code, ErrorCode::io_error);
  EXPECT_EQ(run_failing_request(DiskAccess::read, EIO).error().code, ErrorCode::io_error);
  EXPECT_EQ(disk.get_epoch(), 0U);
}

TEST_F(DiskTest, ReportsStalledReadsUntilOneCompletes) {
  ASSERT_FALSE(disks->has_stalled_reads());
  std::promise<void> unblocking;
  disk.post_request(DiskAccess::read,
                    [unblocked = unblocking.get_future().share()] { unblocked.wait(); });

  EXPECT_TRUE(wait_until([&] { return disks->has_stalled_reads(); }));
  unblocking.set_value();
  EXPECT_TRUE(wait_until([&] { return !disks->has_stalled_reads(); }));
}

TEST_F(DiskTest, CallersAbandonStuckRequestsAndQueuedOnesNeverRun) {
  const DiskSet stuck_disks = get_value(
      DiskSet::open({root / "2"}, "node", {.max_running_count = 2, .tick_interval = 20ms}));
  Disk& stuck_disk = *stuck_disks.get_disks().front();
  std::promise<void> unblocking;
  const auto started_count = std::make_shared<std::atomic<int>>();
  const auto block = [started_count, unblocked = unblocking.get_future().share()] {
    ++*started_count;
    unblocked.wait();
    return Status{};
  };
  std::vector<std::future<Status>> calls(6);
  for (std::future<Status>& call : calls) {
    call = std::async(std::launch::async,
                      [&] { return stuck_disk.run_request(DiskAccess::read, block); });
  }
  for (std::future<Status>& call : calls) {
    EXPECT_EQ(call.get().error().code, ErrorCode::unavailable);
  }
  unblocking.set_value();
  EXPECT_TRUE(wait_until([&] { return stuck_disk.is_healthy(); }));
  EXPECT_LE(*started_count, 2);
}

TEST_F(DiskTest, EmptiedDirectoryFailsItsBatchAndIsAttachedAgain) {
  const std::string disk_id = disks->compute_disk_id();
  FileBatch batch;
  get_value(batch.add_file(disk, directory / "0", "bytes"));
  fs::rename(root / "0", root / "removed");
  EXPECT_EQ(batch.commit_files().error().code, ErrorCode::unavailable);
  ASSERT_TRUE(wait_until([&] { return disk.is_healthy(); }));
  EXPECT_NE(disks->compute_disk_id(), disk_id);
  EXPECT_FALSE(DiskSet::open({root / "0"}, "node").has_value());
  get_value(write_files(1, "bytes"));
}

TEST_F(DiskTest, NoticesAnOlderCopyOfTheDirectory) {
  fs::copy(root / "0", root / "copy");
  fs::rename(root / "0", root / "removed");
  fs::rename(root / "copy", root / "0");
  EXPECT_TRUE(wait_until([&] { return disk.get_epoch() > 0; }));
}

TEST_F(DiskTest, NoticesDeletedFilesBesideAnIntactLabel) {
  get_value(write_files(5, "bytes"));
  fs::remove_all(directory);
  EXPECT_TRUE(wait_until([&] { return disk.get_epoch() > 0; }));
}

TEST_F(DiskTest, RefusesTheDirectoryOfAnotherNode) {
  get_value(DiskSet::open({root / "foreign"}, "other"));
  fs::rename(root / "0", root / "removed");
  fs::rename(root / "foreign", root / "0");
  EXPECT_TRUE(wait_until(
      [&] { return disk.get_status().reason.find("another node") != std::string::npos; }));
  EXPECT_EQ(write_files(1, "bytes").error().code, ErrorCode::unavailable);
}

}  // namespace
}  // namespace nearcut
