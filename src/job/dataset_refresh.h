#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "catalog/records/dataset_splice.h"
#include "plan/query_plan.h"

// Finds what a new run of a saved dataset's query would change. No function does I/O.

namespace nearcut {

/// Returns the ascending indices of the steps of `plan`, a plan of the query of `stored`, that a
/// refresh must compute. They are empty if `stored` equals the plan's result. Returns nothing if it
/// is better or necessary to replace the whole dataset.
[[nodiscard]] Result<std::optional<std::vector<std::int64_t>>> list_outdated_steps(
    const Dataset& stored, const QueryPlan& plan);

/// Returns a query whose result is the steps `indices` of the result of `query_text`.
[[nodiscard]] Result<std::string> restrict_query(const std::string& query_text,
                                                 const std::vector<std::int64_t>& indices);

/// Returns the change that makes `stored` equal to the result of its query, and whose uploaded
/// steps are the result of `plan`, a plan of restrict_query(). `computation_id` is that of the
/// whole query. Returns ErrorCode::failed_precondition if any other step of `stored` is outdated.
[[nodiscard]] Result<DatasetChange> make_refresh_change(const Dataset& stored,
                                                        const QueryPlan& plan,
                                                        const std::string& computation_id);

}  // namespace nearcut
