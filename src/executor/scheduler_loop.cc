#include "executor/scheduler_loop.h"

#include <algorithm>

#include "base/thread.h"

namespace nearcut {

void SchedulerLoop::select_thread(bool uses_own_thread) {
  queue_.set_loop(uses_own_thread && own_loop_ && !is_own_loop_stopped_ ? *own_loop_
                                                                        : network_loop_);
}

void SchedulerLoop::stop_own_thread() {
  queue_.run_and_wait([this] {
    is_own_loop_stopped_ = true;
    select_thread(/*uses_own_thread=*/false);
  });
  if (own_loop_) {
    own_loop_->stop();
  }
}

std::chrono::nanoseconds SchedulerLoop::update_cpu_time(std::chrono::nanoseconds network_cpu_time) {
  const auto own_cpu_time =
      network_loop_.is_current_thread() ? own_cpu_time_ : get_thread_cpu_time();
  cpu_time_ += std::max(network_cpu_time - std::exchange(network_cpu_time_, network_cpu_time),
                        own_cpu_time - std::exchange(own_cpu_time_, own_cpu_time));
  return cpu_time_;
}

}  // namespace nearcut
