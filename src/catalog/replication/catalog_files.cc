#include "catalog/replication/catalog_files.h"

#include <algorithm>

#include "base/log.h"
#include "disk/disk_file.h"

namespace nearcut {
namespace {

namespace fs = std::filesystem;

template <typename T>
Result<std::optional<T>> skip_unreadable_file(Result<T> contents) {
  if (contents) {
    return *std::move(contents);
  }
  if (contents.error().code == ErrorCode::failed_precondition) {
    return tl::make_unexpected(contents.error());
  }
  if (contents.error().code != ErrorCode::not_found) {
    log_warning("{}", contents.error().message);
  }
  return std::nullopt;
}

bool has_stored_data(const std::unique_ptr<Disk>& disk) {
  const auto find_data = [directory = disk->get_path()]() -> Result<bool> {
    std::error_code error;
    return fs::exists(directory / kCatalogSnapshotFile, error) ||
           std::ranges::any_of(std::array{"shards", "blobs"}, [&](const char* name) {
             return !fs::is_empty(directory / name, error) && !error;
           });
  };
  return disk->run_request(DiskAccess::read, find_data).value_or(false);
}

bool is_newer_snapshot(const CatalogState& snapshot, const CatalogState& other) {
  const std::string epoch = snapshot.get_label().epoch;
  const std::string other_epoch = other.get_label().epoch;
  return epoch == other_epoch ? snapshot.get_revision() > other.get_revision()
                              : is_later_epoch(epoch, other_epoch);
}

}  // namespace

Result<CatalogFiles> read_catalog_files(const DiskSet& disks) {
  CatalogFiles files;
  for (const auto& disk : disks.get_disks()) {
    // Parsing a large catalog takes long, so it is no part of the disk's request.
    const auto parse_contents = [&](const std::string& contents) {
      return parse_snapshot_file(contents, (disk->get_path() / kCatalogSnapshotFile).string());
    };
    NEARCUT_ASSIGN_OR_RETURN(
        auto snapshot,
        skip_unreadable_file(
            read_file(*disk, disk->get_path() / kCatalogSnapshotFile).and_then(parse_contents)));
    if (snapshot && (!files.snapshot || is_newer_snapshot(*snapshot, *files.snapshot))) {
      files.snapshot = std::move(snapshot);
    }
  }
  std::string identity = files.snapshot ? files.snapshot->get_label().identity : "";
  Status version_status;
  for (const auto& disk : disks.get_disks()) {
    const fs::path& directory = disk->get_path();
    const auto result = skip_unreadable_file(disk->run_request(
        DiskAccess::read, std::bind_front(read_catalog_label, directory / kCatalogLabelFile)));
    if (!result) {
      version_status = tl::make_unexpected(result.error());
    }
    const std::optional<CatalogLabel> label = result.value_or(std::nullopt);
    if (!label) {
      continue;
    }
    if (!identity.empty() && label->identity != identity) {
      return make_error(
          ErrorCode::failed_precondition,
          "the data directory '{}' belongs to the catalog {}, but other files of this "
          "node belong to {}; remove the disk of the other cluster",
          directory.string(), label->identity, identity);
    }
    identity = label->identity;
    files.labels[directory] = *label;
  }
  // The checksum omits the version. A later release would have rewritten the labels of all disks.
  if (files.labels.empty()) {
    NEARCUT_RETURN_IF_ERROR(version_status);
  }
  files.has_unlabeled_data =
      identity.empty() && std::ranges::any_of(disks.get_disks(), has_stored_data);
  return files;
}

Status label_data_directory(const fs::path& directory, const CatalogLabel& label) {
  const Result<CatalogLabel> stored = read_catalog_label(directory / kCatalogLabelFile);
  if (stored && stored->identity != label.identity) {
    return make_error(ErrorCode::failed_precondition,
                      "the data directory '{}' belongs to the catalog {}, but this node belongs to "
                      "{}; remove the disk of the other cluster",
                      directory.string(), stored->identity, label.identity);
  }
  if (!stored) {
    // A full or read-only disk stays readable, and accepts no other file either.
    std::ignore = write_catalog_label(directory / kCatalogLabelFile, label);
  }
  return {};
}

}  // namespace nearcut
