#include "client/query/reconnect_policy.h"

#include <gtest/gtest.h>

namespace nearcut {
namespace {

using namespace std::chrono_literals;
using enum FailedAttempt::Cause;

/// Returns the time until the policy stops retrying if every attempt fails alike, or one hour.
std::chrono::milliseconds simulate_failures(const FailedAttempt& attempt) {
  ReconnectPolicy policy(/*gateway_count=*/3);
  for (auto elapsed = attempt.duration; elapsed < 1h;) {
    const auto delay = policy.record_failure(attempt);
    if (!delay) {
      return elapsed;
    }
    elapsed += *delay + attempt.duration;
  }
  return 1h;
}

TEST(ReconnectPolicyTest, LeavesStalledGatewayAtOnceAndWaitsLongerForTheNext) {
  ReconnectPolicy policy(/*gateway_count=*/3);
  EXPECT_EQ(policy.get_stall_timeout(), 1s);
  EXPECT_EQ(policy.record_failure({.cause = stalled, .duration = 1s}), 0ms);
  EXPECT_EQ(policy.get_stall_timeout(), 2s);
}

TEST(ReconnectPolicyTest, StopsRetryingEarlyOnlyIfNoGatewayWasEverReached) {
  EXPECT_EQ(simulate_failures({}), ReconnectPolicy::kFirstConnectionTimeout);
  EXPECT_EQ(simulate_failures({.has_reached_gateway = true}), ReconnectPolicy::kReconnectTimeout);
}

TEST(ReconnectPolicyTest, ContinuesWhileAttemptsMakeProgress) {
  EXPECT_EQ(simulate_failures({.duration = 1s, .has_delivered_buffers = true}), 1h);
  EXPECT_EQ(simulate_failures({.duration = 20s, .streaming_duration = 20s}), 1h);
}

TEST(ReconnectPolicyTest, ContinuesWhileGatewaysAreBusy) {
  EXPECT_EQ(simulate_failures({.cause = refused, .duration = 500ms}), 1h);
}

TEST(ReconnectPolicyTest, ContinuesWhenGatewayStopsAfterLongWait) {
  EXPECT_TRUE(ReconnectPolicy(2).record_failure(
      {.cause = unavailable, .duration = 1h, .streaming_duration = 1h}));
}

TEST(ReconnectPolicyTest, StopsRetryingOnRepeatedCorruptionOrServerFailure) {
  EXPECT_LT(simulate_failures({.cause = corrupt}), 1s);
  EXPECT_LT(simulate_failures({.cause = unavailable, .duration = 20s, .streaming_duration = 20s}),
            2min);
}

}  // namespace
}  // namespace nearcut
