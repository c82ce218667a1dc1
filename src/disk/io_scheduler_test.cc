#include "disk/io_scheduler.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/result_test_support.h"

namespace nearcut {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr std::int64_t kPieceBytes = kMebibyte;

class IoSchedulerTest : public testing::Test {
 protected:
  static std::shared_ptr<const File> open_file() {
    return std::make_shared<File>(get_value(File::open("/dev/null", O_RDONLY)));
  }

  std::shared_ptr<DiskRequest> add_load(DiskClient client, IndexRange pieces,
                                        std::shared_ptr<const File> file = open_file()) {
    auto request = std::make_shared<DiskRequest>();
    request->client = client;
    request->load = {
        std::move(file), {{pieces.begin * kPieceBytes, pieces.end * kPieceBytes}}, kPieceBytes};
    return scheduler.add_request(request, now);
  }

  DiskOperation run_operation(std::chrono::microseconds latency = 1ms) {
    now = std::max(now, scheduler.get_next_start_time().value());
    DiskOperation operation = scheduler.start_operation(now).value();
    now += latency;
    finished_count += scheduler.finish_operation(operation, kPieceBytes, now) ? 1 : 0;
    return operation;
  }

  /// Returns the piece index of each operation.
  std::vector<std::int64_t> run_all_operations() {
    std::vector<std::int64_t> piece_indices;
    while (scheduler.get_next_start_time()) {
      piece_indices.push_back(run_operation().load_range.begin / kPieceBytes);
    }
    return piece_indices;
  }

  int count_startable_operations() {
    int count = 0;
    for (; scheduler.start_operation(now); ++count) {
    }
    return count;
  }

  IoScheduler scheduler{/*max_running_count=*/8};
  IoScheduler::Time now = IoScheduler::Time{} + 1h;
  int finished_count = 0;
};

TEST_F(IoSchedulerTest, MergesLoadsOfOneFileAndOrdersThemByOffset) {
  const auto file = open_file();
  const auto request = add_load({IoClass::bulk, 1}, {6, 8}, file);
  EXPECT_EQ(add_load({IoClass::bulk, 2}, {1, 3}, file), request);
  EXPECT_EQ(add_load({IoClass::bulk, 3}, {2, 4}, file), request);
  EXPECT_THAT(run_all_operations(), ElementsAre(1, 2, 3, 6, 7));
  EXPECT_EQ(finished_count, 1);
}

TEST_F(IoSchedulerTest, DoesNotMergeBytesThatAStartedLoadHasSkipped) {
  const auto file = open_file();
  const auto request = add_load({}, {4, 6}, file);
  run_operation();
  EXPECT_EQ(add_load({}, {4, 7}, file), request);
  EXPECT_NE(add_load({}, {0, 1}, file), request);
  EXPECT_THAT(run_all_operations(), ElementsAre(5, 6, 0));
}

TEST_F(IoSchedulerTest, LoadsOnlyTheEndOfAFileInHugePages) {
  const auto file = open_file();
  add_load({}, {0, 4}, file)->load.huge_page_end_offset = 12 * kPieceBytes;
  add_load({}, {7, 12}, file);
  EXPECT_THAT(run_all_operations(), ElementsAre(0, 1, 2, 3, 7, 8, 10));
}

TEST_F(IoSchedulerTest, NewUserOvertakesTheBacklogOfAnother) {
  for (int index = 0; index < 4; ++index) {
    add_load({IoClass::bulk, 1}, {0, 1});
  }
  run_operation();
  add_load({IoClass::bulk, 2}, {9, 10});
  EXPECT_THAT(run_all_operations(), ElementsAre(9, 0, 0, 0));
}

TEST_F(IoSchedulerTest, InteractiveLoadsComeFirstButStarveNoClass) {
  add_load({IoClass::bulk}, {0, 10000});
  add_load({IoClass::background}, {0, 10000});
  for (int index = 0; index < 100; ++index) {
    run_operation();
  }
  const auto interactive = add_load({IoClass::interactive}, {0, 10000});
  for (int index = 0; index < 40; ++index) {
    ASSERT_EQ(run_operation().request, interactive);
  }
  std::map<IoClass, int> counts;
  for (int index = 0; index < 1600; ++index) {
    ++counts[run_operation().request->client.io_class];
  }
  EXPECT_NEAR(counts[IoClass::bulk], 300, 5);
  EXPECT_NEAR(counts[IoClass::background], 100, 5);
}

TEST_F(IoSchedulerTest, FastDiskGetsADeepQueue) {
  add_load({}, {0, 1000});
  for (int index = 0; index < 6; ++index) {
    run_operation(1ms);
  }
  EXPECT_EQ(count_startable_operations(), 8);
}

TEST_F(IoSchedulerTest, SlowDiskGetsAShallowQueueThatInteractiveLoadsBypass) {
  add_load({}, {0, 1000});
  for (int index = 0; index < 303; ++index) {
    run_operation(index < 300 ? 1ms : 60ms);
  }
  EXPECT_EQ(count_startable_operations(), 2);
  add_load({IoClass::interactive}, {0, 3});
  EXPECT_EQ(count_startable_operations(), 3);
}

TEST_F(IoSchedulerTest, PacingShortensTheStallsOfARateLimitAndKeepsItsThroughput) {
  constexpr int kOperationsPerSlice = 15;
  constexpr auto kSlice = 100ms;
  add_load({IoClass::interactive}, {0, 1});
  add_load({}, {0, 10000});
  for (int slice_index = 0; slice_index < 60; ++slice_index) {
    const auto slice_end = now + kSlice;
    for (int index = 1; index < kOperationsPerSlice; ++index) {
      run_operation(500us);
    }
    now = std::max(now, scheduler.get_next_start_time().value());
    ASSERT_LE(now, slice_end);
    EXPECT_LT(slice_end - now, slice_index < 20 ? kSlice : 40ms);
    run_operation(std::chrono::ceil<std::chrono::microseconds>(slice_end - now));
  }
}

}  // namespace
}  // namespace nearcut
