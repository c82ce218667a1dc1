#include "catalog/catalog_files.h"

#include <algorithm>

#include "base/log.h"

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

bool has_stored_data(const fs::path& directory) {
  return std::ranges::any_of(std::array{"shards", "blobs"}, [&](const char* name) {
    std::error_code error;
    return !fs::is_empty(directory / name, error) && !error;
  });
}

}  // namespace

Result<CatalogFiles> read_catalog_files(const std::vector<fs::path>& data_directories) {
  CatalogFiles files;
  if (data_directories.empty()) {
    return files;
  }
  const fs::path snapshot_path = data_directories.front() / kCatalogSnapshotFile;
  NEARCUT_ASSIGN_OR_RETURN(files.snapshot,
                           skip_unreadable_file(read_catalog_snapshot(snapshot_path)));
  std::string identity = files.snapshot ? make_catalog_label(*files.snapshot).identity : "";
  for (const fs::path& directory : data_directories) {
    NEARCUT_ASSIGN_OR_RETURN(
        const auto label, skip_unreadable_file(read_catalog_label(directory / kCatalogLabelFile)));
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
  std::error_code error;
  files.has_unlabeled_data =
      identity.empty() &&
      (fs::exists(snapshot_path, error) || std::ranges::any_of(data_directories, has_stored_data));
  return files;
}

}  // namespace nearcut
