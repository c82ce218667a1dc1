#pragma once

#include <chrono>
#include <cstddef>
#include <mutex>

#include "etcd/backoff.h"

namespace nearcut {

/// The timeouts and delays of all calls of one EtcdClient. A try that times out closes its
/// connection, and the next one costs etcd a TLS handshake. The timeout therefore follows etcd's
/// service time, and no call starts again from the minimum. Thread-safe.
class RetryPolicy {
 public:
  RetryPolicy(std::size_t member_count, std::chrono::milliseconds max_try_timeout)
      : member_count_(member_count), max_try_timeout_(max_try_timeout) {}

  [[nodiscard]] std::chrono::milliseconds get_try_timeout(bool is_read) const;

  /// Returns the delay after a call's `try_count` failed tries. The budget is one try per member
  /// while etcd has answered since the last round, and one try otherwise.
  [[nodiscard]] std::chrono::milliseconds draw_retry_delay(std::size_t try_count) const;

  void record_response(std::chrono::milliseconds service_time);
  /// Call this once each time that the client moves to the next member.
  void record_failure(bool has_timed_out);

 private:
  static constexpr std::chrono::milliseconds kMinReadTimeout{350};

  const std::size_t member_count_;
  const std::chrono::milliseconds max_try_timeout_;
  mutable std::mutex mutex_;
  std::chrono::milliseconds try_timeout_ = kMinReadTimeout;
  Backoff backoff_{std::chrono::milliseconds(20), std::chrono::milliseconds(400)};
  std::size_t failure_count_ = 0;
  bool has_round_timed_out_ = false;
};

}  // namespace nearcut
