#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <mutex>

#include "base/result.h"

namespace nearcut {

/// Counts the bytes that a store reads and paces them to a rate limit. Thread-safe.
class ReadMeter {
 public:
  using Clock = std::chrono::steady_clock;

  /// A `bytes_per_second` of 0 is unlimited.
  explicit ReadMeter(std::uint64_t bytes_per_second) : bytes_per_second_(bytes_per_second) {}

  /// Records a read that is requested at `now`, and returns how long it must be delayed.
  [[nodiscard]] Clock::duration schedule_read(std::uint64_t byte_count, Clock::time_point now);

  /// Records a read and sleeps for its delay. Returns ErrorCode::cancelled if the work of the
  /// calling thread is cancelled meanwhile.
  [[nodiscard]] Status throttle_read(std::uint64_t byte_count);

  [[nodiscard]] std::uint64_t get_total_bytes() const { return total_bytes_; }

 private:
  const std::uint64_t bytes_per_second_;
  std::atomic<std::uint64_t> total_bytes_ = 0;
  std::mutex mutex_;
  /// The time at which the scheduled reads end at the limited rate.
  Clock::time_point busy_until_;
};

}  // namespace nearcut
