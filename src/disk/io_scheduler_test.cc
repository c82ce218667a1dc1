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
    return scheduler.add_request(request);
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

using Time = IoScheduler::Time;
using Seconds = std::chrono::duration<double>;
/// Returns the completion time of a read that is submitted at `now`.
using Device = std::function<Time(Time now, double byte_count)>;

constexpr double kHardDiskRate = 150.0 * kMebibyte;
constexpr auto kSlice = 100ms;

Time add_seconds(Time time, double seconds) {
  return time + std::chrono::round<Time::duration>(Seconds(seconds));
}

Device make_fifo_device(double access_seconds, double bytes_per_second) {
  return [=, idle_time = Time()](Time now, double byte_count) mutable {
    return idle_time = add_seconds(std::max(now, idle_time),
                                   access_seconds + byte_count / bytes_per_second);
  };
}

/// Like a control group, it grants the bytes and requests of a slice at once, and saves one slice.
Device make_throttled_device(double requests_per_second = 200) {
  return [=, device = make_fifo_device(100e-6, 2e9), dispatch_time = Time(), slice_end = Time(),
          byte_budget = 0.0, request_budget = 0.0](Time now, double byte_count) mutable {
    dispatch_time = std::max(now, dispatch_time);
    slice_end = std::max(slice_end, dispatch_time - 2 * kSlice);
    while (slice_end <= dispatch_time || byte_budget < byte_count || request_budget < 1) {
      if (slice_end > dispatch_time) {
        dispatch_time =
            add_seconds(slice_end, std::max(0.0, byte_count - byte_budget) / kHardDiskRate);
      }
      slice_end += kSlice;
      byte_budget = std::min(byte_budget, kHardDiskRate / 10) + kHardDiskRate / 10;
      request_budget =
          std::min(request_budget, requests_per_second / 10) + requests_per_second / 10;
    }
    byte_budget -= byte_count;
    --request_budget;
    return device(dispatch_time, byte_count);
  };
}

/// Runs an endless bulk load beside small queries, each of which is a chain of dependent reads.
class BusyDiskTest : public IoSchedulerTest {
 protected:
  static constexpr std::int64_t kChainLength = 4;
  static constexpr std::int64_t kSmallReadBytes = 256 * kKibibyte;

  struct Outcome {
    double bulk_bytes_per_second = 0;
    Seconds max_query_latency{};
  };

  BusyDiskTest() { add_load({}, {0, 1'000'000}); }

  Outcome run_queries(const Device& device, Time::duration duration, Time::duration think_time) {
    Outcome outcome;
    Time query_time = now + think_time;
    std::optional<Time> read_time = query_time;
    std::int64_t read_count = 0;
    for (const Time end = now + duration; now < end || !read_time; now += 100us) {
      for (; !running.empty() && running.begin()->first <= now; running.erase(running.begin())) {
        const DiskOperation& operation = running.begin()->second;
        scheduler.finish_operation(operation, operation.load_range.size(), now);
        if (operation.request->client.io_class == IoClass::bulk) {
          outcome.bulk_bytes_per_second += kPieceBytes / Seconds(duration).count();
        } else if (++read_count % kChainLength != 0) {
          read_time = now + 500us;
        } else {
          outcome.max_query_latency =
              std::max<Seconds>(outcome.max_query_latency, now - query_time);
          read_time = query_time = now + think_time;
        }
      }
      if (read_time && now >= *read_time) {
        add_load({IoClass::interactive}, {0, 1})->load.ranges = {{0, kSmallReadBytes}};
        read_time.reset();
      }
      while (const std::optional<DiskOperation> operation = scheduler.start_operation(now)) {
        running.emplace(device(now, static_cast<double>(operation->load_range.size())), *operation);
      }
    }
    return outcome;
  }

  std::multimap<Time, DiskOperation> running;
};

TEST_F(BusyDiskTest, FirstSmallQueriesAtAByteLimitWaitForAFractionOfASlice) {
  const Device device = make_throttled_device();
  run_queries(device, 3s, /*think_time=*/1h);
  const Outcome outcome = run_queries(device, 20s, 333ms);
  EXPECT_LT(outcome.max_query_latency, 40ms);
  EXPECT_GT(outcome.bulk_bytes_per_second, 0.97 * kHardDiskRate);
}

TEST_F(BusyDiskTest, SmallQueryAtARequestLimitWaitsForOneSlice) {
  const Device device = make_throttled_device(/*requests_per_second=*/60);
  run_queries(device, 3s, /*think_time=*/1h);
  const Outcome outcome = run_queries(device, 20s, 1033ms);
  EXPECT_LT(outcome.max_query_latency, 1.2 * kSlice);
  EXPECT_GT(outcome.bulk_bytes_per_second, 55 * kPieceBytes);
}

TEST_F(BusyDiskTest, PacingAdaptsToANewLimitAndToItsRemoval) {
  const Device fast_device = make_fifo_device(100e-6, 2e9);
  const Device throttled_device = make_throttled_device();
  run_queries(fast_device, 3s, /*think_time=*/1h);
  run_queries(throttled_device, 3s, /*think_time=*/1h);
  EXPECT_LT(run_queries(throttled_device, 5s, 333ms).max_query_latency, 40ms);
  run_queries(fast_device, 5s, /*think_time=*/1h);
  EXPECT_GT(run_queries(fast_device, 1s, 333ms).bulk_bytes_per_second, 1.5e9);
}

TEST_F(BusyDiskTest, DependentReadsOfAHardDiskWaitForBulkLoadsOnce) {
  constexpr double kSeekSeconds = 0.008;
  const Device device = make_fifo_device(kSeekSeconds, kHardDiskRate);
  run_queries(device, 3s, /*think_time=*/1h);
  const Seconds own_time(kChainLength * (kSeekSeconds + kSmallReadBytes / kHardDiskRate));
  const Seconds bulk_time(2 * (kSeekSeconds + kPieceBytes / kHardDiskRate));
  EXPECT_LT(run_queries(device, 20s, 333ms).max_query_latency, own_time + bulk_time + 5ms);
}

TEST_F(BusyDiskTest, ContinuousSmallQueriesLeaveAFastDiskMostOfItsRate) {
  run_queries(make_throttled_device(), 1s, /*think_time=*/1h);
  const Device device = make_fifo_device(20e-6, 2e9);
  run_queries(device, 6s, /*think_time=*/1h);
  EXPECT_GT(run_queries(device, 5s, 0ms).bulk_bytes_per_second, 1.2e9);
}

}  // namespace
}  // namespace nearcut
