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

  /// Like File::read_at(). It reads nothing ahead.
  [[nodiscard]] Status read_at(std::uint64_t offset, MutableByteSpan destination) const;
  /// Returns ErrorCode::resource_exhausted if less than get_reserved_bytes() would stay free.
  /// Unless the file itself `is_evictable`, it first waits for Disk::get_evictable_bytes().
  [[nodiscard]] Status write_at(std::uint64_t offset, ByteSpan bytes,
                                bool is_evictable = false) const;

  /// Asks for contiguous blocks for the first `byte_count` bytes, unless the disk is nearly full.
  /// The size does not change, and truncate_to() frees the unused blocks.
  [[nodiscard]] Status preallocate_blocks(std::uint64_t byte_count) const;
  [[nodiscard]] Status truncate_to(std::uint64_t byte_count) const;

  /// Returns whether the part of `range` within the file is cached or being read. Never blocks.
  [[nodiscard]] bool is_cached(IndexRange range) const;

  /// Makes the next reads of synced bytes access the device.
  [[nodiscard]] Status evict_cached_pages() const;

  /// Reads `ranges`, in any order, into the page cache with few large operations.
  [[nodiscard]] Status load_ranges(ByteRanges ranges) const;
  /// Starts load_ranges() without waiting.
  void prefetch_ranges(ByteRanges ranges) const;
  /// Starts activate_pages() for loaded `ranges` that will not be read at once.
  void activate_ranges(ByteRanges ranges) const;

  /// Returns what a reader of the whole file should load before it reads the given bytes: nothing
  /// if they are cached.
  [[nodiscard]] ByteRanges plan_read_ahead(std::uint64_t offset, std::size_t byte_count) const;

  /// Returns the size at the time of opening.
  [[nodiscard]] std::uint64_t get_size() const { return size_; }

 private:
  friend class FileBatch;
  DiskFile(Disk* disk, std::string path, File file, FileCloser closer, std::uint64_t size)
      : disk_(disk),
        path_(std::move(path)),
        file_(new File(std::move(file)), std::move(closer)),
        size_(size) {}

  /// Returns null if `ranges` are cached.
  [[nodiscard]] std::shared_ptr<DiskRequest> make_load_request(ByteRanges ranges) const;

  Disk* disk_;
  std::string path_;
  std::shared_ptr<const File> file_;
  std::uint64_t size_;
};

/// Up to this size, a second request for a file would cost more than its bytes.
inline constexpr std::int64_t kMaxSmallFileBytes = 80 * kKibibyte;

/// Returns the first `byte_count` bytes of a file, or all if it has at most `max_whole_bytes`.
[[nodiscard]] IndexRange get_file_prefix(std::uint64_t file_bytes, std::int64_t byte_count,
                                         std::int64_t max_whole_bytes = kMaxSmallFileBytes);

/// Starts to look up `path` and to read get_file_prefix() into the page cache.
void prefetch_file_prefix(Disk& disk, const std::string& path, std::int64_t byte_count,
                          std::int64_t max_whole_bytes);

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
