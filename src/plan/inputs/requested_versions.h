#pragma once

#include "plan/query.h"
#include "plan/query_plan.h"

namespace nearcut {

/// Adds the dataset versions that `query` and its inputs state to `versions`, which has those of an
/// earlier plan of the query. A query and its inputs read one version of each dataset, so it
/// refuses statements that differ. It also checks the number and the nesting of the inputs.
[[nodiscard]] Status add_requested_versions(const Query& query, const PlanCatalog& catalog,
                                            PinnedVersions& versions);

}  // namespace nearcut
