#pragma once

#include <string>

#include "job/job_client.h"
#include "job/job_services.h"
#include "job/result_sink.h"

namespace nearcut {

/// The statistics of a complete query as a JSON object, or the reason why it is incomplete.
using QueryOutcome = tl::expected<std::string, QueryFailure>;

/// Runs a query of the user of `client` as a job: access checks, planning, admission and execution.
/// The cursor of `request` pins the versions and, with its partition, selects the result segments.
/// A job that is divided into partitions only holds the slot in which they run
/// (docs/internals/result-stream.md). Every front end uses this function. It takes over the
/// reservation of `client`, which must cover `request`, and blocks until the job ends.
[[nodiscard]] QueryOutcome run_job(JobServices& services, JobClient& client, QueryRequest request,
                                   ResultSink& sink);

}  // namespace nearcut
