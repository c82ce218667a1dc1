#pragma once

#include <cstdint>
#include <vector>

#include "client/connection.h"
#include "client/ingest/resource_plan.h"
#include "sources/series/source_series.h"

namespace nearcut {

struct StepDifference {
  std::int64_t time_index = 0;
  std::size_t variable_index = 0;
};

/// Compares the decoded values of the steps in `time` between the source files and the stored
/// version of the dataset, which must both have them. A variable that either lacks counts as
/// missing there.
[[nodiscard]] Result<std::vector<StepDifference>> compare_overlapping_steps(
    const Connection& connection, const SourceSeries& series, IndexRange time,
    const IngestResourcePlan& plan);

}  // namespace nearcut
