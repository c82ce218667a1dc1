#pragma once

#include <algorithm>
#include <chrono>
#include <random>

namespace nearcut {

/// Returns a uniformly distributed duration from 0 to `max_duration`.
[[nodiscard]] inline std::chrono::milliseconds draw_jitter(std::chrono::milliseconds max_duration) {
  return std::chrono::milliseconds(std::random_device()() % (max_duration.count() + 1));
}

/// Exponentially growing delays between retries, with jitter. Not thread-safe.
class Backoff {
 public:
  Backoff(std::chrono::milliseconds min_delay, std::chrono::milliseconds max_delay)
      : min_delay_(min_delay), max_delay_(max_delay), delay_(min_delay) {}

  /// Returns between half of the current delay and all of it.
  [[nodiscard]] std::chrono::milliseconds draw_delay() const {
    return delay_ - draw_jitter(delay_ / 2);
  }
  void increase_delay() { delay_ = std::min(delay_ * 3 / 2, max_delay_); }
  void reset_delay() { delay_ = min_delay_; }

 private:
  std::chrono::milliseconds min_delay_;
  std::chrono::milliseconds max_delay_;
  std::chrono::milliseconds delay_;
};

}  // namespace nearcut
