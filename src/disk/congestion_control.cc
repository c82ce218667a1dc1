#include "disk/congestion_control.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace nearcut {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr std::chrono::milliseconds kTargetLatency{20};
constexpr std::chrono::milliseconds kStallLatency{40};
constexpr int kFastCompletionsPerIncrease = 32;
constexpr std::chrono::seconds kWindowDuration{1};
/// The excess of the paced rate over the measured one, so that pacing costs no throughput and finds
/// a higher rate. Each unsaturated window multiplies it.
constexpr double kMinPacingExcess = 0.05;
constexpr double kPacingExcessGrowth = 4;
constexpr int kMaxUnsaturatedWindowCount = 4;
/// A window with this many stalls shows that the rates of earlier ones no longer apply.
constexpr int kMinThrottledStallCount = 5;
/// A hold outlasts an interactive operation by the transfer time of these bytes, up to that time.
constexpr double kAnticipationBytes = 1e6;
constexpr std::chrono::milliseconds kMaxAnticipationTime{5};
/// Holds take at most one part in this many of the time, after a burst.
constexpr int kHoldShareDivisor = 5;
constexpr std::chrono::milliseconds kMaxHoldDebt{300};

}  // namespace

void CongestionControl::record_completion(Clock::time_point start_time, Clock::time_point now,
                                          std::int64_t loaded_bytes, bool has_backlog) {
  adapt_depth(now - start_time);
  if (backlog_time_) {
    current_window_.busy_time += now - *backlog_time_;
    current_window_.loaded_bytes += loaded_bytes;
    current_window_.stall_count +=
        now - std::max(start_time, *backlog_time_) > kStallLatency ? 1 : 0;
  }
  backlog_time_ = has_backlog ? std::optional(now) : std::nullopt;
  if (current_window_.busy_time >= kWindowDuration) {
    close_window();
  }
  delay_next_load(now, loaded_bytes);
}

void CongestionControl::record_interactive_start(Clock::time_point now) {
  ++interactive_count_;
  update_hold(now);
}

void CongestionControl::record_interactive_completion(Clock::time_point now,
                                                      std::int64_t loaded_bytes) {
  --interactive_count_;
  update_hold(now);
  current_window_.loaded_bytes += backlog_time_ ? loaded_bytes : 0;
  // Without this bound, continuous interactive loads would starve the others.
  if (backlog_time_ && paced_time_ < *backlog_time_ + kTargetLatency) {
    delay_next_load(now, loaded_bytes);
  }
}

double CongestionControl::Window::get_bytes_per_second() const {
  return loaded_bytes == 0 ? 0 : static_cast<double>(loaded_bytes) / Seconds(busy_time).count();
}

double CongestionControl::get_bytes_per_second() const {
  return std::ranges::max(windows_, {}, &Window::get_bytes_per_second).get_bytes_per_second();
}

bool CongestionControl::has_recent_stall() const {
  return current_window_.stall_count > 0 || std::ranges::any_of(windows_, &Window::stall_count);
}

void CongestionControl::close_window() {
  const double earlier_rate = get_bytes_per_second();
  const bool is_unsaturated = earlier_rate > 0 && current_window_.get_bytes_per_second() >
                                                      (1 + kMinPacingExcess / 2) * earlier_rate;
  unsaturated_window_count_ =
      is_unsaturated ? std::min(unsaturated_window_count_ + 1, kMaxUnsaturatedWindowCount) : 0;
  if (current_window_.stall_count >= kMinThrottledStallCount) {
    windows_.fill({});
  }
  std::shift_left(windows_.begin(), windows_.end(), 1);
  windows_.back() = std::exchange(current_window_, {});
}

void CongestionControl::delay_next_load(Clock::time_point now, std::int64_t loaded_bytes) {
  const double bytes_per_second =
      get_bytes_per_second() *
      (1 + kMinPacingExcess * std::pow(kPacingExcessGrowth, unsaturated_window_count_));
  if (bytes_per_second > 0 && has_recent_stall()) {
    const Seconds transfer_time(static_cast<double>(loaded_bytes) / bytes_per_second);
    // The bound keeps a rate that was measured with tiny reads from delaying large ones.
    paced_time_ =
        std::max(paced_time_, now - kTargetLatency / 2) +
        std::chrono::round<Clock::duration>(std::min<Seconds>(transfer_time, kTargetLatency));
  }
}

void CongestionControl::update_hold(Clock::time_point now) {
  const Clock::duration held_time = std::min(now, hold_end_time_) - hold_start_time_;
  hold_debt_ = std::max(Clock::duration{},
                        hold_debt_ + held_time - (now - hold_start_time_) / kHoldShareDivisor);
  Seconds duration = kMaxHoldDebt - hold_debt_;
  if (interactive_count_ == 0) {
    duration = std::min<Seconds>({duration, kMaxAnticipationTime,
                                  Seconds(kAnticipationBytes / (1 + get_bytes_per_second()))});
  }
  hold_start_time_ = now;
  hold_end_time_ = now + std::chrono::round<Clock::duration>(duration);
}

void CongestionControl::adapt_depth(Clock::duration latency) {
  if (latency > kStallLatency) {
    depth_ = std::max(kMinDepth, depth_ / 2);
  }
  if (latency > kTargetLatency) {
    fast_completion_count_ = 0;
    is_slow_start_ = false;
  } else if (is_slow_start_ || ++fast_completion_count_ == kFastCompletionsPerIncrease) {
    fast_completion_count_ = 0;
    depth_ = std::min(max_depth_, depth_ + 1);
  }
}

}  // namespace nearcut
