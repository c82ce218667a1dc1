#pragma once

#include "net/rpc.h"
#include "schedule/job_description.h"

namespace nearcut {

/// Asks the storage nodes for the size of each task's main segment, if the job is too short to
/// learn its compression ratios from finished tasks and they can change its placement. Blocks for
/// at most 200 ms, and omits the tasks of nodes that have not answered by then.
[[nodiscard]] StoredRatios fetch_stored_ratios(Rpc& rpc, const PlannedJob& job);

}  // namespace nearcut
