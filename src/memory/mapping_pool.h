#pragma once

#include <cstddef>
#include <deque>
#include <map>
#include <mutex>
#include <vector>

#include "base/bytes.h"

namespace nearcut {

/// Reuses anonymous mappings. Recently freed ones stay resident, which saves their page faults.
/// Older ones keep only their addresses, because mmap() and munmap() take a lock of the whole
/// process, for which the event loop would queue behind background threads
/// (journal/design/small-query-latency.md). Thread-safe.
class MappingPool {
 public:
  MappingPool() = default;
  ~MappingPool();

  /// `capacity` must be a multiple of the page size. The contents are unspecified.
  [[nodiscard]] MutableByteSpan take_mapping(std::size_t capacity);
  void return_mapping(MutableByteSpan mapping);

  /// Bounds the free mappings that stay resident.
  void set_cache_limit(std::size_t limit_bytes);

 private:
  void evict_mappings(std::unique_lock<std::mutex>& lock);

  std::mutex mutex_;
  /// Least recently freed first.
  std::deque<MutableByteSpan> resident_mappings_;
  std::map<std::size_t, std::vector<std::byte*>> evicted_addresses_by_capacity_;
  std::size_t resident_bytes_ = 0;
  std::size_t cache_limit_bytes_ = 32 * kMebibyte;
};

/// Returns the pool that backs the process's large blocks.
[[nodiscard]] MappingPool& get_mapping_pool();

}  // namespace nearcut
