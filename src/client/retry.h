#pragma once

#include <chrono>
#include <thread>

#include "base/result.h"
#include "net/http_client.h"

namespace nearcut {

/// Repeats the idempotent `operation` for up to `timeout` while it returns ErrorCode::unavailable.
template <typename Operation>
[[nodiscard]] auto retry_while_unavailable(
    std::chrono::milliseconds timeout, const Operation& operation,
    std::chrono::milliseconds interval = std::chrono::milliseconds(15)) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (true) {
    auto result = operation();
    if (result || result.error().code != ErrorCode::unavailable ||
        std::chrono::steady_clock::now() >= deadline) {
      return result;
    }
    std::this_thread::sleep_for(interval);
  }
}

/// Retries for long enough to outlast the restart of a node or an election in etcd.
template <typename Operation>
[[nodiscard]] auto retry_during_failover(const Operation& operation) {
  return retry_while_unavailable(std::chrono::seconds(30), operation,
                                 std::chrono::milliseconds(250));
}

/// Like check_response(), but a refusal by the request rate limit is ErrorCode::unavailable.
[[nodiscard]] inline Status check_retryable_response(const HttpResponse& response) {
  Status status = check_response(response);
  if (!status && response.headers.contains("retry-after")) {
    status.error().code = ErrorCode::unavailable;
  }
  return status;
}

}  // namespace nearcut
