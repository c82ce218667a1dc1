#include "schedule/failure_detector.h"

#include <gtest/gtest.h>

namespace nearcut::schedule {
namespace {

using namespace std::chrono_literals;

/// Returns for how long one of `peer_count` peers can leave a ping unanswered until it is
/// suspected.
Time measure_tolerated_silence(int peer_count, Time received_ping_interval = {}) {
  const SchedulerOptions options{.node_id = "own"};
  FailureDetector detector(options);
  std::vector<std::shared_ptr<const Peer>> peers;
  for (int index = 0; index < peer_count; ++index) {
    peers.push_back(detector.watch_peer(std::to_string(index), Time{}));
  }
  std::optional<Time> ping_time;
  for (Time now{};; now += options.tick_interval) {
    detector.record_ping(received_ping_interval, now);
    for (const std::string& node_id : detector.handle_tick(now)) {
      if (node_id == "0") {
        ping_time = ping_time.value_or(now);
      } else {
        detector.record_pong(node_id, now);
      }
    }
    if (peers.front()->suspected_since) {
      return now - ping_time.value();
    }
  }
}

TEST(FailureDetectorTest, ToleratesLongerPausesAmongHundredsOfPeers) {
  EXPECT_EQ(measure_tolerated_silence(8), 200ms);
  EXPECT_EQ(measure_tolerated_silence(125), 200ms);
  EXPECT_EQ(measure_tolerated_silence(400), 575ms);
  EXPECT_EQ(measure_tolerated_silence(1000), 575ms);
}

TEST(FailureDetectorTest, AWorkerWithFewPeersFollowsItsCoordinator) {
  EXPECT_EQ(measure_tolerated_silence(8, /*received_ping_interval=*/800ms), 575ms);
}

}  // namespace
}  // namespace nearcut::schedule
