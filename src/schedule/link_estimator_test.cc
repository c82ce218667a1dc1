#include "schedule/link_estimator.h"

#include <gtest/gtest.h>

namespace nearcut::schedule {
namespace {

using namespace std::chrono_literals;

/// Four storage nodes of one thread each.
class LinkEstimatorTest : public ::testing::Test {
 protected:
  const LinkEstimate& apply_load(std::chrono::milliseconds duration, double total_bytes_per_second,
                                 double busy_fraction) {
    for (const auto end_time = now_ + duration; now_ < end_time; now_ += 25ms) {
      for (const char* node_id : {"a", "b", "c", "d"}) {
        estimator_.record_load(node_id, {total_bytes_per_second / 4, busy_fraction},
                               /*thread_count=*/1, now_);
      }
      estimator_.handle_tick(now_);
    }
    return estimator_.get_estimate();
  }

 private:
  LinkEstimator estimator_;
  LinkEstimator::Time now_{};
};

TEST_F(LinkEstimatorTest, DoesNotMistakeLightTrafficForSlowLink) {
  const LinkEstimate& estimate = apply_load(5s, 1e6, 0.1);

  EXPECT_EQ(estimate.bytes_per_second, std::nullopt);
  EXPECT_EQ(estimate.byte_cost_nanoseconds, LinkEstimate().byte_cost_nanoseconds);
}

TEST_F(LinkEstimatorTest, FollowsRateOfSaturatedLinkInBothDirections) {
  for (const double rate : {1e8, 1e9, 1e7}) {
    EXPECT_NEAR(apply_load(3s, rate, 1).bytes_per_second.value_or(0), rate, 0.01 * rate);
  }
}

TEST_F(LinkEstimatorTest, KeepsLowCostOfFastLinkWhileIdle) {
  apply_load(1s, 1e9, 1);

  EXPECT_EQ(apply_load(600s, 0, 0).byte_cost_nanoseconds, 2);
}

TEST_F(LinkEstimatorTest, RaisesCostOfSlowLinkOnlyTemporarily) {
  EXPECT_NEAR(apply_load(1s, 1e7, 1).byte_cost_nanoseconds, 200, 1);

  EXPECT_EQ(apply_load(11s, 0, 0).byte_cost_nanoseconds, LinkEstimate().byte_cost_nanoseconds);
}

TEST_F(LinkEstimatorTest, PermitsOverflowAfterMuchTrafficWithoutSaturation) {
  EXPECT_EQ(apply_load(240s, 1e7, 0).byte_cost_nanoseconds, 16);
  EXPECT_EQ(apply_load(20s, 1e7, 0).byte_cost_nanoseconds, 2);
  EXPECT_NEAR(apply_load(200ms, 1e8, 1).byte_cost_nanoseconds, 20, 0.1);
}

}  // namespace
}  // namespace nearcut::schedule
