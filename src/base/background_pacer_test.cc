#include "base/background_pacer.h"

#include <gtest/gtest.h>

#include <thread>

namespace nearcut {
namespace {

using namespace std::chrono_literals;
using Clock = BackgroundPacer::Clock;

constexpr std::uint64_t kMinBytesPerSecond = 1000;

/// Is later than the end of any query work of a test.
Clock::time_point get_distant_time() { return Clock::now() + 1h; }

TEST(BackgroundPacerTest, AnIdleNodeDelaysNoTransfer) {
  BackgroundPacer pacer(kMinBytesPerSecond);
  const auto now = get_distant_time();
  for (int index = 0; index < 100; ++index) {
    EXPECT_EQ(pacer.schedule_transfer(1'000'000, now), now);
  }
}

TEST(BackgroundPacerTest, ABusyNodeKeepsTheMinimumRate) {
  BackgroundPacer pacer(kMinBytesPerSecond);
  const auto work = pacer.begin_query_work();
  const auto first_time = get_distant_time();
  auto now = first_time;
  for (int index = 0; index <= 100; ++index) {
    now = pacer.schedule_transfer(100, now) + 5ms;
  }
  EXPECT_NEAR(std::chrono::duration<double>(now - first_time).count(), 10, 0.05);
}

TEST(BackgroundPacerTest, NoTransferWaitsBeyondTheMaximumDelay) {
  for (const std::uint64_t min_bytes_per_second : {std::uint64_t{0}, kMinBytesPerSecond}) {
    BackgroundPacer pacer(min_bytes_per_second);
    const auto work = pacer.begin_query_work();
    const auto now = get_distant_time();
    std::ignore = pacer.schedule_transfer(1'000'000, now);
    EXPECT_EQ(pacer.schedule_transfer(1, now), now + BackgroundPacer::kMaxDelay);
  }
}

TEST(BackgroundPacerTest, IdleTimeCancelsTheDelayOfEarlierTransfers) {
  BackgroundPacer pacer(kMinBytesPerSecond);
  auto first_work = pacer.begin_query_work();
  auto second_work = pacer.begin_query_work();
  const auto now = get_distant_time();
  std::ignore = pacer.schedule_transfer(2000, now);
  first_work.reset();
  EXPECT_GT(pacer.schedule_transfer(1, now), now + 1s);
  second_work.reset();
  EXPECT_EQ(pacer.schedule_transfer(1, now), now);
  first_work = pacer.begin_query_work();
  EXPECT_EQ(pacer.schedule_transfer(1, now), now);
}

TEST(BackgroundPacerTest, AWaitEndsWithTheQueryWorkOrAStopRequest) {
  BackgroundPacer pacer(kMinBytesPerSecond);
  auto work = pacer.begin_query_work();
  const auto wait = [&](const std::stop_token& token) {
    pacer.wait_for_turn(get_distant_time(), token);
  };
  {
    const std::jthread stopped_waiter(wait);
  }
  std::jthread waiter(wait);
  work.reset();
  waiter.join();
}

}  // namespace
}  // namespace nearcut
