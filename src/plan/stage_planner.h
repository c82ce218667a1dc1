#pragma once

#include <optional>

#include "plan/bound_query.h"
#include "plan/query_plan.h"

namespace nearcut {

/// Sets the stages of `plan` and their stream sizes, from the pruned filters of `bound`. Calls
/// `check_memory` after each stage.
[[nodiscard]] Status plan_stages(BoundQuery& bound, const Schema& source_schema,
                                 const DatasetResolver& resolve_dataset,
                                 const std::function<Status()>& check_memory, QueryPlan& plan);

/// Sets the result's columns and schema, after the stages.
[[nodiscard]] Status plan_result(std::optional<DataType> floating_point_type, QueryPlan& plan);

}  // namespace nearcut
