#pragma once

#include "client/ingest/ingest.h"
#include "sources/swath/granule_series.h"

namespace nearcut {

/// Like ingest_sources(), for the granules of a swath. `IngestOptions::path_arguments` is ignored.
[[nodiscard]] Result<IngestSummary> ingest_granules(const Connection& connection,
                                                    const IngestOptions& options,
                                                    const std::vector<GranuleSource>& sources);

}  // namespace nearcut
