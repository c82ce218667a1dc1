#pragma once

// File operations as requests of a Disk, whose errors they share. Paths are below Disk::get_path().
// What the kernel has cached is served on the calling thread, by calls that cannot block.

#include <functional>
#include <memory>
#include <string>

#include "disk/disk.h"

namespace nearcut {

/// An open file. Its disk must outlive it. Thread-safe.
class DiskFile {
 public:
  /// Opens an existing file for reading.
  [[nodiscard]] static Result<DiskFile> open(Disk& disk, const std::string& path);
  /// Creates a new file for reading and writing, and its directory if that is missing.
  [[nodiscard]] static Result<DiskFile> create(Disk& disk, const std::string& path);

  /// Like File::read_at(). Sets `*has_missed_cache`, unless null, if it waits for the disk.
  [[nodiscard]] Status read_at(std::uint64_t offset, MutableByteSpan destination,
                               bool* has_missed_cache = nullptr) const;
  [[nodiscard]] Status write_at(std::uint64_t offset, ByteSpan bytes) const;

  /// Starts to read the bytes into the page cache.
  void prefetch_bytes(std::uint64_t offset, std::uint64_t byte_count) const;

  /// Returns the size at the time of opening.
  [[nodiscard]] std::uint64_t get_size() const { return size_; }

 private:
  friend class FileBatch;
  DiskFile(Disk* disk, File file, FileCloser closer, std::uint64_t size)
      : disk_(disk), file_(new File(std::move(file)), std::move(closer)), size_(size) {}

  Disk* disk_;
  std::shared_ptr<const File> file_;
  std::uint64_t size_;
};

/// Returns ErrorCode::not_found if there is no such file.
[[nodiscard]] Result<FileVersion> find_file_version(Disk& disk, const std::string& path);

[[nodiscard]] Result<std::string> read_file(Disk& disk, const std::string& path);

/// Calls `visitor` with the name of each entry, in constant memory, and stops at its first error. A
/// directory that does not exist has no entries.
[[nodiscard]] Status visit_directory(Disk& disk, const std::string& path,
                                     const std::function<Status(const std::string&)>& visitor);

/// Deletes a file or a directory tree. Deleting what does not exist succeeds.
[[nodiscard]] Status delete_tree(Disk& disk, const std::string& path);

/// Deletes a file or an empty directory. Returns false for a directory that has entries.
[[nodiscard]] Result<bool> delete_entry(Disk& disk, const std::string& path);

}  // namespace nearcut
