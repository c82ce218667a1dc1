#pragma once

#include <functional>
#include <vector>

#include "client/ingest/ingest.h"
#include "client/ingest/ingest_session.h"

namespace nearcut {

/// The segments of one part of an attempt that are not durable yet.
struct PendingSegments {
  /// Those of the part.
  IndexRange segment_ids;
  /// One element per segment id of the part.
  std::vector<bool> is_pending;
  IndexRange time;
  std::int64_t cell_count = 0;

  [[nodiscard]] bool contains(const Dataset& dataset, const SegmentPosition& position) const {
    const std::int64_t id = get_segment_id(dataset, position);
    return segment_ids.contains(id) && is_pending[id - segment_ids.begin];
  }
};

/// The sources of an attempt.
struct AttemptInput {
  std::function<Status(const PendingSegments&)> upload_segments;
  std::function<Status()> check_sources_unchanged;
};

/// Uploads the part that `options` name, and commits the version if it is the last one. Sets the
/// version and the counts of segments and shards of `summary`.
[[nodiscard]] Status run_attempt(IngestSession& session, const IngestOptions& options,
                                 const AttemptInput& input, IngestSummary& summary);

/// Returns whether an ingest that failed to begin with `error` should start again from the latest
/// version. The other write may be the late commit of an earlier run of the same command.
[[nodiscard]] inline bool is_append_conflict(const IngestOptions& options,
                                             const IngestSummary& summary, const Error& error) {
  return is_change_mode(options.mode) && summary.replaced_step_count == 0 &&
         error.code == ErrorCode::failed_precondition;
}

}  // namespace nearcut
