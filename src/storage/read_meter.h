#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <mutex>
#include <stop_token>

#include "base/result.h"

namespace nearcut {

class BackgroundPacer;

/// Counts the bytes that a store reads and paces them to a rate limit. Thread-safe.
class ReadMeter {
 public:
  using Clock = std::chrono::steady_clock;

  /// A `bytes_per_second` of 0 is unlimited. With a `pacer`, pace_read() also yields to queries.
  explicit ReadMeter(std::uint64_t bytes_per_second, BackgroundPacer* pacer = nullptr)
      : bytes_per_second_(bytes_per_second), pacer_(pacer) {}

  /// Records a read that is requested at `now`, and returns how long it must be delayed.
  [[nodiscard]] Clock::duration schedule_read(std::uint64_t byte_count, Clock::time_point now);

  /// Records a read and sleeps for its delay. Returns ErrorCode::cancelled if the work of the
  /// calling thread is cancelled meanwhile.
  [[nodiscard]] Status throttle_read(std::uint64_t byte_count);

  /// The same for a background thread, whose sleep a stop request ends.
  void pace_read(std::uint64_t byte_count, const std::stop_token& stop_token);

  [[nodiscard]] bool yields_to_queries() const { return pacer_ != nullptr; }
  [[nodiscard]] std::uint64_t get_total_bytes() const { return total_bytes_; }

 private:
  const std::uint64_t bytes_per_second_;
  BackgroundPacer* const pacer_;
  std::atomic<std::uint64_t> total_bytes_ = 0;
  std::mutex mutex_;
  /// The time at which the scheduled reads end at the limited rate.
  Clock::time_point busy_until_;
};

}  // namespace nearcut
