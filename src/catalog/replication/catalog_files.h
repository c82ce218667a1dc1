#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string_view>

#include "catalog/replication/snapshot_file.h"
#include "disk/disk_set.h"
#include "etcd/catalog_label.h"

namespace nearcut {

/// The file on a node's first healthy disk with space that holds its copy of the catalog.
inline constexpr std::string_view kCatalogSnapshotFile = "catalog.snapshot";
/// Is followed by the epoch of a restore. The file holds the node's copy from before it.
inline constexpr std::string_view kPreviousSnapshotPrefix = "catalog.snapshot.before-";

/// What the data directories of one node record of the catalog.
struct CatalogFiles {
  /// The newest one.
  std::optional<CatalogState> snapshot;
  /// By data directory.
  std::map<std::filesystem::path, CatalogLabel> labels;
  /// Whether the node has served some catalog, although no intact file names it.
  bool has_unlabeled_data = false;
};

/// Skips unreadable files with a warning. Returns ErrorCode::failed_precondition if a file has an
/// unknown format version, or if the directories belong to different catalogs.
[[nodiscard]] Result<CatalogFiles> read_catalog_files(const DiskSet& disks);

/// Writes `label` to `directory` unless that has an intact label. Returns
/// ErrorCode::failed_precondition if that label belongs to another catalog.
[[nodiscard]] Status label_data_directory(const std::filesystem::path& directory,
                                          const CatalogLabel& label);

}  // namespace nearcut
