#pragma once

#include <array>
#include <map>

#include "schedule/worker/worker_execution.h"

namespace nearcut::schedule {

/// Counts the work slots in use, and decides from the load of CPUs and disks how many are useful.
class SlotTable {
 public:
  explicit SlotTable(const SchedulerContext& context) : context_(context) {}

  /// `change` is 1 when `execution` is created and -1 when it ends.
  void count_execution(const WorkerExecution& execution, int change);
  /// Also charges the execution's job and user.
  void update_usage(const WorkerExecution& execution, const ExecutionUsage& previous,
                    const ExecutionUsage& current);
  void handle_tick();
  void record_cold_read();

  [[nodiscard]] std::size_t get_large_slot_count() const;
  [[nodiscard]] bool has_free_slot(bool is_small) const;
  /// A further scan would only wait for a CPU permit, and no task could join it meanwhile.
  [[nodiscard]] bool has_enough_scans() const;
  /// Returns true if `job` may start work beyond these two limits, because overdue work of another
  /// user holds more slots than the job's user has. The CPU and disk schedulers then divide the
  /// node.
  [[nodiscard]] bool has_extra_slot(const WorkerJob& job) const;
  /// Returns true if running work keeps the bottleneck busy while a scan waits for memory.
  [[nodiscard]] bool can_delay_scan() const;
  /// Returns true if several jobs have work that can share scans.
  [[nodiscard]] bool has_concurrent_scans() const { return scan_counts_by_job_.size() > 1; }
  /// Returns NodeLoad::scan_job_count.
  [[nodiscard]] std::size_t get_scan_job_count() const;
  /// Returns true if work has recently waited for a disk, so that a repeated read is expensive.
  [[nodiscard]] bool has_cold_reads() const { return context_.now < cold_read_deadline_; }
  [[nodiscard]] bool is_disk_bound() const;
  [[nodiscard]] std::size_t get_running_count() const { return running_count_; }

 private:
  struct SlotHolder {
    const ResourceUsage* user = nullptr;
    WorkId scan_id = 0;
    Time overdue_time{};
  };

  /// The slots of small or of large queries, by their users.
  struct SlotShares {
    void count_overdue_slots(Time now);

    std::map<WorkId, SlotHolder> holders;
    std::map<const ResourceUsage*, int> holder_counts_by_user;
    /// The values at the last tick, for all users and for the one with the most.
    std::size_t overdue_count = 0;
    int max_user_overdue_count = 0;
  };

  const SchedulerContext& context_;
  /// The executions that have a scan key.
  std::map<const JobGroup*, int> scan_counts_by_job_;
  /// The executions that use each slot, by WorkerExecution::get_scan_id().
  /// Indexed by JobIdentity::is_small.
  std::array<std::map<WorkId, int>, 2> used_slots_;
  /// The same for the executions that have a scan key.
  std::map<WorkId, int> scan_slots_;
  /// Indexed by JobIdentity::is_small.
  std::array<SlotShares, 2> shares_;
  std::size_t running_count_ = 0;
  /// The state at the last tick.
  bool is_cpu_saturated_ = false;
  /// The recent fraction of used slots that wait for a local disk.
  double disk_wait_fraction_ = 0;
  Time cold_read_deadline_{};
  /// When a scan last started or ended.
  Time scan_progress_time_{};
};

}  // namespace nearcut::schedule
