#pragma once

#include <cstddef>
#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>

#include "storage/shard_file.h"

namespace nearcut {

/// Keeps the most recently used shard files open. Thread-safe.
class ShardCache {
 public:
  /// `read_meter` must outlive the cache and its files.
  ShardCache(std::size_t limit_bytes, std::size_t max_file_count, ReadMeter& read_meter)
      : limit_bytes_(limit_bytes), max_file_count_(max_file_count), read_meter_(read_meter) {}

  /// Returns the file that is at `path` now. A cached file is used only if its inode, size and
  /// change time are the same.
  [[nodiscard]] Result<std::shared_ptr<const ShardFile>> open_file(
      Disk& disk, const std::string& path, std::int64_t prefix_bytes = kShardPrefixBytes);

  /// Returns true if a file of `path` is open, even an outdated one.
  [[nodiscard]] bool contains_file(std::string_view path);

  /// Closes the files whose paths start with `path_prefix`, which frees the space of deleted ones.
  void evict_files(std::string_view path_prefix);

 private:
  struct Entry {
    std::string path;
    FileVersion version;
    std::shared_ptr<const ShardFile> file;

    [[nodiscard]] std::size_t get_memory_bytes() const;
  };

  [[nodiscard]] std::shared_ptr<const ShardFile> find_file(std::string_view path,
                                                           const FileVersion& version);
  void insert_entry(Entry entry);
  /// Requires `mutex_`.
  void erase_entry(std::list<Entry>::iterator entry);

  const std::size_t limit_bytes_;
  const std::size_t max_file_count_;
  ReadMeter& read_meter_;
  std::mutex mutex_;
  /// Least recently used first.
  std::list<Entry> entries_;
  std::map<std::string_view, std::list<Entry>::iterator> entries_by_path_;
  std::size_t cached_bytes_ = 0;
};

}  // namespace nearcut
