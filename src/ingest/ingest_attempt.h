#pragma once

#include <memory>
#include <string>

#include "replica/version_resolver.h"

namespace nearcut {

/// An open ingest attempt, as a storage node sees it.
struct IngestAttempt {
  IngestRecord record;
  /// The version that the commit publishes. It may omit the segments before the changed ones.
  std::shared_ptr<const Dataset> dataset;
  /// See get_upload_extent().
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

/// Any user with access to dataset `name` may create it or add steps to it, and its owner may
/// discard data.
[[nodiscard]] Status check_ingest_permission(const DataSnapshot& snapshot, const std::string& name,
                                             bool discards_data, const User& user);

}  // namespace nearcut
