#include "base/background_pacer.h"

#include <algorithm>
#include <cmath>

#include "base/thread.h"

namespace nearcut {
namespace {

/// Late wake-ups and the processing between transfers do not lower the rate, up to this time.
constexpr std::chrono::milliseconds kMaxCredit{20};
constexpr std::chrono::milliseconds kPollInterval{10};

}  // namespace

BackgroundPacer::QueryWork BackgroundPacer::begin_query_work() {
  const std::lock_guard lock(state_->mutex);
  ++state_->query_work_count;
  return {state_.get(), [state = state_](const void*) {
            const std::lock_guard end_lock(state->mutex);
            --state->query_work_count;
            state->idle_time = Clock::now() + kMinIdleTime;
          }};
}

BackgroundPacer::Clock::time_point BackgroundPacer::schedule_transfer(std::uint64_t byte_count,
                                                                      Clock::time_point now) {
  const std::lock_guard lock(state_->mutex);
  if (check_idle(now)) {
    return now;
  }
  if (min_bytes_per_second_ == 0) {
    return now + kMaxDelay;
  }
  const Clock::time_point start_time =
      std::clamp(state_->next_start_time, now - kMaxCredit, now + kMaxDelay);
  const double bytes_per_second =
      static_cast<double>(min_bytes_per_second_) * std::exp2(state_->rate_exponent);
  const std::chrono::duration<double> duration(static_cast<double>(byte_count) / bytes_per_second);
  state_->next_start_time = start_time + std::chrono::round<Clock::duration>(duration);
  return std::max(start_time, now);
}

void BackgroundPacer::wait_for_turn(Clock::time_point start_time,
                                    const std::stop_token& stop_token) {
  const auto is_idle = [this](Clock::time_point now) {
    const std::lock_guard lock(state_->mutex);
    return check_idle(now);
  };
  for (auto now = Clock::now(); now < start_time && !is_idle(now); now = Clock::now()) {
    if (!sleep_unless_stopped(stop_token,
                              std::min<Clock::duration>(start_time - now, kPollInterval))) {
      return;
    }
  }
}

void BackgroundPacer::update_min_rate(Clock::time_point now) {
  const Clock::time_point start_time = state_->update_time;
  state_->update_time = now = std::max(now, start_time);
  const Clock::time_point yield_end_time = std::clamp(state_->next_start_time, start_time, now);
  const std::chrono::duration<double> net_time =
      (yield_end_time - start_time) - (now - yield_end_time);
  state_->rate_exponent = std::clamp(state_->rate_exponent + net_time / kRateDoublingTime, 0.0,
                                     std::log2(kMaxRateFactor));
}

bool BackgroundPacer::check_idle(Clock::time_point now) {
  update_min_rate(now);
  const bool is_idle = state_->query_work_count == 0 && now >= state_->idle_time;
  if (is_idle) {
    state_->next_start_time = {};
  }
  return is_idle;
}

}  // namespace nearcut
