#include "node/authenticator.h"

#include <gtest/gtest.h>

namespace nearcut {
namespace {

using namespace std::chrono_literals;

TEST(RequestRateLimiterTest, AdmitsOneSecondOfRequestsAtOnceThenTheRate) {
  RequestRateLimiter limiter;
  const auto start_time = std::chrono::steady_clock::now();
  for (int index = 0; index < 10; ++index) {
    EXPECT_TRUE(limiter.admit_request("alice", 10, start_time));
  }

  EXPECT_FALSE(limiter.admit_request("alice", 10, start_time + 99ms));
  EXPECT_TRUE(limiter.admit_request("bob", 10, start_time + 99ms));
  EXPECT_TRUE(limiter.admit_request("alice", 10, start_time + 100ms));
  EXPECT_FALSE(limiter.admit_request("alice", 10, start_time + 100ms));
}

}  // namespace
}  // namespace nearcut
