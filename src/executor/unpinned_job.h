#pragma once

#include <functional>
#include <memory>
#include <mutex>

#include "executor/capacity.h"
#include "schedule/job_description.h"

namespace nearcut {

/// A worker's description of a job whose plan or datasets found no room in the plan pool. The plan
/// exists only while commands or running work use it. Waiting for room instead could deadlock jobs
/// that hold plans on different nodes. Thread-safe.
class UnpinnedJob final : public JobDescription {
 public:
  using JobResult = Result<std::shared_ptr<const PlannedJob>>;

  /// `derive_job` returns an equivalent of `job`. `dataset_bytes` is the size of the datasets that
  /// are dropped with the plan.
  UnpinnedJob(const std::shared_ptr<const PlannedJob>& job, std::size_t dataset_bytes,
              std::function<JobResult()> derive_job);

  /// Derives the plan again if it was dropped, which may block.
  [[nodiscard]] JobResult acquire_job() const;

  bool run_with_plan(const std::function<void()>& function) const override;
  const ChainProfile& get_chain_profile() const override { return profile_; }
  std::int64_t get_segment_count() const override { return segment_count_; }
  std::int64_t get_task_count(std::int64_t segment_id) const override {
    return find_job()->get_task_count(segment_id);
  }
  MergeTree build_merge_tree(std::int64_t segment_id) const override {
    return find_job()->build_merge_tree(segment_id);
  }
  TaskLocation locate_task(TaskId task) const override { return find_job()->locate_task(task); }
  std::vector<std::int64_t> list_run_segment_ids(TaskId task) const override {
    return find_job()->list_run_segment_ids(task);
  }
  ScanKey get_scan_key(TaskId task) const override { return find_job()->get_scan_key(task); }
  /// Includes the plan, which running work keeps alive.
  std::size_t get_work_memory_bytes(const Work& work) const override {
    return add_metadata_bytes(find_job()->get_work_memory_bytes(work) + plan_bytes_,
                              dataset_bytes_);
  }
  std::size_t get_partial_memory_bytes(std::int64_t segment_id) const override {
    return find_job()->get_partial_memory_bytes(segment_id);
  }
  std::size_t get_frame_memory_bytes(const Block& frame) const override {
    return get_block_capacity(frame.size());
  }

 private:
  /// Returns nullptr if the plan was dropped.
  [[nodiscard]] std::shared_ptr<const PlannedJob> find_job() const;

  const std::function<JobResult()> derive_job_;
  ChainProfile profile_;
  const std::int64_t segment_count_;
  const std::size_t plan_bytes_;
  const std::size_t dataset_bytes_;

  mutable std::mutex mutex_;
  mutable std::weak_ptr<const PlannedJob> job_;
};

/// Returns the job behind `description`, which is a PlannedJob or an UnpinnedJob.
[[nodiscard]] UnpinnedJob::JobResult acquire_planned_job(
    const std::shared_ptr<const JobDescription>& description);

}  // namespace nearcut
