#include "disk/page_cache_size.h"

#include <gtest/gtest.h>

#include <fstream>

#include "base/bytes.h"
#include "base/hash.h"

namespace nearcut {
namespace {

namespace fs = std::filesystem;

class PageCacheSizeTest : public testing::Test {
 protected:
  PageCacheSizeTest() {
    write_text("proc/meminfo", "MemTotal: 8388608 kB\nMemAvailable:   4194304 kB\n");
    write_text("proc/self/status", "VmHWM:\t9999 kB\nVmRSS:\t  262144 kB\n");
  }
  ~PageCacheSizeTest() override { fs::remove_all(root); }

  void write_text(const fs::path& path, const std::string& text) const {
    fs::create_directories((root / path).parent_path());
    std::ofstream(root / path) << text;
  }

  const fs::path root = testing::TempDir() + "nearcut-root-" + generate_random_hex(8);
};

TEST_F(PageCacheSizeTest, IsTheAvailableMemoryWithoutALimit) {
  write_text("proc/self/cgroup", "0::/node\n");
  write_text("sys/fs/cgroup/node/memory.max", "max\n");
  EXPECT_EQ(measure_page_cache_capacity(root), 4 * kGibibyte);
}

TEST_F(PageCacheSizeTest, FollowsTheLimitOfAnAncestorInVersion2) {
  write_text("proc/self/cgroup", "0::/slice/node\n");
  write_text("sys/fs/cgroup/slice/memory.max", "1073741824\n");
  write_text("sys/fs/cgroup/slice/node/memory.max", "2147483648\n");
  EXPECT_EQ(measure_page_cache_capacity(root), 768 * kMebibyte);
}

TEST_F(PageCacheSizeTest, FollowsTheLimitInVersion1) {
  write_text("proc/self/cgroup", "5:blkio:/other\n4:memory:/node\n0::/\n");
  write_text("sys/fs/cgroup/memory/node/memory.limit_in_bytes", "536870912\n");
  EXPECT_EQ(measure_page_cache_capacity(root), 256 * kMebibyte);
}

}  // namespace
}  // namespace nearcut
