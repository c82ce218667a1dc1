#include "schedule/coordinator/pending_measurements.h"

#include <gtest/gtest.h>

namespace nearcut::schedule {
namespace {

TEST(PendingMeasurementsTest, DoesNotAwaitASilentNode) {
  const auto peer = std::make_shared<Peer>();
  Session node{.peer = peer};
  const Execution execution{.route = {&node}};
  PendingMeasurements measurements;
  measurements.add_task({}, std::array{&execution}, Time::max());
  ASSERT_TRUE(measurements.has_tasks());

  peer->is_late = true;

  EXPECT_FALSE(measurements.has_tasks());
}

}  // namespace
}  // namespace nearcut::schedule
