#include "executor/activity_log.h"

#include <gtest/gtest.h>

namespace nearcut {
namespace {

using namespace std::chrono_literals;

class ActivityLogTest : public testing::Test {
 protected:
  void add_samples(Activity activity, std::chrono::seconds duration) {
    for (const auto end_time = time_ + duration; time_ < end_time;) {
      totals_[activity] += 0.1;
      log_.add_sample(time_ += 100ms, totals_);
    }
  }

  ActivityLog log_;
  ActivityLog::Time time_;
  ActivitySeconds totals_{};
};

TEST_F(ActivityLogTest, KeepsPhasesOfJobAfterLongIdlePeriod) {
  add_samples(Activity::idle, 100s);
  const ActivityLog::Time start_time = time_;
  add_samples(Activity::disk, 4s);
  add_samples(Activity::computing, 6s);
  add_samples(Activity::idle, 3600s);

  const ActivitySeconds seconds = log_.sum_activity(start_time, start_time + 8s);

  EXPECT_NEAR(seconds[Activity::disk], 4, 0.2);
  EXPECT_NEAR(seconds[Activity::computing], 4, 0.2);
  EXPECT_NEAR(seconds[Activity::idle], 0, 0.2);
}

TEST_F(ActivityLogTest, ResolvesRecentAndOldPhasesOfBusyNode) {
  add_samples(Activity::disk, 1800s);
  const ActivityLog::Time old_time = time_;
  add_samples(Activity::computing, 1800s);
  add_samples(Activity::sending, 1s);

  EXPECT_NEAR(log_.sum_activity(time_ - 2s, time_)[Activity::sending], 1, 0.1);
  EXPECT_NEAR(log_.sum_activity(old_time - 300s, old_time + 300s)[Activity::disk], 300, 30);
}

TEST_F(ActivityLogTest, KeepsRunningLargeJobBesideManyOthers) {
  const JobKey long_job{"ada", "long"};
  for (std::size_t index = 0; index < 2 * ActivityLog::kMaxJobCount; ++index) {
    const ActivityLog::JobWork work{.work_count = 1, .start_time = time_, .end_time = time_ += 1s};
    log_.add_work(long_job, /*is_small=*/false, work);
    log_.add_work({"ada", "large" + std::to_string(index)}, /*is_small=*/false, work);
    log_.add_work({"ada", "small" + std::to_string(index)}, /*is_small=*/true, work);
  }

  EXPECT_EQ(log_.find_job(long_job)->work_count, 2 * ActivityLog::kMaxJobCount);
  EXPECT_EQ(log_.find_job({"ada", "large0"}), nullptr);
  EXPECT_EQ(log_.find_job({"ada", "small0"}), nullptr);
}

}  // namespace
}  // namespace nearcut
