#pragma once

#include <atomic>

#include "base/blocking_scope.h"
#include "base/thread.h"
#include "executor/job_key.h"
#include "executor/scheduler_loop.h"
#include "scan/local_partial_store.h"
#include "schedule/checkpoint_archive.h"

namespace nearcut {

/// Keeps the checkpoints and the cached roots of jobs as entries of the partial store. The
/// checkpoints of all partitions of a job have one PartialGroup.
class StoredCheckpoints final : public schedule::CheckpointArchive, private BlockingObserver {
 public:
  /// The arguments must outlive the object.
  StoredCheckpoints(SchedulerLoop& scheduler, LocalPartialStore& store)
      : scheduler_(scheduler), store_(store) {}

  [[nodiscard]] std::vector<schedule::Subtree> list_checkpoints(const JobIdentity& job) override;
  void write_checkpoint(const JobIdentity& job, const std::vector<std::string>& dataset_uuids,
                        const schedule::Subtree& subtree,
                        std::shared_ptr<const Block> partial) override;
  void remove_checkpoint(const JobIdentity& job, const schedule::Subtree& subtree) override;
  [[nodiscard]] std::vector<schedule::Subtree> list_cached_roots(const JobIdentity& job) override;
  void write_cached_root(const JobIdentity& job, const std::vector<std::string>& dataset_uuids,
                         const schedule::Subtree& root, std::shared_ptr<const Block> partial,
                         double input_bytes) override;
  void load_checkpoint(WorkId work_id, const JobIdentity& job,
                       const schedule::Subtree& subtree) override;

  /// Removes the checkpoints of all partitions and computations of the job.
  void remove_job(const JobKey& key);
  /// Waits for the running loads.
  void stop_loads();

 private:
  [[nodiscard]] std::optional<Block> read_partial(const JobIdentity& job,
                                                  const schedule::Subtree& subtree);

  void begin_blocking(WaitCause /*cause*/) override {}
  void end_blocking() override {}
  [[nodiscard]] bool is_cancelled() const override { return is_stopping_; }

  SchedulerLoop& scheduler_;
  LocalPartialStore& store_;
  std::atomic<bool> is_stopping_ = false;
  ThreadPool threads_{"checkpoint-load", /*max_thread_count=*/2};
};

}  // namespace nearcut
