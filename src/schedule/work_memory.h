#pragma once

#include <cstddef>

#include "plan/task_classes.h"
#include "schedule/job_description.h"

namespace nearcut {

/// The largest reservations of a job; 0 where it makes none.
struct WorkMemory {
  /// In the work pool of each kind of node.
  std::size_t storage_bytes = 0;
  std::size_t compute_bytes = 0;
  /// The partials that a combiner must hold at once to complete a result segment.
  std::size_t combine_bytes = 0;

  /// Covers `task` and its result segment, for every cut and combiner that the job allows.
  void include_task(const JobDescription& job, TaskId task);
};

/// Returns the maximum over all tasks of `job`.
[[nodiscard]] Result<WorkMemory> compute_max_work_memory(
    const PlannedJob& job, const InterruptionCheck& check_interruption = {});

}  // namespace nearcut
