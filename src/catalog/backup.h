#pragma once

#include <filesystem>

#include "catalog/etcd_client.h"

namespace nearcut {

/// Each restore writes a random value here. Revisions are comparable only while it is unchanged.
inline constexpr std::string_view kCatalogEpochKey = "catalog/epoch";

/// While this key exists, storage nodes delete no shard and no blob.
inline constexpr std::string_view kGarbageCollectionSuspendedKey =
    "catalog/garbage-collection-suspended";

/// Saves all keys without a lease, at one revision.
[[nodiscard]] Status back_up_catalog(EtcdClient& etcd, const std::filesystem::path& path);

/// Returns ErrorCode::failed_precondition while a node is live, or if etcd holds a catalog and
/// `should_replace` is false. An interrupted restore can be repeated.
///
/// Suspends garbage collection, because the files of acknowledged versions that are newer than the
/// backup have no record afterwards.
[[nodiscard]] Status restore_catalog(EtcdClient& etcd, const std::filesystem::path& path,
                                     bool should_replace);

[[nodiscard]] Status resume_garbage_collection(EtcdClient& etcd);

}  // namespace nearcut
