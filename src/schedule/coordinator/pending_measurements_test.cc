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

TEST(PendingMeasurementsTest, DoesNotAwaitATaskThatItsEarlierNodeHasMeasured) {
  Session later_node{.peer = std::make_shared<Peer>()};
  const Execution later_execution{.route = {&later_node}};
  wire::Measurement measurement;
  measurement.set_input(static_cast<unsigned>(WorkInput::segments));
  measurement.set_output(static_cast<unsigned>(WorkOutput::partial));
  measurement.add_stages();
  PendingMeasurements measurements;
  measurements.add_measurement(measurement, Time::max());
  ASSERT_FALSE(measurements.has_tasks());

  measurements.add_task({}, std::array{&later_execution}, Time::max());

  EXPECT_FALSE(measurements.has_tasks());
}

}  // namespace
}  // namespace nearcut::schedule
