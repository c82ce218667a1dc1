#pragma once

#include <memory>
#include <string>

#include "replica/version_resolver.h"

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
[[nodiscard]] Result<IngestAttempt> load_ingest_attempt(DataCatalog& catalog,
                                                        VersionResolver& resolver,
                                                        const std::string& generation,
                                                        std::int64_t min_placement_epoch = 0);

/// Returns the record of attempt `generation` if it can still commit and `user` may continue it.
[[nodiscard]] Result<IngestRecord> find_permitted_ingest(const DataSnapshot& snapshot,
                                                         std::string_view generation,
                                                         const User& user);

/// Any user with access to dataset `name` may create it or append to it, and its owner may replace
/// it.
[[nodiscard]] Status check_ingest_permission(const DataSnapshot& snapshot, const std::string& name,
                                             bool is_append, const User& user);

}  // namespace nearcut
