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
/// (journal/small-query-latency.md). Thread-safe.
class MappingPool {
 public:
  MappingPool() = default;
  ~MappingPool();

  /// `capacity` must be a multiple of the page size. The contents are unspecified.
  [[nodiscard]] MutableByteSpan take_mapping(std::size_t capacity);
  void return_mapping(MutableByteSpan mapping);

  /// Free mappings stay resident up to `cache_bytes`, plus the unused part of the shared limit.
  void set_cache_limit(std::size_t cache_bytes);
  /// Sets the memory that free mappings share with those in use and with external memory.
  void set_shared_limit(std::size_t shared_bytes);
  /// Counts other memory against the shared limit. A negative `change` returns it.
  void add_external_bytes(std::ptrdiff_t change);

 private:
  void evict_mappings(std::unique_lock<std::mutex>& lock);

  std::mutex mutex_;
  /// Least recently freed first.
  std::deque<MutableByteSpan> resident_mappings_;
  std::map<std::size_t, std::vector<std::byte*>> evicted_addresses_by_capacity_;
  std::size_t resident_bytes_ = 0;
  std::size_t used_bytes_ = 0;
  std::size_t cache_limit_bytes_ = 32 * kMebibyte;
  std::size_t shared_limit_bytes_ = 0;
};

/// Returns the pool that backs the process's large blocks.
[[nodiscard]] MappingPool& get_mapping_pool();

/// While it exists, free mappings leave room for `byte_count` bytes, as of a child process.
class ExternalMemory {
 public:
  explicit ExternalMemory(std::size_t byte_count)
      : byte_count_(static_cast<std::ptrdiff_t>(byte_count)) {
    get_mapping_pool().add_external_bytes(byte_count_);
  }
  ExternalMemory(const ExternalMemory&) = delete;
  ExternalMemory& operator=(const ExternalMemory&) = delete;
  ~ExternalMemory() { get_mapping_pool().add_external_bytes(-byte_count_); }

 private:
  const std::ptrdiff_t byte_count_;
};

}  // namespace nearcut
