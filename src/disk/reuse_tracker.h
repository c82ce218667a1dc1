#pragma once

#include <list>
#include <mutex>
#include <string>
#include <vector>

#include "disk/page_cache.h"

namespace nearcut {

struct FileRange {
  std::string path;
  IndexRange bytes;

  bool operator==(const FileRange&) const = default;
};

/// Finds the bytes of one disk that small queries read repeatedly, with a segmented LRU list.
/// Thread-safe.
class ReuseTracker {
 public:
  static constexpr std::int64_t kMaxReusedBytes = 64 * kMebibyte;
  static constexpr std::size_t kMaxRangeCount = 128;

  void record_read(const std::string& path, IndexRange bytes);

  /// Most recently read first.
  [[nodiscard]] std::vector<FileRange> list_reused_ranges() const;

 private:
  mutable std::mutex mutex_;
  /// Both have the most recently read first.
  std::list<FileRange> new_ranges_;
  std::list<FileRange> reused_ranges_;
  std::int64_t reused_bytes_ = 0;
};

/// Reads those of `ranges` that are cached, so that the kernel evicts the pages of scans first.
/// Requires CacheAccess::nonblocking_calls.
void touch_cached_ranges(const std::vector<FileRange>& ranges);

}  // namespace nearcut
