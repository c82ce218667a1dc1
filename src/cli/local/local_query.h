#pragma once

#include <filesystem>

#include "cli/local/local_dataset.h"
#include "plan/query_plan.h"

namespace nearcut {

/// Runs the tasks and merges of `plan` on the calling thread. `output_path` changes only when the
/// result is complete.
[[nodiscard]] Status run_local_query(const QueryPlan& plan, const LocalDataset& local,
                                     const std::filesystem::path& output_path);

}  // namespace nearcut
