#pragma once

#include "plan/executor.h"
#include "scan/shared_scan.h"

namespace nearcut {

/// Like run_work(). Unless `member` is null, the work shares the output of its leading filters with
/// the other members of that scan.
[[nodiscard]] Result<WorkStatistics> run_shared_work(const QueryPlan& plan, const Work& work,
                                                     WorkEnvironment& environment,
                                                     ScanMember* member);

}  // namespace nearcut
