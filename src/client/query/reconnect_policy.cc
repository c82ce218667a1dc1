#include "client/query/reconnect_policy.h"

#include <algorithm>
#include <array>

namespace nearcut {
namespace {

using std::chrono::milliseconds;

/// A stream that lasts this long is progress even without buffers, as in a queue or a reduction.
constexpr milliseconds kMinHealthyDuration{10'000};
constexpr milliseconds kRoundDelay{200};
constexpr std::size_t kMaxCorruptionCount = 3;

}  // namespace

std::string_view get_cause_name(RequestFailure::Cause cause) {
  constexpr std::array kNames = {"disconnected", "stalled", "unavailable", "refused", "corrupt"};
  return kNames[static_cast<std::size_t>(cause)];
}

std::optional<milliseconds> ReconnectPolicy::record_failure(const RequestFailure& failure) {
  using enum RequestFailure::Cause;
  const bool was_healthy = failure.streaming_duration >= kMinHealthyDuration;
  if (was_healthy) {
    stall_timeout_ = std::max(kMinStallTimeout, stall_timeout_ * 3 / 4);
  }
  if (failure.cause == stalled) {
    stall_timeout_ = std::min(kMaxStallTimeout, 2 * stall_timeout_);
  }

  // One gateway that stops after a long wait in its queue must not end the query.
  add_elapsed_time(std::min<milliseconds>(failure.duration, kReconnectTimeout / 2));
  if (failure.has_delivered_buffers ||
      (was_healthy && failure.cause != unavailable && failure.cause != refused)) {
    duration_without_progress_ = {};
    failing_duration_ = {};
    failure_count_ = 0;
    corruption_count_ = 0;
  }
  if (failure.completed_fraction > max_completed_fraction_) {
    max_completed_fraction_ = failure.completed_fraction;
    duration_without_progress_ = {};
    failing_duration_ = {};
  }
  if (failure.cause == refused || failure.advancing_duration >= kMinHealthyDuration) {
    failing_duration_ = {};
  }
  has_connected_ = has_connected_ || failure.has_reached_gateway || failure.cause != disconnected;
  corruption_count_ += failure.cause == corrupt ? 1 : 0;
  // One slow try, to an unreachable host or in a paused client, must not exclude the others.
  const bool has_untried_gateway = failure_count_ + 1 < gateway_count_;
  const milliseconds timeout =
      has_connected_ || has_untried_gateway ? kReconnectTimeout : kFirstConnectionTimeout;
  if (corruption_count_ > kMaxCorruptionCount || duration_without_progress_ >= kRefusalTimeout ||
      failing_duration_ >= timeout) {
    return std::nullopt;
  }
  const bool is_round_end = ++failure_count_ % gateway_count_ == 0;
  const milliseconds delay =
      is_round_end && !failure.has_delivered_buffers ? kRoundDelay : milliseconds(0);
  add_elapsed_time(delay);
  return delay;
}

void ReconnectPolicy::add_elapsed_time(milliseconds duration) {
  duration_without_progress_ += duration;
  failing_duration_ += duration;
}

}  // namespace nearcut
