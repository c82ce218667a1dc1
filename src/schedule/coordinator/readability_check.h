#pragma once

#include <deque>
#include <set>
#include <vector>

#include "schedule/coordinator/dispatcher.h"

namespace nearcut::schedule {

/// Finds all unreadable input of a job that is about to fail, by probing every task of its
/// undelivered result segments. The outcome counts the tasks that were not checked before the
/// check's deadline.
class ReadabilityCheck : private TaskOwner {
 public:
  /// Covers `open_segment_ids` and the segments from `next_segment_id` on, and then the missing
  /// segments of the other partitions.
  ReadabilityCheck(JobContext& job, const std::vector<std::int64_t>& open_segment_ids,
                   std::int64_t next_segment_id, Error cause);

  void finish_probe(const Execution& execution, const wire::ExecutionFinished& event);
  void fail_probe(const Execution& execution, const Session* failed_node);
  /// Returns the job's outcome once the check is complete.
  [[nodiscard]] std::optional<JobOutcome> advance_check();

  [[nodiscard]] Dispatcher& get_dispatcher() { return dispatcher_; }

 private:
  ExecutionId start_task(TaskId task, const Route& route, std::uint64_t input_bytes) override;
  bool reserve_hedge(TaskId /*task*/) override { return false; }

  [[nodiscard]] std::optional<std::int64_t> take_next_segment();
  [[nodiscard]] std::optional<TaskId> take_next_task();
  /// Returns false before the deadline. Otherwise counts the task as unchecked, and lists its run
  /// if no replica of that is reachable.
  [[nodiscard]] bool resolve_without_probe(TaskId task);
  [[nodiscard]] JobOutcome build_outcome() const;

  JobContext& job_;
  Dispatcher dispatcher_;
  Error cause_;
  const Time start_time_;
  Time next_sweep_time_{};
  std::deque<std::int64_t> open_segment_ids_;
  std::int64_t next_segment_id_;
  std::int64_t next_other_segment_id_ = 0;
  /// The remaining tasks of the current segment.
  Subtree remaining_;
  std::int64_t probe_count_ = 0;
  std::int64_t unchecked_task_count_ = 0;
  std::set<std::int64_t> unreadable_ids_;
};

}  // namespace nearcut::schedule
