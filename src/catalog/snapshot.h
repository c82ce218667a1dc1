#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

#include "base/result.h"
#include "catalog/etcd_client.h"

namespace nearcut {

/// The keys of etcd at one revision: a node's saved cache, or a backup.
struct CatalogSnapshot {
  std::int64_t revision = 0;
  std::vector<KeyValue> entries;
};

/// Replaces `path` durably. Only its owner can read the file.
[[nodiscard]] Status write_catalog_snapshot(const std::filesystem::path& path,
                                            CatalogSnapshot snapshot);

/// Returns ErrorCode::data_loss for a damaged or foreign file.
[[nodiscard]] Result<CatalogSnapshot> read_catalog_snapshot(const std::filesystem::path& path);

}  // namespace nearcut
