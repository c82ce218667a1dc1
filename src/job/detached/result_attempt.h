#pragma once

#include "catalog/records/data_records.pb.h"
#include "catalog/records/detached_jobs.pb.h"
#include "plan/query_plan.h"
#include "replica/version_resolver.h"

namespace nearcut {

/// Returns the request that opens the ingest attempt for the result of `job`. It is the same on
/// every gateway, so two owners share one attempt.
[[nodiscard]] Result<BeginIngestRequest> make_attempt_request(VersionResolver& resolver,
                                                              const QueryPlan& plan,
                                                              const ActiveJobRecord& job);

}  // namespace nearcut
