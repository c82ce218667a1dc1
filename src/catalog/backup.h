#pragma once

#include <filesystem>
#include <vector>

#include "catalog/catalog_label.h"
#include "catalog/etcd_client.h"

namespace nearcut {

/// While this key exists, storage nodes delete no shard and no blob.
inline constexpr std::string_view kGarbageCollectionSuspendedKey =
    "catalog/garbage-collection-suspended";

/// Saves all keys without a lease, at one revision.
[[nodiscard]] Status back_up_catalog(EtcdClient& etcd, const std::filesystem::path& path);

/// Returns the element of `paths` with the latest state. Each is a backup or a node's snapshot. If
/// a rollback of `etcd` has forked the history, the state is on the branch that has all
/// acknowledged writes. Returns ErrorCode::invalid_argument if they belong to different catalogs.
[[nodiscard]] Result<std::filesystem::path> select_latest_backup(
    EtcdClient& etcd, const std::vector<std::filesystem::path>& paths);

/// Returns ErrorCode::failed_precondition while a node is live, or if etcd holds a catalog and
/// `should_replace` is false. An interrupted restore can be repeated.
///
/// Suspends garbage collection, because the files of acknowledged versions that are newer than the
/// backup have no record afterwards. Tags each retired version N as "catalog-restore-N".
[[nodiscard]] Status restore_catalog(EtcdClient& etcd, const std::filesystem::path& path,
                                     bool should_replace);

[[nodiscard]] std::string format_restore_tag(std::int64_t version);

[[nodiscard]] Status resume_garbage_collection(EtcdClient& etcd);

}  // namespace nearcut
