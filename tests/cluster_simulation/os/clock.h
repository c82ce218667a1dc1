#pragma once

#include <ctime>

#include "cluster_simulation/os/scheduler.h"

namespace nearcut::cluster_simulation {

/// Returns the value of the calling process's `clock` at the start of the simulation.
[[nodiscard]] inline Duration get_clock_origin(clockid_t clock) {
  const Process* process = get_current_process();
  const bool is_calendar_clock = clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE;
  return (is_calendar_clock ? 1'800'000'000s : 100'000s) +
         (process != nullptr ? process->clock_offset : 0s);
}

/// Saturates at about 130 years.
[[nodiscard]] inline Duration convert_to_duration(const timespec& time) {
  return std::chrono::seconds(std::min<time_t>(time.tv_sec, UINT32_MAX)) + Duration(time.tv_nsec);
}

[[nodiscard]] inline timespec convert_to_timespec(Duration duration) {
  return {duration / 1s, (duration % 1s).count()};
}

[[nodiscard]] inline timespec read_clock(clockid_t clock) {
  return convert_to_timespec(get_clock_origin(clock) + get_time());
}

[[nodiscard]] inline Time convert_deadline(clockid_t clock, const timespec* deadline) {
  return deadline != nullptr ? convert_to_duration(*deadline) - get_clock_origin(clock)
                             : kNoDeadline;
}

}  // namespace nearcut::cluster_simulation
