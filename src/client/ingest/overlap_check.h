#pragma once

#include <cstdint>

#include "client/connection.h"
#include "client/ingest/resource_plan.h"
#include "formats/series/source_series.h"

namespace nearcut {

/// Compares the decoded values of the steps in `time` between the source files and the stored
/// version of the dataset, which must both have them. Returns ErrorCode::invalid_argument, naming
/// the file, if any cell differs.
[[nodiscard]] Status check_overlapping_steps(const Connection& connection,
                                             const SourceSeries& series, IndexRange time,
                                             const IngestResourcePlan& plan);

}  // namespace nearcut
