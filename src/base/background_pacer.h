#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <stop_token>

namespace nearcut {

/// Lets the background transfers of a node run at full speed while it has no work of large queries,
/// and at a minimum rate otherwise. Unlike a priority, that also covers the link and the kernel's
/// CPU time (journal/design/repair-pacing.md). Thread-safe.
class BackgroundPacer {
 public:
  using Clock = std::chrono::steady_clock;
  /// Background transfers yield while a copy exists. It may outlive the pacer.
  using QueryWork = std::shared_ptr<const void>;

  /// No transfer waits longer, so many concurrent ones can exceed the minimum rate.
  static constexpr std::chrono::seconds kMaxDelay{4};
  /// The gap between two tasks or replies of a query is not idle time.
  static constexpr std::chrono::milliseconds kMinIdleTime{50};

  /// The minimum rate doubles for each such time in which transfers have yielded, and falls as fast
  /// while they have not. A node that is always busy thus delays a repair by a bounded time.
  static constexpr std::chrono::minutes kRateDoublingTime{5};
  static constexpr double kMaxRateFactor = 10;

  /// With a `min_bytes_per_second` of 0, each transfer waits for kMaxDelay.
  explicit BackgroundPacer(std::uint64_t min_bytes_per_second)
      : min_bytes_per_second_(min_bytes_per_second) {}

  [[nodiscard]] QueryWork begin_query_work();

  /// Records a transfer that is requested at `now`. Returns the time at which it may start even if
  /// the node is still busy.
  [[nodiscard]] Clock::time_point schedule_transfer(std::uint64_t byte_count,
                                                    Clock::time_point now);
  /// Sleeps until `start_time`, until the node is idle, or until a stop is requested.
  void wait_for_turn(Clock::time_point start_time, const std::stop_token& stop_token);

 private:
  struct State {
    std::mutex mutex;
    std::size_t query_work_count = 0;
    Clock::time_point idle_time;
    Clock::time_point next_start_time;
    /// The minimum rate is 2 to this power times the initial one, as of `update_time`.
    double rate_exponent = 0;
    Clock::time_point update_time;
  };

  /// These require the mutex.
  void update_min_rate(Clock::time_point now);
  /// An idle node forgets its earlier transfers.
  [[nodiscard]] bool check_idle(Clock::time_point now);

  const std::uint64_t min_bytes_per_second_;
  const std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace nearcut
