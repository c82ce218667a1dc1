#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string>

#include "disk/disk_file.h"
#include "disk/disk_set.h"
#include "memory/block_pool.h"

namespace nearcut {

/// The result frames that a storage node has received for one ingest attempt, in append-only files.
/// They can be recomputed, so they are checksummed but never synced: they survive the process, but
/// perhaps not the host. Not thread-safe, except for read_frame().
class CellLog {
 public:
  class LogFile;

  /// A file is deleted with the last of its entries.
  struct Entry {
    std::shared_ptr<const LogFile> file;
    std::uint64_t offset = 0;
  };

  /// `disks` must outlive the log and its entries.
  CellLog(const DiskSet& disks, std::string generation)
      : disks_(disks), generation_(std::move(generation)) {}

  /// Passes the intact frames that earlier processes have appended to `visitor`.
  [[nodiscard]] Status recover_frames(const std::function<void(ByteSpan, Entry)>& visitor);

  /// Returns ErrorCode::resource_exhausted if all disks are full.
  [[nodiscard]] Result<Entry> append_frame(ByteSpan frame);

  /// Returns ErrorCode::data_loss for a corrupt frame.
  [[nodiscard]] static Result<Block> read_frame(const Entry& entry);

  /// Keeps the files when their entries are destroyed.
  void keep_files() { *should_keep_files_ = true; }

  /// Deletes the files of the generations that `is_obsolete` accepts.
  [[nodiscard]] static Status delete_files(
      const DiskSet& disks, const std::function<bool(const std::string&)>& is_obsolete);

 private:
  [[nodiscard]] Result<Entry> append_to_file(std::shared_ptr<const LogFile> file, ByteSpan frame);

  const DiskSet& disks_;
  const std::string generation_;
  const std::shared_ptr<std::atomic<bool>> should_keep_files_ =
      std::make_shared<std::atomic<bool>>(false);
  std::weak_ptr<const LogFile> last_file_;
  std::uint64_t last_file_bytes_ = 0;
};

}  // namespace nearcut
