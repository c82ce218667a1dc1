#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/file.h"

namespace nearcut {

struct DataDirectoryLocks {
  std::vector<File> locked_directories;
  /// See NodeRecord::disk_id.
  std::string disk_id;
};

/// Creates, locks and labels the data directories. Returns ErrorCode::failed_precondition for a
/// directory that another process uses or that belongs to another node.
[[nodiscard]] Result<DataDirectoryLocks> lock_data_directories(
    const std::vector<std::filesystem::path>& directories, const std::string& node_id);

}  // namespace nearcut
