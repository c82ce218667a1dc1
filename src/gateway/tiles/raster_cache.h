#pragma once

#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "gateway/tiles/map_raster.h"
#include "memory/cache_pool.h"

namespace nearcut {

/// Keeps the most recently used rasters in memory that queries have not reserved. Thread-safe.
class RasterCache {
 public:
  explicit RasterCache(CachePool& pool);

  /// Returns a copy, so that an eviction frees the memory at once.
  [[nodiscard]] std::optional<RasterValues> find_raster(const std::string& key);
  /// Keeps nothing if the pool has no room.
  void add_raster(const std::string& key, const RasterValues& values);

 private:
  using Entries = std::list<std::pair<std::string, RasterValues>>;

  /// Requires `mutex_` and an entry.
  void evict_oldest();

  std::mutex mutex_;
  /// The most recently used first.
  Entries entries_;
  std::map<std::string, Entries::iterator> entries_by_key_;
  CachePool::Account account_;
};

}  // namespace nearcut
