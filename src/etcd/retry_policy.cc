#include "etcd/retry_policy.h"

#include <utility>

namespace nearcut {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kMinWriteTimeout{1500};
constexpr int kTimeoutToServiceTimeRatio = 4;

}  // namespace

milliseconds RetryPolicy::get_try_timeout(bool is_read) const {
  const std::lock_guard lock(mutex_);
  return is_read ? try_timeout_ : std::max(try_timeout_, kMinWriteTimeout);
}

milliseconds RetryPolicy::draw_retry_delay(std::size_t try_count) const {
  const std::lock_guard lock(mutex_);
  return try_count < member_count_ && failure_count_ < member_count_ ? milliseconds(0)
                                                                     : backoff_.draw_delay();
}

void RetryPolicy::record_response(milliseconds service_time) {
  const std::lock_guard lock(mutex_);
  try_timeout_ = std::min(
      std::max({kMinReadTimeout, kTimeoutToServiceTimeRatio * service_time, try_timeout_ * 3 / 4}),
      std::max(max_try_timeout_, kMinReadTimeout));
  failure_count_ = 0;
  has_round_timed_out_ = false;
  backoff_.reset_delay();
}

void RetryPolicy::record_failure(bool has_timed_out) {
  const std::lock_guard lock(mutex_);
  has_round_timed_out_ |= has_timed_out;
  // One silent member does not show that etcd is slow.
  if (++failure_count_ % member_count_ == 0) {
    backoff_.increase_delay();
    if (std::exchange(has_round_timed_out_, false)) {
      try_timeout_ = std::max(std::min(2 * try_timeout_, max_try_timeout_), kMinReadTimeout);
    }
  }
}

}  // namespace nearcut
