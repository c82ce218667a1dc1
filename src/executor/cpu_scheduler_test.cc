#include "executor/cpu_scheduler.h"

#include <gtest/gtest.h>

#include <thread>

namespace nearcut {

using namespace std::chrono_literals;

/// One permit and a clock that only its holder advances.
class CpuSchedulerTest : public ::testing::Test {
 protected:
  std::size_t get_waiter_count() const {
    const std::scoped_lock lock(scheduler_.mutex_);
    return scheduler_.waiters_.size();
  }

  void wait_for_waiters(std::size_t waiter_count) {
    while (get_waiter_count() != waiter_count) {
      std::this_thread::yield();
    }
  }

  /// Runs one busy thread per owner and returns the number of 10 ms slices that each received.
  std::vector<int> run_time_slices(const std::vector<WorkOwner>& owners, int slice_count) {
    std::vector<int> received_counts(owners.size());
    CpuPermit gate(scheduler_, {"gate", "gate", /*is_small=*/true});
    gate.acquire();
    std::vector<std::jthread> threads;
    for (std::size_t index = 0; index < owners.size(); ++index) {
      threads.emplace_back([&, index] {
        CpuPermit permit(scheduler_, owners[index]);
        for (permit.acquire(); slice_count-- > 0; permit.yield_if_requested()) {
          ++received_counts[index];
          now_ = now_.load() + 10ms;
          scheduler_.end_time_slice();
        }
        permit.release();
      });
      wait_for_waiters(index + 1);
    }
    gate.release();
    threads.clear();
    return received_counts;
  }

  std::atomic<std::chrono::steady_clock::time_point> now_{};
  CpuScheduler scheduler_{1, [this] { return now_.load(); }};
};

TEST_F(CpuSchedulerTest, SharesTimeBetweenUsersThenBetweenTheirQueries) {
  const std::vector<int> counts =
      run_time_slices({{"ada", "1"}, {"bob", "2"}, {"bob", "3"}, {"bob", "3"}}, 400);

  EXPECT_NEAR(counts[0], 200, 2);
  EXPECT_NEAR(counts[1], 100, 2);
  EXPECT_NEAR(counts[2], 100, 2);
  EXPECT_EQ(counts[3], 0) << "the older work of a query finishes first";
}

TEST(CpuPermitTest, DoesNotCountAsWaiterAfterEndingWhileBlocked) {
  CpuScheduler scheduler(/*permit_count=*/1);
  {
    CpuPermit permit(scheduler, {"ada", "1"});
    permit.acquire();
    permit.begin_blocking(WaitCause::other);
    EXPECT_EQ(scheduler.get_other_waiter_count(), 1);
  }

  EXPECT_EQ(scheduler.get_other_waiter_count(), 0);
}

TEST_F(CpuSchedulerTest, RunsSmallQueryBeforeLargeOnes) {
  const std::vector<int> counts = run_time_slices({{"ada", "1"}, {"bob", "2", true}}, 20);

  EXPECT_EQ(counts[1], 20);
}

TEST_F(CpuSchedulerTest, LimitsSmallQueriesToHalfOfTimeWhileLargeOnesWait) {
  const std::vector<int> counts = run_time_slices({{"ada", "1"}, {"bob", "2", true}}, 2000);

  EXPECT_NEAR(counts[0], 1000, 50);
}

TEST_F(CpuSchedulerTest, GivesThePermitOfAStuckHolderToAWaiter) {
  CpuPermit stuck(scheduler_, {"ada", "1", true});
  CpuPermit merge(scheduler_, {"ada", "2", true});
  stuck.acquire();
  const std::jthread merge_thread([&] {
    merge.acquire();
    merge.release();
  });
  wait_for_waiters(1);

  for (int slice = 0; slice < 100; ++slice) {
    now_ = now_.load() + 25ms;
    scheduler_.end_time_slice();
  }

  EXPECT_EQ(get_waiter_count(), 0U);
  stuck.release();
}

TEST_F(CpuSchedulerTest, StartsSmallQueryBeforeLargeHolderYields) {
  CpuPermit large(scheduler_, {"ada", "1"});
  CpuPermit small(scheduler_, {"ada", "2", true});
  large.acquire();

  small.acquire();

  const std::jthread large_thread([&] {
    large.yield_if_requested();
    large.release();
  });
  wait_for_waiters(1);
  small.release();
  EXPECT_EQ(get_waiter_count(), 0U);
}

TEST_F(CpuSchedulerTest, StartsFurtherSmallQueryWhileLargeHolderHasNotYielded) {
  CpuPermit large(scheduler_, {"ada", "1"});
  large.acquire();

  for (const char* job_id : {"2", "3"}) {
    CpuPermit small(scheduler_, {"ada", job_id, true});
    small.acquire();
    small.release();
  }

  EXPECT_TRUE(scheduler_.is_saturated());
  large.release();
}

TEST_F(CpuSchedulerTest, ReleasesPermitInsideBlockingScope) {
  CpuPermit blocked(scheduler_, {"ada", "1"});
  CpuPermit other(scheduler_, {"ada", "1"});
  blocked.acquire();
  exchange_thread_observer(&blocked);
  const std::jthread other_thread([&] {
    other.acquire();
    other.release();
  });
  wait_for_waiters(1);

  {
    const BlockingScope blocking;
    EXPECT_EQ(get_waiter_count(), 0U);
  }

  exchange_thread_observer(nullptr);
  blocked.release();
}

TEST_F(CpuSchedulerTest, InterruptEndsWaitWhilePermitIsHeld) {
  CpuPermit holder(scheduler_, {"ada", "1"});
  CpuPermit cancelled(scheduler_, {"ada", "1"});
  holder.acquire();
  const std::jthread cancelled_thread([&] {
    cancelled.acquire();
    cancelled.release();
  });
  wait_for_waiters(1);

  cancelled.interrupt_waits();

  EXPECT_EQ(get_waiter_count(), 0U);
  holder.release();
}

}  // namespace nearcut
