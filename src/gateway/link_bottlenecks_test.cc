#include "gateway/link_bottlenecks.h"

#include <gtest/gtest.h>

namespace nearcut {
namespace {

using namespace std::chrono_literals;

void record_samples(LinkBottlenecks& bottlenecks, const std::set<std::string>& names, int count) {
  for (int index = 0; index < count; ++index) {
    bottlenecks.record_samples(names);
  }
}

TEST(LinkBottlenecksTest, DistinguishesFastCongestedLinkFromFastReceiver) {
  TcpSample sample{.acknowledged_bytes = 120'000'000,
                   .has_unsent_bytes = true,
                   .transfer_time = 100ms,
                   .round_trip_time = 5ms,
                   .queueing_delay = 4ms};
  EXPECT_TRUE(is_link_limited(sample, 100ms));

  sample.transfer_time = 20ms;
  EXPECT_FALSE(is_link_limited(sample, 100ms));
}

TEST(LinkBottlenecksTest, CountsSlowReceiverButNotSlowQueryOrStalledClient) {
  EXPECT_TRUE(is_link_limited({.acknowledged_bytes = 100'000, .has_unsent_bytes = true}, 100ms));
  EXPECT_FALSE(is_link_limited({.acknowledged_bytes = 100'000}, 100ms));
  EXPECT_FALSE(is_link_limited({.has_unsent_bytes = true}, 100ms));
}

TEST(LinkBottlenecksTest, IgnoresBursts) {
  LinkBottlenecks bottlenecks;
  record_samples(bottlenecks, {"ada"}, 2);
  record_samples(bottlenecks, {}, 1);
  record_samples(bottlenecks, {"ada"}, 2);

  EXPECT_FALSE(bottlenecks.has_user("ada"));
}

TEST(LinkBottlenecksTest, RemembersUserBetweenQueriesForLimitedTime) {
  LinkBottlenecks bottlenecks;
  record_samples(bottlenecks, {"ada"}, 3);
  record_samples(bottlenecks, {}, 100);
  EXPECT_TRUE(bottlenecks.has_user("ada"));
  EXPECT_FALSE(bottlenecks.has_user("bob"));

  record_samples(bottlenecks, {}, 300);
  EXPECT_FALSE(bottlenecks.has_user("ada"));
}

}  // namespace
}  // namespace nearcut
