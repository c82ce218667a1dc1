#pragma once

#include "client/ingest/attempt_runner.h"
#include "client/ingest/resource_plan.h"
#include "sources/swath/granule_matching.h"

namespace nearcut {

struct SwathUploadInput {
  const GranuleSeries& series;
  /// See GranuleChange.
  std::span<const std::size_t> source_indices;
  IngestResourcePlan resources;
};

/// Sorts the pixels of the session's pages into their tiles, and uploads the `pending` segments.
/// Sets the uploaded and the spilled bytes of `summary`.
[[nodiscard]] Status upload_swath_segments(IngestSession& session, const SwathUploadInput& input,
                                           const PendingSegments& pending,
                                           const IngestOptions& options, IngestSummary& summary);

}  // namespace nearcut
