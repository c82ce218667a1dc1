#pragma once

#include <cstddef>

#include "schedule/job_description.h"

namespace nearcut {

/// The largest reservation of a job in the work pool of each kind of node; 0 if it has none there.
struct WorkMemory {
  std::size_t storage_bytes = 0;
  std::size_t compute_bytes = 0;
};

/// Covers every cut and combiner that the job's ChainProfile allows. It examines all tasks of a job
/// of up to `max_task_count`, and a pseudorandom sample of about that many otherwise.
[[nodiscard]] WorkMemory compute_max_work_memory(const JobDescription& job,
                                                 std::int64_t max_task_count);

}  // namespace nearcut
