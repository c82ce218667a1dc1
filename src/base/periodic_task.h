#pragma once

#include <chrono>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <stop_token>
#include <string>
#include <thread>

#include "base/result.h"

namespace nearcut {

/// Runs a blocking function repeatedly on its own thread, and logs each new error. Thread-safe,
/// except for start() and stop().
class PeriodicTask {
 public:
  using Function = std::function<Status(const std::stop_token&)>;

  /// The first run starts at once, and each later one `interval` after the previous one has ended.
  void start(std::string thread_name, std::chrono::nanoseconds interval, Function function);

  /// Makes the next run start without waiting for the interval.
  void request_run();

  /// Requests a stop and waits for the running function.
  void stop() { thread_ = {}; }

 private:
  std::mutex mutex_;
  std::condition_variable_any run_requested_;
  bool is_run_requested_ = false;
  std::jthread thread_;
};

}  // namespace nearcut
