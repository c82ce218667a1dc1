#pragma once

#include <functional>
#include <string>

#include "client/connection.h"

namespace nearcut {

/// Sends `request`, the body of a POST to `path` without a request id, until a gateway has
/// acknowledged it. Its repetitions create one job. Returns the response.
[[nodiscard]] Result<Json> submit_detached_job(const Connection& connection, Json request,
                                               const std::string& path = "/v1/jobs");

/// Returns the status of a detached job once it has completed, or the job's error. Waits for as
/// long as the cluster is unavailable. `on_progress` receives each earlier status, or the error of
/// a failed request, and can end the wait.
[[nodiscard]] Result<Json> wait_for_job(
    const Connection& connection, const std::string& job_id,
    const std::function<Status(const Result<Json>&)>& on_progress);

/// Returns the query that gives the result of the job whose final status is `job`.
[[nodiscard]] Result<std::string> get_fetch_query(const Json& job);

}  // namespace nearcut
