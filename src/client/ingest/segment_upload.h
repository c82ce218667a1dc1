#pragma once

#include <cstdint>
#include <functional>

#include "client/ingest/ingest_session.h"
#include "client/ingest/resource_plan.h"
#include "sources/series/chunk_traversal.h"

namespace nearcut {

/// Converts the selected cells of `series`, which must be whole shards of the session's extent, and
/// uploads them. Reads each source chunk once. Cells of incomplete shards beyond
/// `plan.staging_bytes` go to a file in TMPDIR, whose size is returned.
///
/// `report_progress` receives the uncompressed size of each uploaded shard, one call at a time.
[[nodiscard]] Result<std::uint64_t> upload_segments(
    IngestSession& session, const SourceSeries& series, const ChunkSelection& selection,
    const IngestResourcePlan& plan,
    const std::function<void(std::uint64_t shard_bytes)>& report_progress);

}  // namespace nearcut
