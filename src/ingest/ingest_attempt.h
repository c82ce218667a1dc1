#pragma once

#include <memory>
#include <string>

#include "replica/data_context.h"

namespace nearcut {

/// An open ingest attempt, as a storage node sees it.
struct IngestAttempt {
  IngestRecord record;
  /// The version that the commit publishes. It may omit the segments before those of `extent`.
  std::shared_ptr<const Dataset> dataset;
  /// The time steps that the attempt writes, before any compaction.
  TimeExtent extent;
  std::shared_ptr<const DataSnapshot> snapshot;
};

/// Consults etcd only if the cached records lack the attempt or the map of `min_placement_epoch`.
[[nodiscard]] Result<IngestAttempt> load_ingest_attempt(DataContext& data,
                                                        const std::string& generation,
                                                        std::int64_t min_placement_epoch = 0);

}  // namespace nearcut
