#pragma once

#include "job/job_records.h"

namespace nearcut {

/// Asks all nodes where the time of `job` went. Returns the JobProfile of openapi.yaml. Blocks.
[[nodiscard]] Json collect_job_profile(NodeContext& context, const ClusterJob& job);

}  // namespace nearcut
