#pragma once

#include <utility>

#include "net/event_loop.h"
#include "schedule/scheduler.h"

namespace nearcut {

/// Confines a Scheduler to an event loop, and flushes it after each batch of inputs. An input is a
/// callable, possibly move-only, that takes the Scheduler.
class SchedulerLoop {
 public:
  SchedulerLoop(EventLoop& loop, SchedulerOptions options, SchedulerHost& host)
      : loop_(loop), scheduler_(std::move(options), host) {}

  /// Loop thread only.
  template <typename Input>
  void apply_input(Input&& input) {
    input(scheduler_);
    if (!std::exchange(is_flush_pending_, true)) {
      loop_.post([this] {
        is_flush_pending_ = false;
        scheduler_.flush();
      });
    }
  }

  /// Thread-safe.
  template <typename Input>
  void post_input(Input input) {
    loop_.post([this, input = std::move(input)]() mutable { apply_input(input); });
  }

  /// Loop thread only.
  [[nodiscard]] const Scheduler& get_scheduler() const { return scheduler_; }

 private:
  EventLoop& loop_;
  Scheduler scheduler_;
  bool is_flush_pending_ = false;
};

}  // namespace nearcut
