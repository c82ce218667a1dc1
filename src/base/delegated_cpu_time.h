#pragma once

#include <chrono>

namespace nearcut {

/// Adds the CPU time that another process used for the calling thread to get_thread_cpu_time().
void add_delegated_cpu_time(std::chrono::nanoseconds cpu_time);

}  // namespace nearcut
