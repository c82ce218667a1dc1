#pragma once

#include <chrono>
#include <cstdint>

namespace nearcut {

/// Decides whether a job is limited by its client. That needs two consecutive windows, each with a
/// delivered frame, so one pause of the client does not count. Performs no I/O; not thread-safe.
class ClientWaitMeter {
 public:
  using Time = std::chrono::steady_clock::time_point;

  explicit ClientWaitMeter(Time start_time) : window_start_time_(start_time) {}

  /// Records that the job waited for its client from `start_time` to `end_time`. The wait may be
  /// empty.
  void add_wait(Time start_time, Time end_time) {
    wait_time_ += end_time - start_time;
    const Time::duration window = end_time - window_start_time_;
    if (window >= kMinWindow) {
      bound_window_count_ = wait_time_ >= kMinWaitFraction * window ? bound_window_count_ + 1 : 0;
      window_start_time_ = end_time;
      wait_time_ = {};
    }
  }

  [[nodiscard]] bool is_client_bound() const { return bound_window_count_ >= 2; }

 private:
  static constexpr std::chrono::seconds kMinWindow{1};
  static constexpr double kMinWaitFraction = 0.9;

  Time window_start_time_;
  Time::duration wait_time_{};
  std::int64_t bound_window_count_ = 0;
};

}  // namespace nearcut
