#pragma once

#include <cstddef>
#include <functional>

#include "base/result.h"

namespace nearcut {

/// Is called often during a long computation, which its error ends. May be empty.
using InterruptionCheck = std::function<Status()>;

/// Supervises the planning on one thread. The functions that describe a plan also serve running
/// work and return no errors, so an error of the monitor unwinds them as an exception.
struct PlanningMonitor {
  InterruptionCheck check_interruption;
  /// Is given the size of a table before it is allocated. May be empty.
  std::function<Status(std::size_t table_bytes)> reserve_table;
};

/// Returns the status of `function`, or the error with which `monitor` ended it.
[[nodiscard]] Status run_monitored(const PlanningMonitor& monitor,
                                   const std::function<Status()>& function);

/// These have no effect outside run_monitored(). The first is cheap enough for inner loops.
void poll_planning_interruption();
void reserve_planning_table(std::size_t table_bytes);

}  // namespace nearcut
