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

class StoredSnapshot;

/// Converts entries to and from their protobuf form.
void store_entry(KeyValue entry, StoredSnapshot& stored);
[[nodiscard]] std::vector<KeyValue> take_stored_entries(StoredSnapshot& stored);

/// Returns the contents of the snapshot's file.
[[nodiscard]] std::string serialize_catalog_snapshot(CatalogSnapshot snapshot);

/// Returns ErrorCode::data_loss for damaged or foreign contents, and failed_precondition for intact
/// contents of another format version. `source` names them in the error.
[[nodiscard]] Result<CatalogSnapshot> parse_catalog_snapshot(
    std::string_view contents, std::string_view source = "catalog snapshot");

/// Replaces `path` durably. Only its owner can read the file.
[[nodiscard]] Status write_catalog_snapshot(const std::filesystem::path& path,
                                            CatalogSnapshot snapshot);

}  // namespace nearcut
