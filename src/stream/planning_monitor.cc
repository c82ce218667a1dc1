#include "stream/planning_monitor.h"

#include <chrono>
#include <exception>
#include <utility>

namespace nearcut {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kInterruptionCheckInterval{10};

struct PlanningAborted : std::exception {};

struct MonitoredRun {
  explicit MonitoredRun(const PlanningMonitor& run_monitor)
      : monitor(run_monitor), outer_run(std::exchange(current_run, this)) {}
  MonitoredRun(const MonitoredRun&) = delete;
  MonitoredRun& operator=(const MonitoredRun&) = delete;
  ~MonitoredRun() { current_run = outer_run; }

  void abort_on_error(Status status) {
    if (!status) {
      abort_status = std::move(status);
      throw PlanningAborted();
    }
  }

  static inline thread_local MonitoredRun* current_run = nullptr;

  const PlanningMonitor& monitor;
  MonitoredRun* outer_run;
  Clock::time_point next_check_time;
  Status abort_status;
};

}  // namespace

Status run_monitored(const PlanningMonitor& monitor, const std::function<Status()>& function) {
  MonitoredRun run(monitor);
  try {
    return function();
  } catch (const PlanningAborted&) {
    return std::move(run.abort_status);
  }
}

void poll_planning_interruption() {
  MonitoredRun* run = MonitoredRun::current_run;
  if (run != nullptr && run->monitor.check_interruption && Clock::now() >= run->next_check_time) {
    run->abort_on_error(run->monitor.check_interruption());
    run->next_check_time = Clock::now() + kInterruptionCheckInterval;
  }
}

void reserve_planning_table(std::size_t table_bytes) {
  if (MonitoredRun* run = MonitoredRun::current_run; run != nullptr && run->monitor.reserve_table) {
    run->abort_on_error(run->monitor.reserve_table(table_bytes));
  }
}

}  // namespace nearcut
