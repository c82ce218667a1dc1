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

/// Transfers as fast as `pacer` allows, advances `now` by `duration`, and returns the mean rate.
double measure_rate(BackgroundPacer& pacer, Clock::time_point& now, std::chrono::seconds duration) {
  constexpr std::uint64_t kTransferBytes = 100;
  double byte_count = 0;
  for (const auto end_time = now + duration; now < end_time; byte_count += kTransferBytes) {
    now = pacer.schedule_transfer(kTransferBytes, now) + 5ms;
  }
  return byte_count / static_cast<double>(duration.count());
}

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
  auto now = get_distant_time();

  EXPECT_NEAR(measure_rate(pacer, now, 10s), kMinBytesPerSecond, 50);
}

TEST(BackgroundPacerTest, TheMinimumRateRisesWhileTransfersYieldAndFallsAfterwards) {
  BackgroundPacer pacer(kMinBytesPerSecond);
  const auto work = pacer.begin_query_work();
  auto now = get_distant_time();
  std::ignore = measure_rate(pacer, now, 295s);
  EXPECT_NEAR(measure_rate(pacer, now, 10s), 2 * kMinBytesPerSecond, 50);

  // The first hour loses under 11 minutes against the highest rate.
  const double mean_rate = measure_rate(pacer, now, 3295s);
  EXPECT_LT(3600 - mean_rate * 3295 / (10 * kMinBytesPerSecond), 660);
  EXPECT_NEAR(measure_rate(pacer, now, 10s), 10 * kMinBytesPerSecond, 50);

  now += 5min;
  EXPECT_NEAR(measure_rate(pacer, now, 2s), 5 * kMinBytesPerSecond, 150);
  now += 15min;
  EXPECT_NEAR(measure_rate(pacer, now, 10s), kMinBytesPerSecond, 50);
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
