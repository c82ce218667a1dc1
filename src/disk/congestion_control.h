#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <optional>

namespace nearcut {

/// Measures a disk, and limits bulk operations so that they saturate it without building a queue
/// in the kernel, where an interactive read cannot overtake them. A state machine without I/O.
/// journal/design/io-scheduler.md explains the constants.
class CongestionControl {
 public:
  using Clock = std::chrono::steady_clock;

  static constexpr std::size_t kMinDepth = 2;

  explicit CongestionControl(std::size_t max_depth) : max_depth_(max_depth) {}

  /// Returns how many bulk operations may run at once.
  [[nodiscard]] std::size_t get_depth() const { return depth_; }

  /// Returns the earliest start of the next bulk load. A volume with a rate limit serves a burst
  /// and then stalls, so loads are paced just above the measured rate while interactive reads
  /// occur.
  [[nodiscard]] Clock::time_point get_next_load_time() const { return next_load_time_; }

  void record_interactive_request(Clock::time_point now) { interactive_time_ = now; }

  /// `loaded_bytes` were not cached before. `has_backlog` is true if more operations wait.
  void record_completion(Clock::time_point start_time, Clock::time_point now,
                         std::int64_t loaded_bytes, bool has_backlog);

  /// Interactive loads are never delayed, but they use a part of the disk's rate.
  void record_interactive_load(Clock::time_point now, std::int64_t loaded_bytes);

  /// Returns the highest recent rate during a backlog, or 0 before the first measurement.
  [[nodiscard]] double get_bytes_per_second() const;

 private:
  struct Window {
    Clock::duration busy_time{};
    std::int64_t loaded_bytes = 0;
    bool has_stall = false;
  };

  void delay_next_load(Clock::time_point now, std::int64_t loaded_bytes);
  void adapt_depth(Clock::duration latency);

  const std::size_t max_depth_;
  std::size_t depth_ = kMinDepth;
  int fast_completion_count_ = 0;
  /// Until the first slow operation, each completion increases the depth.
  bool is_slow_start_ = true;
  Window current_window_;
  /// Oldest first.
  std::array<Window, 64> windows_;
  /// The time of the last completion, if operations were waiting then.
  std::optional<Clock::time_point> backlog_time_;
  std::optional<Clock::time_point> interactive_time_;
  Clock::time_point next_load_time_;
};

}  // namespace nearcut
