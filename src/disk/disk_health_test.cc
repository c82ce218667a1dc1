#include "disk/disk_health.h"

#include <gtest/gtest.h>

namespace nearcut {
namespace {

using namespace std::chrono_literals;

class AccessHealthTest : public testing::Test {
 protected:
  DiskState run_seconds(int second_count, const QueueSample& sample, bool is_syncing = false) {
    for (int second = 0; second < second_count; ++second) {
      health.advance_time(1s, sample, is_syncing);
    }
    return health.get_state();
  }

  DiskState record_probes(int probe_count, AccessHealth::Duration latency) {
    for (int index = 0; index < probe_count; ++index) {
      health.record_successful_probe(latency);
    }
    return health.get_state();
  }

  AccessHealth health{5s};
};

TEST_F(AccessHealthTest, IdleAndSaturatedDisksAreHealthy) {
  EXPECT_EQ(run_seconds(100, {}), DiskState::healthy);
  EXPECT_EQ(run_seconds(100, {.completion_count = 3, .is_busy = true, .has_old_request = true}),
            DiskState::healthy);
}

TEST_F(AccessHealthTest, DiskWithoutCompletionsIsProbedAndThenBlocked) {
  EXPECT_EQ(run_seconds(4, {.is_busy = true}), DiskState::healthy);
  EXPECT_TRUE(health.needs_probes());
  EXPECT_EQ(run_seconds(1, {.is_busy = true}), DiskState::blocked);
}

TEST_F(AccessHealthTest, LowThroughputIsSlowUnlessASyncExplainsIt) {
  const QueueSample sample{.completion_count = 1, .is_busy = true};
  EXPECT_EQ(run_seconds(100, sample, /*is_syncing=*/true), DiskState::healthy);
  EXPECT_EQ(run_seconds(5, sample), DiskState::slow);
}

TEST_F(AccessHealthTest, OneOverdueRequestBlocksADiskThatCompletesOthers) {
  EXPECT_EQ(run_seconds(1, {.completion_count = 100, .has_overdue_request = true}),
            DiskState::blocked);
}

TEST_F(AccessHealthTest, RecoveryNeedsConsecutiveFastProbesAndNoAbandonedRequest) {
  constexpr int kTooFew = AccessHealth::kRecoveryProbeCount - 1;
  health.record_failure(DiskState::failing, "EIO");
  record_probes(kTooFew, 0ms);
  EXPECT_EQ(record_probes(100, 600ms), DiskState::failing);
  record_probes(kTooFew, 0ms);
  run_seconds(1, {.has_old_request = true});
  EXPECT_EQ(record_probes(kTooFew, 0ms), DiskState::failing);
  EXPECT_EQ(record_probes(1, 0ms), DiskState::healthy);
}

TEST_F(AccessHealthTest, FailuresThatNoProbeNoticesLastLongerEachTime) {
  const auto count_recovery_probes = [this] {
    int probe_count = 1;
    for (; record_probes(1, 0ms) != DiskState::healthy; ++probe_count) {
    }
    return probe_count;
  };
  for (const int expected_count : {8, 32, 128}) {
    health.record_failure(DiskState::failing, "EIO");
    EXPECT_EQ(count_recovery_probes(), expected_count);
  }
  run_seconds(3600, {});
  health.record_failure(DiskState::failing, "EIO");
  EXPECT_EQ(count_recovery_probes(), 8);
  health.record_failure(DiskState::failing, "EIO");
  health.record_failed_probe();
  EXPECT_EQ(count_recovery_probes(), 8);
}

}  // namespace
}  // namespace nearcut
