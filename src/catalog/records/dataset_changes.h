#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/records/data_catalog.h"
#include "net/user.h"

// The changes of a dataset that write no files, and who may make them. No function does I/O. Each
// change takes effect in one transaction; remove_records() then removes the records that it ended.

namespace nearcut {

/// Returns ErrorCode::permission_denied unless `user` owns `version` or is an administrator.
/// `action` is a verb such as "delete".
[[nodiscard]] Status check_version_owner(const DataSnapshot& snapshot, const VersionRecord& version,
                                         const User& user, std::string_view action);

/// Returns the version records of dataset `name` that are not purged, in ascending order.
[[nodiscard]] std::vector<const VersionRecord*> list_readable_versions(const DataSnapshot& snapshot,
                                                                       std::string_view name);

/// Returns the versions that build_deletion_transaction() discards.
[[nodiscard]] std::vector<const VersionRecord*> list_deleted_versions(const DataSnapshot& snapshot,
                                                                      std::string_view name,
                                                                      bool is_purge);

/// Retires the latest version and aborts all attempts. `is_purge` also ends the retention of all
/// versions. Returns ErrorCode::not_found if that would change nothing.
[[nodiscard]] Result<Transaction> build_deletion_transaction(const DataSnapshot& snapshot,
                                                             std::string_view name, bool is_purge,
                                                             const User& user, std::int64_t now);

/// Aborts all attempts. Unless `user` owns the dataset, each must be that user's own.
[[nodiscard]] Result<Transaction> build_abort_transaction(const DataSnapshot& snapshot,
                                                          std::string_view name, const User& user);

/// Publishes the contents of the readable `version` as the next version, which gets the unique id
/// `generation`. Has no writes if the latest version has those contents.
[[nodiscard]] Result<Transaction> build_restore_transaction(const DataSnapshot& snapshot,
                                                            std::string_view name,
                                                            std::int64_t version,
                                                            const std::string& generation,
                                                            const User& user, std::int64_t now);

/// Gives the readable `version` a tag, which exempts it from expiry. A tag never moves. Has no
/// writes if the version has the tag.
[[nodiscard]] Result<Transaction> build_tag_transaction(const DataSnapshot& snapshot,
                                                        std::string_view name, std::int64_t version,
                                                        const std::string& tag);

/// Removes a tag. The retention of its version begins anew at `now`.
[[nodiscard]] Result<Transaction> build_untag_transaction(const DataSnapshot& snapshot,
                                                          std::string_view name,
                                                          const std::string& tag, const User& user,
                                                          std::int64_t now);

/// Makes `owner` the owner of all versions. Access to a saved dataset moves with it.
[[nodiscard]] Result<Transaction> build_transfer_transaction(const DataSnapshot& snapshot,
                                                             std::string_view name,
                                                             const std::string& owner);

/// How long the record of a retired version is kept, unless is_version_retained() holds.
struct VersionRetention {
  /// After an append, whose version has all of its data.
  std::chrono::seconds extended;
  /// After a deletion, a replacement, a correction or a restore.
  std::chrono::seconds discarded;

  [[nodiscard]] std::int64_t get_expiry_time(const VersionRecord& retired) const {
    return retired.retirement_time() + (retired.is_extended() ? extended : discarded).count();
  }
};

/// These two stay true in all later snapshots, so `snapshot` may be older than the record.
[[nodiscard]] bool is_version_purged(const DataSnapshot& snapshot, const VersionRecord& version);
[[nodiscard]] bool is_ingest_ended(const DataSnapshot& snapshot, const IngestRecord& ingest);

}  // namespace nearcut
