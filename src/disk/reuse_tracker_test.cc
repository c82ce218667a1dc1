#include "disk/reuse_tracker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace nearcut {
namespace {

TEST(ReuseTrackerTest, SingleReadsDoNotDisplaceARepeatedOne) {
  ReuseTracker tracker;
  tracker.record_read("repeated", {0, 100});
  tracker.record_read("repeated", {50, 200});
  for (std::int64_t offset = 0; offset < 1000; ++offset) {
    tracker.record_read("other", {offset, offset + 1});
  }
  EXPECT_THAT(tracker.list_reused_ranges(), testing::ElementsAre(FileRange{"repeated", {0, 200}}));
}

TEST(ReuseTrackerTest, DropsTheLeastRecentlyReadBeyondItsLimit) {
  ReuseTracker tracker;
  const IndexRange half{0, ReuseTracker::kMaxReusedBytes / 2};
  for (const char* path : {"a", "a", "b", "b", "a", "c", "c"}) {
    tracker.record_read(path, half);
  }
  EXPECT_THAT(tracker.list_reused_ranges(),
              testing::ElementsAre(FileRange{"c", half}, FileRange{"a", half}));
}

}  // namespace
}  // namespace nearcut
