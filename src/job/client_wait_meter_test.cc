#include "job/client_wait_meter.h"

#include <gtest/gtest.h>

namespace nearcut {
namespace {

using namespace std::chrono_literals;

constexpr ClientWaitMeter::Time kStartTime;

TEST(ClientWaitMeterTest, OnePauseOfTheClientDoesNotCount) {
  ClientWaitMeter meter(kStartTime);

  meter.add_wait(kStartTime, kStartTime + 20s);

  EXPECT_FALSE(meter.is_client_bound());
}

TEST(ClientWaitMeterTest, FollowsTheClientsRate) {
  ClientWaitMeter meter(kStartTime);
  for (auto time = kStartTime; time < kStartTime + 2s; time += 100ms) {
    meter.add_wait(time + 1ms, time + 100ms);
  }
  EXPECT_TRUE(meter.is_client_bound());

  meter.add_wait(kStartTime + 2500ms, kStartTime + 3s);
  EXPECT_FALSE(meter.is_client_bound());
}

}  // namespace
}  // namespace nearcut
