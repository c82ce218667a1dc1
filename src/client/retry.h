#pragma once

#include <chrono>
#include <thread>

#include "base/result.h"
#include "client/connection.h"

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

/// Sends the idempotent `request` with retry_during_failover(). Returns a successful response.
[[nodiscard]] inline Result<HttpResponse> send_during_failover(const Connection& connection,
                                                               const HttpRequest& request) {
  return retry_during_failover([&]() -> Result<HttpResponse> {
    if (request.is_cancelled && request.is_cancelled()) {
      return make_error(ErrorCode::cancelled, "the request to {} was cancelled", request.url);
    }
    NEARCUT_ASSIGN_OR_RETURN(HttpResponse response, connection.send_to_gateway(request));
    NEARCUT_RETURN_IF_ERROR(check_retryable_response(response));
    return response;
  });
}

}  // namespace nearcut
