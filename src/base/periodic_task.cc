#include "base/periodic_task.h"

#include "base/log.h"
#include "base/thread.h"

namespace nearcut {

void PeriodicTask::start(std::string thread_name, std::chrono::nanoseconds interval,
                         Function function) {
  thread_ = std::jthread([this, name = std::move(thread_name), interval,
                          function = std::move(function)](const std::stop_token& stop_token) {
    set_thread_name(name);
    std::string last_message;
    while (!stop_token.stop_requested()) {
      const Status status = function(stop_token);
      const std::string message = status ? "" : status.error().message;
      if (std::exchange(last_message, message) != message && !status &&
          !stop_token.stop_requested()) {
        log_warning("{}: {}", name, message);
      }
      std::unique_lock lock(mutex_);
      run_requested_.wait_for(lock, stop_token, interval, [this] { return is_run_requested_; });
      is_run_requested_ = false;
    }
  });
}

void PeriodicTask::request_run() {
  const std::lock_guard lock(mutex_);
  is_run_requested_ = true;
  run_requested_.notify_one();
}

}  // namespace nearcut
