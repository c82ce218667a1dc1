#include "disk/bulk_page_tracker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace nearcut {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

IndexRange make_range(std::int64_t begin_mebibytes, std::int64_t end_mebibytes) {
  constexpr std::int64_t kUnitBytes = kMebibyte;
  return {begin_mebibytes * kUnitBytes, end_mebibytes * kUnitBytes};
}

class BulkPageTrackerTest : public testing::Test {
 protected:
  BulkPageTrackerTest() { tracker.set_limit_bytes(10 * kMebibyte); }

  BulkPageTracker tracker{/*max_file_count=*/3};
};

TEST_F(BulkPageTrackerTest, EvictsTheLeastRecentlyLoadedFilesBeyondTheLimit) {
  EXPECT_THAT(tracker.record_bulk_load("a", {make_range(0, 4)}), IsEmpty());
  EXPECT_THAT(tracker.record_bulk_load("b", {make_range(2, 6)}), IsEmpty());
  EXPECT_THAT(tracker.record_bulk_load("a", {make_range(0, 6)}), IsEmpty());
  EXPECT_THAT(tracker.record_bulk_load("c", {make_range(0, 1)}),
              ElementsAre(FileRanges{"b", {make_range(2, 6)}}));
}

TEST_F(BulkPageTrackerTest, KeepsTheNewestLoadWhateverItsSize) {
  EXPECT_THAT(tracker.record_bulk_load("a", {make_range(0, 99)}), IsEmpty());
}

TEST_F(BulkPageTrackerTest, KeepsHeadersAndWhatSmallQueriesRead) {
  std::ignore = tracker.record_bulk_load("a", {{0, 20 * kKibibyte}});
  std::ignore = tracker.record_bulk_load("a", {make_range(4, 12)});
  tracker.record_interactive_read("a", {make_range(6, 7), make_range(3, 5)});
  EXPECT_THAT(tracker.record_bulk_load("b", {make_range(0, 4)}), IsEmpty());
  EXPECT_THAT(tracker.record_bulk_load("c", {make_range(0, 1)}),
              ElementsAre(FileRanges{"a", {make_range(5, 6), make_range(7, 12)}}));
}

TEST_F(BulkPageTrackerTest, LeavesFilesBeyondItsCapacityToTheKernel) {
  for (const char* path : {"a", "b", "c", "d"}) {
    EXPECT_THAT(tracker.record_bulk_load(path, {make_range(0, 1)}), IsEmpty());
  }
  EXPECT_THAT(tracker.record_bulk_load("e", {make_range(0, 8)}),
              ElementsAre(FileRanges{"b", {make_range(0, 1)}}));
}

}  // namespace
}  // namespace nearcut
