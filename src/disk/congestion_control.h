#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <optional>

namespace nearcut {

/// Measures a disk, and limits bulk operations so that they saturate it without building a queue
/// in the kernel, where an interactive read cannot overtake them. A state machine without I/O.
/// journal/design/io-scheduler.md and journal/design/small-reads.md explain the constants.
class CongestionControl {
 public:
  using Clock = std::chrono::steady_clock;

  static constexpr std::size_t kMinDepth = 2;

  explicit CongestionControl(std::size_t max_depth) : max_depth_(max_depth) {}

  /// Returns how many bulk operations may run at once.
  [[nodiscard]] std::size_t get_depth() const { return depth_; }

  /// Returns the earliest start of the next bulk load. A volume with a rate limit serves a burst
  /// and then stalls, so after a stall, loads are paced just above the measured rate.
  [[nodiscard]] Clock::time_point get_paced_time() const { return paced_time_; }

  /// Bulk loads are held during and shortly after interactive operations, so that a chain of
  /// dependent reads waits for them only once.
  [[nodiscard]] Clock::time_point get_hold_end_time() const { return hold_end_time_; }

  /// `loaded_bytes` were not cached before. `has_backlog` is true if more operations wait or run.
  void record_completion(Clock::time_point start_time, Clock::time_point now,
                         std::int64_t loaded_bytes, bool has_backlog);

  /// Interactive operations are never delayed, but they use a part of the disk's rate.
  void record_interactive_start(Clock::time_point now);
  void record_interactive_completion(Clock::time_point now, std::int64_t loaded_bytes);

  /// Returns the highest recent rate during a backlog, or 0 before the first measurement.
  [[nodiscard]] double get_bytes_per_second() const;

 private:
  struct Window {
    Clock::duration busy_time{};
    std::int64_t loaded_bytes = 0;
    /// The times that no bulk operation finished for long.
    int stall_count = 0;

    [[nodiscard]] double get_bytes_per_second() const;
  };

  [[nodiscard]] bool has_recent_stall() const;
  void close_window();
  void delay_next_load(Clock::time_point now, std::int64_t loaded_bytes);
  void update_hold(Clock::time_point now);
  void adapt_depth(Clock::duration latency);

  const std::size_t max_depth_;
  std::size_t depth_ = kMinDepth;
  int fast_completion_count_ = 0;
  /// Until the first slow operation, each completion increases the depth.
  bool is_slow_start_ = true;
  Window current_window_;
  /// Oldest first.
  std::array<Window, 64> windows_;
  /// The consecutive windows in which the disk delivered all that the pacing allowed.
  int unsaturated_window_count_ = 0;
  /// The time of the last completion, if operations were waiting then.
  std::optional<Clock::time_point> backlog_time_;
  Clock::time_point paced_time_;
  int interactive_count_ = 0;
  Clock::time_point hold_start_time_;
  Clock::time_point hold_end_time_;
  /// The time of earlier holds that later time has not yet compensated, at `hold_start_time_`.
  Clock::duration hold_debt_{};
};

}  // namespace nearcut
