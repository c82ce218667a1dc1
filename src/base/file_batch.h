#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/file.h"

namespace nearcut {

/// Makes files and directories durable. A large set takes one syncfs() per file system instead of
/// one fsync() per path, so the number of syncs is bounded.
[[nodiscard]] Status sync_paths(const std::set<std::string>& paths);

/// Replaces any number of files with a bounded number of syncs. After a crash, each file holds
/// either its old or its new contents. Uncommitted files are discarded. Not thread-safe.
class FileBatch {
 public:
  FileBatch() = default;
  FileBatch(const FileBatch&) = delete;
  FileBatch& operator=(const FileBatch&) = delete;
  ~FileBatch();

  /// Writes `contents` to a temporary file beside `path`. An error leaves the batch unchanged.
  [[nodiscard]] Status add_file(const std::filesystem::path& path, std::string_view contents,
                                mode_t mode = kDefaultFileMode);

  /// Makes the added files visible and durable. The batch is unusable after an error.
  [[nodiscard]] Status commit_files();

 private:
  struct Entry {
    std::string temporary_path;
    std::string path;
  };

  std::vector<Entry> entries_;
};

}  // namespace nearcut
