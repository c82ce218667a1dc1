#pragma once

#include <functional>
#include <memory>
#include <mutex>

#include "node/query/plan_cache.h"

namespace nearcut {

/// A worker's description of a job whose plan found no room in the plan pool. It derives the plan
/// again when needed, until there is room. Waiting for room instead could deadlock jobs that hold
/// plans on different nodes. Thread-safe.
class UnpinnedJob final : public JobDescription {
 public:
  /// `derive_job` returns an equivalent of `job`, and does not block.
  UnpinnedJob(PlanCache& cache, const std::shared_ptr<const PlannedJob>& job,
              std::function<std::shared_ptr<const PlannedJob>()> derive_job);

  [[nodiscard]] std::shared_ptr<const PlannedJob> acquire_job() const;

  const ChainProfile& get_chain_profile() const override { return profile_; }
  std::int64_t get_segment_count() const override { return segment_count_; }
  std::int64_t get_task_count(std::int64_t segment_id) const override {
    return acquire_job()->get_task_count(segment_id);
  }
  TaskLocation locate_task(TaskId task) const override { return acquire_job()->locate_task(task); }
  std::vector<std::int64_t> list_run_segment_ids(TaskId task) const override {
    return acquire_job()->list_run_segment_ids(task);
  }
  std::uint64_t get_scan_key(TaskId task) const override {
    return acquire_job()->get_scan_key(task);
  }
  /// Includes the plan, which running work keeps alive.
  std::size_t get_work_memory_bytes(const Work& work) const override {
    return acquire_job()->get_work_memory_bytes(work) + plan_bytes_;
  }
  std::size_t get_partial_memory_bytes(std::int64_t segment_id) const override {
    return acquire_job()->get_partial_memory_bytes(segment_id);
  }
  std::size_t get_frame_memory_bytes(const Block& frame) const override {
    return get_block_capacity(frame.size());
  }

 private:
  PlanCache& cache_;
  const std::function<std::shared_ptr<const PlannedJob>()> derive_job_;
  const ChainProfile profile_;
  const std::int64_t segment_count_;
  const std::size_t plan_bytes_;

  mutable std::mutex mutex_;
  mutable std::weak_ptr<const PlannedJob> last_job_;
  mutable Reservation reservation_;
  mutable std::shared_ptr<const PlannedJob> pinned_job_;
};

/// Returns the job behind `description`, which is a PlannedJob or an UnpinnedJob.
[[nodiscard]] std::shared_ptr<const PlannedJob> acquire_planned_job(
    const std::shared_ptr<const JobDescription>& description);

}  // namespace nearcut
