#pragma once

#include <vector>

#include "plan/reuse/work_reuse.h"
#include "schedule/scheduler.h"

namespace nearcut {

/// Lets `store`, which may be null, see the other replicas' entries for the members of one scan.
inline void locate_scan_entries(const std::vector<WorkRequest>& requests, PartialStore* store) {
  EntryLocator locator(store);
  for (const WorkRequest& request : requests) {
    // Only running work has memory for the plan of an UnpinnedJob.
    if (const auto* job = dynamic_cast<const PlannedJob*>(request.description.get())) {
      locator.add_work(job->get_plan(), request.work);
    }
  }
  locator.locate_entries();
}

}  // namespace nearcut
