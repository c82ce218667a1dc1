#pragma once

#include <limits>
#include <list>
#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "disk/page_cache.h"

namespace nearcut {

struct FileRanges {
  std::string path;
  ByteRanges ranges;

  bool operator==(const FileRanges&) const = default;
};

/// Bounds the page cache that large queries and repairs fill from one disk, by choosing their
/// oldest loads for eviction. They then cannot displace inodes, shard headers, newly written shards
/// and what small queries read (journal/design/small-reads.md). Thread-safe, without I/O.
class BulkPageTracker {
 public:
  /// A load that ends within these bytes is a shard's header, which stays cached.
  static constexpr std::int64_t kMaxHeaderBytes = 80 * kKibibyte;

  /// The kernel alone evicts the pages of files beyond the last `max_file_count`.
  explicit BulkPageTracker(std::size_t max_file_count) : max_file_count_(max_file_count) {}

  void set_limit_bytes(std::int64_t limit_bytes);

  /// Returns the earlier loads that the caller must evict. `ranges` result from coalesce_ranges().
  [[nodiscard]] std::vector<FileRanges> record_bulk_load(const std::string& path,
                                                         const ByteRanges& ranges);
  /// Exempts `ranges` from eviction until a bulk load reads them again.
  void record_interactive_read(const std::string& path, const ByteRanges& ranges);

 private:
  /// Requires `mutex_`.
  FileRanges remove_file(std::list<FileRanges>::iterator file);

  const std::size_t max_file_count_;
  std::mutex mutex_;
  std::int64_t limit_bytes_ = std::numeric_limits<std::int64_t>::max();
  std::int64_t loaded_bytes_ = 0;
  /// Least recently loaded first.
  std::list<FileRanges> files_;
  std::map<std::string_view, std::list<FileRanges>::iterator> files_by_path_;
};

}  // namespace nearcut
