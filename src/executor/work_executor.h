#pragma once

#include <map>
#include <memory>

#include "base/thread.h"
#include "executor/activity_monitor.h"
#include "executor/running_work.h"
#include "service/context.h"

namespace nearcut {

/// Runs each unit of work and shared scan on a thread of its own, and merges on a pool, and reports
/// the results to the scheduler. Scheduler thread only, except for join_threads().
class WorkExecutor {
 public:
  WorkExecutor(const NodeConfig& config, SchedulerLoop& scheduler, DataService& data);

  void start_work(WorkRequest request);
  void start_shared_scan(std::vector<WorkRequest> requests);
  void start_merge(MergeRequest request);

  /// Returns nullptr if the work has ended.
  [[nodiscard]] RunningWork* find_work(WorkId work_id);

  [[nodiscard]] CpuScheduler& get_cpu_scheduler() { return cpu_scheduler_; }

  /// Returns true if work of a large query runs and does not wait for its output to be taken.
  [[nodiscard]] bool has_active_large_work() const;

  [[nodiscard]] ActivityMonitor& get_activity_monitor() { return activity_monitor_; }
  /// Call it on every tick.
  void sample_activity(bool has_queued_work, bool is_prefetching,
                       std::chrono::nanoseconds scheduler_cpu_time);

  /// Also cancels work that starts later.
  void cancel_all_work();
  void join_threads();

 private:
  struct WorkEntry {
    WorkEntry(const RunningWork::Resources& resources, WorkId work_id, const JobIdentity& identity,
              bool is_urgent)
        : work(resources, work_id, identity, is_urgent),
          job_key{identity.user, identity.group_id},
          is_small(identity.is_small) {}

    RunningWork work;
    JobKey job_key;
    bool is_small;
    ActivityLog::Time start_time = std::chrono::steady_clock::now();
  };

  /// Returns false, without an effect, unless the merge costs less than passing it to a thread.
  [[nodiscard]] bool try_merge_inline(MergeRequest& request);
  /// May block.
  [[nodiscard]] static bool merges_in_filter_process(
      const std::shared_ptr<const JobDescription>& description);
  [[nodiscard]] ThreadPool& get_large_work_threads(bool is_link_bound);
  [[nodiscard]] RunningWork& add_work(WorkId work_id, const JobIdentity& identity, bool is_urgent);
  /// These are thread-safe.
  void report_outcome(WorkId work_id, WorkOutcome outcome);
  void report_merge(WorkId work_id, Result<Block> parent);

  CpuScheduler cpu_scheduler_;
  const RunningWork::Resources resources_;
  std::map<WorkId, WorkEntry> running_work_;
  ActivityMonitor activity_monitor_;
  bool is_stopping_ = false;
  /// Separate, because an unprivileged thread cannot raise its priority again.
  ThreadPool small_query_threads_;
  ThreadPool large_query_threads_;
  /// Bounded: hundreds of nodes can send partials at once, and a merge waits only for a CPU permit.
  ThreadPool large_merge_threads_;
  /// Separate, because a registered filter can hang.
  ThreadPool filter_merge_threads_;
};

}  // namespace nearcut
