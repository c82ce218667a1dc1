#pragma once

#include <filesystem>
#include <vector>

#include "catalog/records/data_catalog.h"
#include "etcd/catalog_label.h"
#include "etcd/etcd_client.h"

namespace nearcut {

/// While this key exists, storage nodes delete no shard and no blob.
inline constexpr std::string_view kGarbageCollectionSuspendedKey =
    "catalog/garbage-collection-suspended";

/// Saves all keys without a lease, at one revision. Returns ErrorCode::failed_precondition if
/// etcd's catalog does not continue the backup at `path`, or the copy of a node that refuses it.
[[nodiscard]] Status back_up_catalog(EtcdClient& etcd, const std::filesystem::path& path);

struct RestoreOptions {
  /// Backups or nodes' snapshots of one catalog.
  std::vector<std::filesystem::path> paths;
  /// A snapshot in one of these is used too if it has writes that `paths` lack.
  std::vector<std::filesystem::path> data_directories;
  bool should_replace = false;
  /// Restores the latest of `paths`, whatever other copies have.
  bool should_discard_newer_writes = false;
};

/// Loads the file with the latest state into etcd, and returns its path. If a rollback of etcd has
/// forked the history, that state is on the branch that has all acknowledged writes.
///
/// Returns ErrorCode::failed_precondition while a node is live, if etcd holds a catalog and
/// `should_replace` is false, or if another file or a running node has writes that the file lacks.
/// An interrupted or completed restore can be repeated.
///
/// Suspends garbage collection, because the files of acknowledged versions that are newer than the
/// backup have no record afterwards. Tags each retired version N as "catalog-restore-N", unless it
/// is a prefix of a later one and `should_discard_newer_writes` is false.
[[nodiscard]] Result<std::filesystem::path> restore_catalog(EtcdClient& etcd,
                                                            const RestoreOptions& options);

[[nodiscard]] std::string format_restore_tag(std::int64_t version);

/// Returns whether the tag of a restore, and nothing else, exempts `retired` from expiry.
[[nodiscard]] bool is_retained_only_by_restore(const DataSnapshot& snapshot,
                                               const VersionRecord& retired);

[[nodiscard]] Status resume_garbage_collection(EtcdClient& etcd);

}  // namespace nearcut
