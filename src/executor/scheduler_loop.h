#pragma once

#include <optional>
#include <utility>

#include "net/serial_queue.h"
#include "schedule/scheduler.h"

namespace nearcut {

/// Applies the inputs of a Scheduler in order, and flushes it after each batch. An input is a
/// callable, possibly move-only, that takes the Scheduler. "Scheduler thread only" in other classes
/// means inside an input or a method of the SchedulerHost.
///
/// Inputs run on the network thread, which saves two wake-ups per round trip, unless the scheduler
/// is told to use its own (journal/design/coordinator-threads.md).
class SchedulerLoop {
 public:
  SchedulerLoop(EventLoop& network_loop, SchedulerOptions options, SchedulerHost& host,
                bool has_own_thread)
      : network_loop_(network_loop),
        scheduler_(std::move(options), host),
        queue_(network_loop, [this] { scheduler_.flush(); }) {
    if (has_own_thread) {
      own_loop_.emplace("scheduler");
    }
  }

  /// Thread-safe.
  template <typename Input>
  void post_input(Input input) {
    queue_.post([this, input = std::move(input)]() mutable { input(scheduler_); });
  }

  /// Like post_input(), but waits. Not for the network thread or the scheduler thread.
  void apply_input(const std::function<void(Scheduler&)>& input) {
    queue_.run_and_wait([&] { input(scheduler_); });
  }

  /// Applies from the next batch on, if there is an own thread. Scheduler thread only.
  void select_thread(bool uses_own_thread);

  /// Returns the scheduler to the network thread for good. Called like apply_input().
  void stop_own_thread();

  /// Adds to the result the CPU time of the busier of the two threads since the previous call.
  /// `network_cpu_time` is the total of the network thread. Scheduler thread only.
  [[nodiscard]] std::chrono::nanoseconds update_cpu_time(std::chrono::nanoseconds network_cpu_time);

 private:
  EventLoop& network_loop_;
  Scheduler scheduler_;
  SerialQueue queue_;
  std::optional<EventLoop> own_loop_;
  bool is_own_loop_stopped_ = false;
  /// The values at the last update_cpu_time().
  std::chrono::nanoseconds network_cpu_time_{};
  std::chrono::nanoseconds own_cpu_time_{};
  std::chrono::nanoseconds cpu_time_{};
};

}  // namespace nearcut
