#include "schedule/worker/combiner.h"

#include <gtest/gtest.h>

#include "schedule/test_support.h"
#include "simulation/symbolic_job.h"

namespace nearcut::schedule {
namespace {

TEST(CombinerTest, ReportsRestoredSubtreeOnlyAfterMergeInsideItHasEnded) {
  constexpr std::uint64_t kEpoch = 1;
  constexpr Subtree kRestored{0, 0, 4};
  NullSchedulerHost host;
  SchedulerContext context({.combine_pool_bytes = kGibibyte}, host);
  Combiner combiner(context);
  std::vector<CoordinatorId> reporting_ids;
  const auto job = std::make_shared<WorkerJob>();
  job->reporting_coordinator_ids = &reporting_ids;
  job->identity = std::make_shared<JobIdentity>();
  job->user_usage = std::make_shared<ResourceUsage>();
  job->description = std::make_shared<simulation::SymbolicJob>(
      /*job_index=*/0, simulation::JobShape{.tasks_per_segment = 8}, /*storage_node_count=*/2);
  wire::SegmentSlots slots;
  slots.set_segment_epoch(kEpoch);
  combiner.open_segment(job, slots);
  combiner.grant_slots();
  const auto get_last_reported_subtree = [&] {
    return decode_subtree(job->report.open_message().events().rbegin()->held_partial().subtree());
  };

  for (const Subtree& subtree : {Subtree{0, 0, 1}, Subtree{0, 1, 2}, kRestored}) {
    wire::HeldPartial header;
    header.set_segment_epoch(kEpoch);
    encode_subtree(subtree, *header.mutable_subtree());
    combiner.receive_partial(job, header, simulation::encode_symbol({}));
  }

  // The coordinator would reuse the slots that the merge of the first two partials still holds.
  EXPECT_NE(get_last_reported_subtree(), kRestored);
  combiner.finish_merge(context.last_work_id, simulation::encode_symbol({}));
  EXPECT_EQ(get_last_reported_subtree(), kRestored);
}

class CombinerBackfillTest : public testing::Test {
 protected:
  /// Opens the only segment of a new user's large job, which needs 5 slots of `partial_bytes`.
  std::shared_ptr<WorkerJob> open_job(std::size_t partial_bytes) {
    auto job = jobs_.emplace_back(std::make_shared<WorkerJob>());
    job->reporting_coordinator_ids = &reporting_ids_;
    job->identity = std::make_shared<JobIdentity>();
    job->user_usage = std::make_shared<ResourceUsage>();
    job->description = std::make_shared<simulation::SymbolicJob>(
        /*job_index=*/0,
        simulation::JobShape{.tasks_per_segment = 8, .partial_bytes = partial_bytes},
        /*storage_node_count=*/2);
    combiner_.open_segment(job, {});
    combiner_.grant_slots();
    return job;
  }

  static bool has_slots(const WorkerJob& job) { return job.usage.combine_bytes > 0; }

  NullSchedulerHost host_;
  /// Large jobs get 80 MiB.
  SchedulerContext context_{{.combine_pool_bytes = 100 * kMebibyte}, host_};
  std::vector<CoordinatorId> reporting_ids_;
  std::vector<std::shared_ptr<WorkerJob>> jobs_;
  Combiner combiner_{context_};
};

TEST_F(CombinerBackfillTest, SegmentThatFitsOvertakesWithoutDelayingTheFirst) {
  const auto running = open_job(10 * kMebibyte);
  const auto first = open_job(12 * kMebibyte);
  ASSERT_FALSE(has_slots(*first));

  EXPECT_TRUE(has_slots(*open_job(kKibibyte)));
  EXPECT_TRUE(has_slots(*open_job(3 * kMebibyte)));
  // These 10 MiB are free, but `first` needs them.
  EXPECT_FALSE(has_slots(*open_job(2 * kMebibyte)));

  combiner_.close_segment(*running, 0);
  combiner_.grant_slots();
  EXPECT_TRUE(has_slots(*first));
}

}  // namespace
}  // namespace nearcut::schedule
