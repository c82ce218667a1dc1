#pragma once

#include "plan/query_plan.h"
#include "result/description.h"

namespace nearcut {

/// Describes the result of `plan`. A query of the whole unnamed result of a detached job has the
/// global attributes of that job's query, so that both give the same file.
[[nodiscard]] Result<ResultDescription> describe_plan_result(const QueryPlan& plan,
                                                             const std::string& job_id);

/// Returns the attributes of the dataset that keeps the unnamed result of `description`.
[[nodiscard]] Attributes make_job_result_attributes(ResultDescription description);

}  // namespace nearcut
