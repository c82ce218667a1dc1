#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "catalog/records/data_catalog.h"

// What the datasets of each user take. All sizes are uncompressed and count one replica, so they
// are known before a job runs. No function does I/O.

namespace nearcut {

/// The versions and ingest attempts of one uuid. They share most files, so they count once.
struct StoredSeries {
  std::string dataset_name;
  std::string owner;
  /// The size of the largest one.
  std::uint64_t byte_count = 0;
  /// False if all are deleted or replaced and have no tag, so that they will expire.
  bool is_current = false;
  /// The bytes that open attempts may still write.
  std::uint64_t pending_bytes = 0;
};

/// Keyed by uuid.
using StoredSeriesMap = std::map<std::string, StoredSeries>;

[[nodiscard]] std::uint64_t get_upload_bytes(const IngestRecord& ingest);

/// Parses all records of the catalog.
[[nodiscard]] StoredSeriesMap list_stored_series(const DataSnapshot& snapshot);

/// Returns the user who will own the version that `ingest` commits.
[[nodiscard]] std::string get_ingest_owner(const DataSnapshot& snapshot,
                                           const IngestRecord& ingest);

/// Returns ErrorCode::failed_precondition if the commit of `proposal` would raise the current
/// series of its owner above `max_stored_bytes`, or all of them above twice that.
[[nodiscard]] Status check_quota(const DataSnapshot& snapshot, const IngestRecord& proposal,
                                 std::uint64_t max_stored_bytes);

}  // namespace nearcut
