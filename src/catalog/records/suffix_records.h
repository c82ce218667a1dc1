#pragma once

#include <string_view>

#include "catalog/records/data_catalog.h"

// An extended version differs from its successors only in its last pages and their tail shards. A
// suffix record is a small retired VersionRecord with only the header and those pages. It keeps
// their files stored and repaired, for running queries and for backups, but is not readable itself.
//
// Its version number is negated, so nodes that do not know such records treat them as purged.

namespace nearcut {

[[nodiscard]] inline bool is_suffix_record(const VersionRecord& record) {
  return record.version() < 0;
}

/// Returns the generation of the attempt that created the version, also for a suffix record.
[[nodiscard]] std::string_view get_attempt_generation(const VersionRecord& record);

/// Replaces the records of the extended versions of dataset `name` by suffix records, as many as
/// one transaction holds. Skips those that are tagged or otherwise retained.
[[nodiscard]] Transaction build_suffix_transaction(const DataSnapshot& snapshot,
                                                   std::string_view name);

}  // namespace nearcut
