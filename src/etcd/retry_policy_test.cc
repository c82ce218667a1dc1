#include "etcd/retry_policy.h"

#include <gtest/gtest.h>

namespace nearcut {
namespace {

using namespace std::chrono_literals;

class RetryPolicyTest : public testing::Test {
 protected:
  void record_failures(int count, bool has_timed_out) {
    for (int index = 0; index < count; ++index) {
      policy_.record_failure(has_timed_out);
    }
  }

  RetryPolicy policy_{/*member_count=*/3, /*max_try_timeout=*/4000ms};
};

TEST_F(RetryPolicyTest, OneSilentMemberCausesNoDelayAndNoLongerTimeout) {
  record_failures(1, /*has_timed_out=*/true);

  EXPECT_EQ(policy_.draw_retry_delay(/*try_count=*/1), 0ms);
  EXPECT_EQ(policy_.get_try_timeout(/*is_read=*/true), 350ms);
}

TEST_F(RetryPolicyTest, NewCallsKeepTheTimeoutAndDelayOfEarlierRounds) {
  record_failures(30, /*has_timed_out=*/true);

  EXPECT_EQ(policy_.get_try_timeout(/*is_read=*/true), 4000ms);
  EXPECT_GE(policy_.draw_retry_delay(/*try_count=*/1), 200ms);
}

TEST_F(RetryPolicyTest, RefusedConnectionsDoNotExtendTheTimeout) {
  record_failures(30, /*has_timed_out=*/false);

  EXPECT_EQ(policy_.get_try_timeout(/*is_read=*/true), 350ms);
}

TEST_F(RetryPolicyTest, TimeoutStaysAboveTheServiceTimeAndRecovers) {
  policy_.record_response(300ms);
  EXPECT_EQ(policy_.get_try_timeout(/*is_read=*/true), 1200ms);

  for (int index = 0; index < 5; ++index) {
    policy_.record_response(2ms);
  }

  EXPECT_EQ(policy_.get_try_timeout(/*is_read=*/true), 350ms);
  EXPECT_EQ(policy_.get_try_timeout(/*is_read=*/false), 1500ms);
}

}  // namespace
}  // namespace nearcut
