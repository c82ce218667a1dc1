#pragma once

#include <stop_token>

#include "ingest/ingest_attempt.h"
#include "replica/shard_copier.h"

namespace nearcut {

/// Generates, on all worker threads, the segments of a synthetic attempt for which this node is the
/// chosen replica and which it does not have yet. The other replica copies them in the commit.
[[nodiscard]] Status synthesize_segments(NodeContext& node, SegmentStore& store,
                                         const IngestAttempt& attempt, WriteMeter& meter,
                                         const std::stop_token& stop_token);

}  // namespace nearcut
