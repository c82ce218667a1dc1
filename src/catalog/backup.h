#pragma once

#include <filesystem>

#include "catalog/etcd_client.h"

namespace nearcut {

/// Saves all keys without a lease, at one revision.
[[nodiscard]] Status back_up_catalog(EtcdClient& etcd, const std::filesystem::path& path);

/// Returns ErrorCode::failed_precondition while a node is live, or if etcd holds a catalog and
/// `should_replace` is false. An interrupted restore can be repeated.
[[nodiscard]] Status restore_catalog(EtcdClient& etcd, const std::filesystem::path& path,
                                     bool should_replace);

}  // namespace nearcut
