#pragma once

#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "disk/disk_file.h"

namespace nearcut {

/// Names a temporary file, and deletes it unless `path` has been cleared.
struct StagedPath {
  StagedPath(Disk& owner, std::string staged_path) : disk(owner), path(std::move(staged_path)) {}
  StagedPath(StagedPath&& other) noexcept : disk(other.disk), path(std::exchange(other.path, {})) {}
  ~StagedPath();

  Disk& disk;
  std::string path;
};

/// A new file in the staging directory of a disk.
struct StagedFile {
  [[nodiscard]] static Result<StagedFile> create(Disk& disk);

  StagedPath location;
  DiskFile file;
};

/// Adds `directory` and its ancestors below the root of `disk` to `directories`. All of them need a
/// sync, because another thread may have created one and not synced its parent yet.
void add_directory_chain(const Disk& disk, std::filesystem::path directory,
                         std::set<std::string>& directories);

/// Makes the entries of `directories` durable with a bounded number of syncs, and confirms that the
/// disk has not been emptied or exchanged.
[[nodiscard]] Status sync_directories(Disk& disk, const std::set<std::string>& directories);

/// Replaces any number of files with a bounded number of syncs per disk. After a crash, each file
/// holds either its old or its new contents. Uncommitted files are discarded. Not thread-safe.
///
/// Linux reports a writeback error to the descriptors that were open when it occurred, and to a
/// later one only if no other sync has seen it. Every sync therefore uses a descriptor that is
/// older than the writes that it covers.
class FileBatch {
 public:
  /// Takes a completely written file. Files must be added in the order of their creation. The
  /// commit creates the directories of `path`.
  void add_file(StagedFile file, std::string path);

  /// Stages `contents`. The directory of `path` must be durable already, or lie directly below the
  /// root of `disk`. An error leaves the batch unchanged.
  [[nodiscard]] Status add_file(Disk& disk, std::string path, std::string_view contents);

  /// Makes the added files visible and durable, and empties the batch. After an error, each file is
  /// either whole or absent.
  [[nodiscard]] Status commit_files();

 private:
  struct DiskBatch {
    Disk* disk = nullptr;
    std::vector<StagedPath> staged_paths;
    std::vector<std::string> final_paths;
    std::set<std::string> directories;
    /// The descriptors of the first files.
    std::vector<std::shared_ptr<const File>> open_files;
  };

  DiskBatch& append_file(StagedFile file, std::string path);
  [[nodiscard]] static Status commit_disk_batch(DiskBatch& batch);

  std::vector<DiskBatch> batches_;
};

}  // namespace nearcut
