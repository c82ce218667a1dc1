#pragma once

#include <functional>
#include <vector>

#include "schedule/coordinator/combiner_lag.h"

namespace nearcut::schedule {

/// Decides when one job checkpoints the partials of its combiners, and which ones.
class CheckpointPolicy {
 public:
  CheckpointPolicy(const JobRequest& request, Time start_time)
      : request_(request), start_time_(start_time) {}

  /// Counts a task whose partial has reached its combiner.
  void count_task() { ++recent_task_count_; }
  /// Returns false if no round of checkpoints is due. `job_count` jobs share the storage nodes.
  [[nodiscard]] bool begin_round(Time now, std::int64_t job_count);
  /// Returns those of a segment's `partials` that this round checkpoints, the largest first.
  [[nodiscard]] std::vector<Subtree> select_subtrees(
      const HeldPartials& partials, std::int64_t segment_task_count, Time segment_open_time,
      const std::function<bool(const Subtree&)>& has_checkpoint) const;

 private:
  const JobRequest& request_;
  Time start_time_;
  Time round_time_{};
  Time interval_{};
  std::int64_t min_task_count_ = 0;
  /// The tasks that were counted since `round_time_`.
  std::int64_t recent_task_count_ = 0;
};

}  // namespace nearcut::schedule
