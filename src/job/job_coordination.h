#pragma once

#include <memory>
#include <optional>

#include "executor/node_scheduler.h"
#include "executor/unreadable_segments.h"
#include "job/job_services.h"

// The start and the end of a coordinator, for a job or for one of its named inputs.

namespace nearcut {

/// Returns a request for the whole result of `job`, with a new coordinator id.
[[nodiscard]] JobRequest make_job_request(JobServices& services, const JobKey& key,
                                          std::optional<std::int64_t> partition_index,
                                          bool is_small, std::shared_ptr<const PreparedJob> job);

/// Returns the status of `outcome`. If segments were unreadable, it describes them in `failure`.
/// `placement_check` was created before the coordinator started.
[[nodiscard]] Status check_job_outcome(JobServices& services, const QueryPlan& plan,
                                       const PlacementCheck& placement_check,
                                       const JobOutcome& outcome, QueryFailure& failure);

}  // namespace nearcut
