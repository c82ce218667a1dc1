#pragma once

#include <chrono>
#include <functional>
#include <thread>

#include "base/result.h"

namespace nearcut {

/// Repeats `check` for up to `timeout` while it returns ErrorCode::unavailable.
[[nodiscard]] inline Status retry_while_unavailable(
    std::chrono::milliseconds timeout, const std::function<Status()>& check,
    std::chrono::milliseconds interval = std::chrono::milliseconds(15)) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (true) {
    Status status = check();
    if (status || status.error().code != ErrorCode::unavailable ||
        std::chrono::steady_clock::now() >= deadline) {
      return status;
    }
    std::this_thread::sleep_for(interval);
  }
}

}  // namespace nearcut
