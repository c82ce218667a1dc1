#include "schedule/fair_share.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <vector>

namespace nearcut {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using Time = SlotUsage::Time;

TEST(FairRankTest, EachFieldOutweighsAllLaterOnes) {
  using Rank = FairRank<int>;

  EXPECT_LT((Rank{false, 9, true, 9, 9}), Rank{.has_low_priority = true});
  EXPECT_LT((Rank{false, 0, true, 9, 9}), Rank{.user_usage = 1});
  EXPECT_LT((Rank{false, 0, false, 9, 9}), Rank{.has_low_secondary_priority = true});
  EXPECT_LT(Rank{.sequence_number = 9}, Rank{.job_usage = 1});
  EXPECT_LT(Rank{}, Rank{.sequence_number = 1});
}

TEST(SlotUsageTest, LeadOutlastsAverageCount) {
  SlotUsage usage;
  usage.add_slots(2, seconds(0));
  usage.add_slots(-2, seconds(5));

  EXPECT_LT(usage.get_average_count(seconds(60)), 0.01);
  EXPECT_NEAR(usage.get_lead_seconds(SlotUsage(), seconds(60)), 10, 2);
}

TEST(SlotUsageTest, UsersGetSimilarSlotTimeWhateverTheirJobCountsAndTaskDurations) {
  struct Job {
    std::size_t user_index = 0;
    Time task_duration{};
    SlotUsage usage;
  };
  for (int seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const std::size_t slot_count = 1 + random() % 8;
    std::vector<SlotUsage> users(2 + random() % 8);
    std::vector<Time> slot_times(users.size());
    std::vector<Job> jobs;
    for (std::size_t user_index = 0; user_index < users.size(); ++user_index) {
      const std::size_t job_count = 1 + random() % 6;
      jobs.insert(jobs.end(), job_count, Job{user_index, milliseconds(50 + random() % 450)});
    }
    std::multimap<Time, Job*> jobs_by_end_time;
    Time now{};
    const auto add_slots = [&](Job& job, double count) {
      job.usage.add_slots(count, now);
      users[job.user_index].add_slots(count, now);
    };

    while (now < seconds(100)) {
      Job& next = *std::ranges::min_element(jobs, {}, [&](const Job& job) {
        return FairRank<double>{.user_usage = users[job.user_index].get_priority_value(now),
                                .job_usage = job.usage.get_priority_value(now)};
      });
      add_slots(next, 1);
      slot_times[next.user_index] += next.task_duration;
      jobs_by_end_time.emplace(now + next.task_duration, &next);
      if (jobs_by_end_time.size() == slot_count) {
        const auto finished = jobs_by_end_time.extract(jobs_by_end_time.begin());
        now = finished.key();
        add_slots(*finished.mapped(), -1);
      }
    }

    const auto [min_time, max_time] = std::ranges::minmax(slot_times);
    EXPECT_LT(1.0 * max_time / min_time, 1.25);
  }
}

}  // namespace
}  // namespace nearcut
