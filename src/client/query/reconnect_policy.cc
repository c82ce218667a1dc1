#include "client/query/reconnect_policy.h"

#include <algorithm>

namespace nearcut {
namespace {

using std::chrono::milliseconds;

/// A stream that lasts this long is progress even without buffers, as in a queue or a reduction.
constexpr milliseconds kMinHealthyDuration{10'000};
constexpr milliseconds kRoundDelay{200};
constexpr std::size_t kMaxCorruptionCount = 3;

}  // namespace

std::optional<milliseconds> ReconnectPolicy::record_failure(const FailedAttempt& attempt) {
  using enum FailedAttempt::Cause;
  const bool was_healthy = attempt.streaming_duration >= kMinHealthyDuration;
  if (was_healthy) {
    stall_timeout_ = std::max(kMinStallTimeout, stall_timeout_ * 3 / 4);
  }
  if (attempt.cause == stalled) {
    stall_timeout_ = std::min(kMaxStallTimeout, 2 * stall_timeout_);
  }

  // One gateway that stops after a long wait in its queue must not end the query.
  failing_duration_ += std::min<milliseconds>(attempt.duration, kReconnectTimeout / 2);
  if (attempt.has_delivered_buffers || (was_healthy && attempt.cause != unavailable)) {
    failing_duration_ = {};
    failure_count_ = 0;
    corruption_count_ = 0;
  }
  if (attempt.cause == refused) {
    failing_duration_ = {};
  }
  has_connected_ = has_connected_ || attempt.has_reached_gateway || attempt.cause != disconnected;
  corruption_count_ += attempt.cause == corrupt ? 1 : 0;
  if (corruption_count_ > kMaxCorruptionCount ||
      failing_duration_ >= (has_connected_ ? kReconnectTimeout : kFirstConnectionTimeout)) {
    return std::nullopt;
  }
  const milliseconds delay = ++failure_count_ % gateway_count_ == 0 ? kRoundDelay : milliseconds(0);
  failing_duration_ += delay;
  return delay;
}

}  // namespace nearcut
