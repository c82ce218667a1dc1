#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "etcd/etcd_client.h"

namespace nearcut {

/// The keys of etcd at one revision: a node's saved cache, or a backup.
struct CatalogSnapshot {
  std::int64_t revision = 0;
  std::vector<KeyValue> entries;
};

/// Returns the contents of the snapshot's file.
[[nodiscard]] std::string serialize_catalog_snapshot(CatalogSnapshot snapshot);

/// Fails like read_catalog_snapshot(). `source` names the contents in the error.
[[nodiscard]] Result<CatalogSnapshot> parse_catalog_snapshot(
    std::string_view contents, std::string_view source = "catalog snapshot");

/// Replaces `path` durably. Only its owner can read the file.
[[nodiscard]] Status write_catalog_snapshot(const std::filesystem::path& path,
                                            CatalogSnapshot snapshot);

/// Returns ErrorCode::data_loss for a damaged or foreign file, and failed_precondition for an
/// intact file of another format version.
[[nodiscard]] Result<CatalogSnapshot> read_catalog_snapshot(const std::filesystem::path& path);

}  // namespace nearcut
