#pragma once

#include <cstdint>
#include <set>
#include <string_view>

#include "catalog/records/data_catalog.h"

// Which versions of a dataset are readable. A version that later ones only extended needs no record
// of its own: it consists of the first steps of a later version. No function does I/O.

namespace nearcut {

struct ReadableVersion {
  VersionRecord record;
  /// The element of the snapshot that holds the version's data.
  const VersionRecord* stored_record = nullptr;
};

/// Makes `base`, and all versions that it keeps readable, readable as long as `appended` is.
void record_append(const VersionRecord& base, bool has_corrected_bounds, VersionRecord& appended);

/// The versions from the result up to `version` are prefixes of `version`.
[[nodiscard]] std::int64_t get_first_prefix_version(const VersionRecord& version);

[[nodiscard]] std::set<std::int64_t> list_version_numbers(const DataSnapshot& snapshot,
                                                          std::string_view name);

/// These two return ErrorCode::not_found, stating the valid choices.
[[nodiscard]] Result<ReadableVersion> find_readable_version(const DataSnapshot& snapshot,
                                                            std::string_view name,
                                                            std::int64_t version);
[[nodiscard]] Result<std::int64_t> find_tagged_version(const DataSnapshot& snapshot,
                                                       std::string_view name, std::string_view tag);

/// Returns `version` as a prefix of the record that expires last. The tail shards of an extended
/// version's own record may be deleted at any time, although the version stays readable.
[[nodiscard]] VersionRecord select_longest_lived_record(const DataSnapshot& snapshot,
                                                        const VersionRecord& version);

/// Returns whether a catalog restore has tagged `version` after an append extended it. Its tail
/// shards may have been deleted before, so it is read from its successor whatever tags it has.
[[nodiscard]] bool may_lack_tail_shards(const VersionRecord& version);

/// Returns `version` as a prefix of its successor if may_lack_tail_shards(), and else unchanged.
[[nodiscard]] ReadableVersion select_intact_version(const DataSnapshot& snapshot,
                                                    const ReadableVersion& version);

/// Returns whether a tag or a later version exempts the record `retired` from expiry.
[[nodiscard]] bool is_version_retained(const DataSnapshot& snapshot, const VersionRecord& retired);

/// Formats consecutive numbers as in "1 to 9, 12".
[[nodiscard]] std::string format_version_numbers(const std::set<std::int64_t>& numbers);

}  // namespace nearcut
