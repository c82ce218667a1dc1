#pragma once

#include <deque>
#include <vector>

#include "schedule/worker/memory_preemption.h"
#include "schedule/worker/scan_queue.h"
#include "schedule/worker/slot_table.h"

namespace nearcut::schedule {

/// The executions that wait on a node, and the order in which they start.
class WorkQueue {
 public:
  WorkQueue(const SchedulerContext& context, const SlotTable& slots,
            const MemoryPreemption& preemption)
      : context_(context), slots_(slots), preemption_(preemption), scans_(context) {}

  void add_execution(WorkerExecution& execution);
  void remove_execution(const WorkerExecution& execution);

  /// Returns the next execution for which there is a slot, or nullptr: transfers first, then small
  /// queries, then the user with the least usage, then that user's job with the least usage. Among
  /// the jobs that share scans and are within their share, the ScanQueue chooses.
  [[nodiscard]] WorkerExecution* select_execution();
  /// Returns `first` and the executions that are to share its scan, which together need at most
  /// `available_bytes`. Returns none if the scan should wait for more memory.
  [[nodiscard]] std::vector<WorkerExecution*> select_scan_members(
      WorkerExecution& first, std::size_t available_bytes) const;
  /// Removes `members`, which start together.
  void start_members(const std::vector<WorkerExecution*>& members);

  [[nodiscard]] ScanQueue& get_scans() { return scans_; }
  [[nodiscard]] const ScanQueue& get_scans() const { return scans_; }
  [[nodiscard]] std::size_t get_queued_count() const { return queued_count_; }
  /// Returns true if a large job has work for which there is a slot.
  [[nodiscard]] bool has_startable_work() const;

 private:
  struct Candidate {
    WorkerJob* job;
    FairRank<double> rank;
  };

  [[nodiscard]] bool can_start_work(const WorkerJob& job) const;
  /// Such a coordinator has given its queued work to other nodes.
  [[nodiscard]] bool is_coordinator_unreachable(const WorkerJob& job) const;
  /// Returns true if a user or job with `usage` may start a scan before the one that is `next`.
  /// Returns true if a second scan of a segment, or an order that follows the fair shares closely,
  /// would cost every user more than a temporary lead of one user does.
  [[nodiscard]] bool are_scans_costly() const;
  [[nodiscard]] bool is_within_share(const SlotUsage& usage, const SlotUsage& next) const;
  /// Sorts `candidates` by rank, and removes those whose user or job exceeds its share.
  void keep_eligible_candidates(std::vector<Candidate>& candidates) const;
  [[nodiscard]] WorkerExecution* select_scan(const std::vector<Candidate>& candidates);
  /// Returns true if `candidate` may join the scan that `first` starts in its user's turn.
  [[nodiscard]] bool can_join_scan(const WorkerExecution& candidate,
                                   const WorkerExecution& first) const;

  const SchedulerContext& context_;
  const SlotTable& slots_;
  const MemoryPreemption& preemption_;
  /// The jobs with queued work.
  std::vector<WorkerJob*> waiting_jobs_;
  /// Copies of partials, which need memory but no slot.
  std::deque<WorkerExecution*> transfers_;
  ScanQueue scans_;
  std::size_t queued_count_ = 0;
  std::uint64_t started_scan_count_ = 0;
};

}  // namespace nearcut::schedule
