#include "disk/congestion_control.h"

#include <algorithm>
#include <utility>

namespace nearcut {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr std::chrono::milliseconds kTargetLatency{20};
constexpr std::chrono::milliseconds kStallLatency{40};
constexpr int kFastCompletionsPerIncrease = 32;
constexpr std::chrono::seconds kWindowDuration{1};
constexpr std::chrono::seconds kPacingDuration{30};
/// Above 1, so that pacing costs no throughput and finds a higher rate.
constexpr double kPacingGain = 1.05;

}  // namespace

void CongestionControl::record_completion(Clock::time_point start_time, Clock::time_point now,
                                          std::int64_t loaded_bytes, bool has_backlog) {
  adapt_depth(now - start_time);
  if (backlog_time_) {
    current_window_.busy_time += now - *backlog_time_;
    current_window_.loaded_bytes += loaded_bytes;
    current_window_.has_stall |= now - start_time > kStallLatency;
  }
  backlog_time_ = has_backlog ? std::optional(now) : std::nullopt;
  if (current_window_.busy_time >= kWindowDuration) {
    std::shift_left(windows_.begin(), windows_.end(), 1);
    windows_.back() = std::exchange(current_window_, {});
  }
  delay_next_load(now, loaded_bytes);
}

void CongestionControl::record_interactive_load(Clock::time_point now, std::int64_t loaded_bytes) {
  current_window_.loaded_bytes += backlog_time_ ? loaded_bytes : 0;
  // Without this bound, continuous interactive loads would starve the others.
  if (backlog_time_ && next_load_time_ < *backlog_time_ + kTargetLatency) {
    delay_next_load(now, loaded_bytes);
  }
}

void CongestionControl::delay_next_load(Clock::time_point now, std::int64_t loaded_bytes) {
  const double bytes_per_second = kPacingGain * get_bytes_per_second();
  if (interactive_time_ && now - *interactive_time_ < kPacingDuration && bytes_per_second > 0 &&
      std::ranges::any_of(windows_, &Window::has_stall)) {
    const Seconds transfer_time(static_cast<double>(loaded_bytes) / bytes_per_second);
    // The bound keeps a rate that was measured with tiny reads from delaying large ones.
    next_load_time_ =
        std::max(next_load_time_, now - kTargetLatency / 2) +
        std::chrono::round<Clock::duration>(std::min<Seconds>(transfer_time, kTargetLatency));
  }
}

double CongestionControl::get_bytes_per_second() const {
  double max_rate = 0;
  for (const Window& window : windows_) {
    if (window.loaded_bytes > 0) {
      max_rate = std::max(
          max_rate, static_cast<double>(window.loaded_bytes) / Seconds(window.busy_time).count());
    }
  }
  return max_rate;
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
