#pragma once

#include <chrono>

#include "base/json.h"
#include "executor/job_key.h"
#include "service/context.h"

namespace nearcut {

/// Asks all nodes where the time of a job went, which began at `start_time` and has run for
/// `duration`. Returns the JobProfile of openapi.yaml. Blocks.
[[nodiscard]] Json collect_job_profile(NodeContext& context, const JobKey& key,
                                       std::chrono::system_clock::time_point start_time,
                                       std::chrono::duration<double> duration);

}  // namespace nearcut
