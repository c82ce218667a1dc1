#include "node/query/unpinned_job.h"

#include "node/query/capacity.h"

namespace nearcut {

UnpinnedJob::UnpinnedJob(PlanCache& cache, const std::shared_ptr<const PlannedJob>& job,
                         std::function<std::shared_ptr<const PlannedJob>()> derive_job)
    : cache_(cache),
      derive_job_(std::move(derive_job)),
      profile_(job->get_chain_profile()),
      segment_count_(job->get_segment_count()),
      plan_bytes_(estimate_plan_memory_bytes(job->get_plan())),
      last_job_(job) {
  cache_.keep_last_unpinned_plan(job);
}

std::shared_ptr<const PlannedJob> UnpinnedJob::acquire_job() const {
  std::unique_lock lock(mutex_);
  if (pinned_job_) {
    return pinned_job_;
  }
  std::shared_ptr<const PlannedJob> job = last_job_.lock();
  if (!job) {
    // The event loop must not wait for a derivation on a thread of low priority.
    lock.unlock();
    job = derive_job_();
    lock.lock();
    last_job_ = job;
  }
  if (auto reservation = cache_.try_reserve_plan(plan_bytes_, is_small_query(job->get_plan()))) {
    reservation_ = *std::move(reservation);
    pinned_job_ = job;
  } else {
    cache_.keep_last_unpinned_plan(job);
  }
  return job;
}

std::shared_ptr<const PlannedJob> acquire_planned_job(
    const std::shared_ptr<const JobDescription>& description) {
  const auto* unpinned_job = dynamic_cast<const UnpinnedJob*>(description.get());
  return unpinned_job != nullptr ? unpinned_job->acquire_job()
                                 : std::static_pointer_cast<const PlannedJob>(description);
}

}  // namespace nearcut
