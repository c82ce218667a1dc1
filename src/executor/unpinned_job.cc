#include "executor/unpinned_job.h"

#include "executor/capacity.h"
#include "executor/exceptions.h"

namespace nearcut {

UnpinnedJob::UnpinnedJob(const std::shared_ptr<const PlannedJob>& job, std::size_t dataset_bytes,
                         std::function<JobResult()> derive_job)
    : derive_job_(std::move(derive_job)),
      profile_(job->get_chain_profile()),
      segment_count_(job->get_segment_count()),
      plan_bytes_(estimate_plan_memory_bytes(job->get_plan())),
      dataset_bytes_(dataset_bytes),
      job_(job) {
  // A derivation would block the other members of the scan.
  profile_.can_share_scans = false;
}

UnpinnedJob::JobResult UnpinnedJob::acquire_job() const {
  if (auto job = find_job()) {
    return job;
  }
  NEARCUT_ASSIGN_OR_RETURN(auto job, convert_exceptions(derive_job_));
  const std::scoped_lock lock(mutex_);
  // run_with_plan() may be using the plan of a concurrent derivation.
  if (auto other_job = job_.lock()) {
    return other_job;
  }
  job_ = job;
  return job;
}

bool UnpinnedJob::run_with_plan(const std::function<void()>& function) const {
  const std::shared_ptr<const PlannedJob> job = find_job();
  return job && job->run_with_plan(function);
}

std::shared_ptr<const PlannedJob> UnpinnedJob::find_job() const {
  const std::scoped_lock lock(mutex_);
  return job_.lock();
}

UnpinnedJob::JobResult acquire_planned_job(
    const std::shared_ptr<const JobDescription>& description) {
  const auto* unpinned_job = dynamic_cast<const UnpinnedJob*>(description.get());
  return unpinned_job != nullptr ? unpinned_job->acquire_job()
                                 : std::static_pointer_cast<const PlannedJob>(description);
}

}  // namespace nearcut
