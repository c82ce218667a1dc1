#include "ingest/storage_limits.h"

#include <gtest/gtest.h>

namespace nearcut {
namespace {

constexpr double kTerabyte = 1e12;

std::vector<DiskUsage> make_usages(std::size_t node_count, double used_terabytes) {
  return std::vector(node_count,
                     DiskUsage{static_cast<std::uint64_t>(10 * kTerabyte),
                               static_cast<std::uint64_t>((10 - used_terabytes) * kTerabyte)});
}

TEST(RepairSpaceTest, RefusesAResultThatFitsOnlyUntilANodeIsLost) {
  const std::vector<DiskUsage> usages = make_usages(4, 6);

  EXPECT_TRUE(check_repair_space(usages, 24 * kTerabyte, 3 * kTerabyte));
  EXPECT_FALSE(check_repair_space(usages, 24 * kTerabyte, 7 * kTerabyte));
}

TEST(RepairSpaceTest, ReservesNothingForOtherFilesOnTheDisks) {
  EXPECT_TRUE(check_repair_space(make_usages(4, 9.5), 0, kTerabyte));
}

TEST(RepairSpaceTest, RefusesIfOneNodeLacksSpaceForItsShare) {
  std::vector<DiskUsage> usages = make_usages(100, 1);
  usages[7].available_bytes = static_cast<std::uint64_t>(0.1 * kTerabyte);

  EXPECT_TRUE(check_repair_space(usages, 100 * kTerabyte, kTerabyte));
  EXPECT_FALSE(check_repair_space(usages, 100 * kTerabyte, 10 * kTerabyte));
}

}  // namespace
}  // namespace nearcut
