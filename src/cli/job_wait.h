#pragma once

#include <functional>

#include "client/connection.h"

namespace nearcut {

/// Calls wait_for_job(), and shows the progress and each new reason for waiting on standard error.
[[nodiscard]] Result<Json> wait_with_progress(
    const Connection& connection, const std::string& job_id,
    const std::function<Status()>& on_poll = [] { return Status(); });

/// Returns a description such as "position 3" or "40%".
[[nodiscard]] std::string format_job_progress(const Json& job);

}  // namespace nearcut
