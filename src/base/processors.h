#pragma once

#include <sched.h>

#include <cstdint>

namespace nearcut {

/// Counts the processors in the affinity mask of the calling thread.
[[nodiscard]] inline std::int64_t count_usable_processors() {
  cpu_set_t processors;
  return sched_getaffinity(0, sizeof(processors), &processors) == 0 ? CPU_COUNT(&processors) : 1;
}

}  // namespace nearcut
