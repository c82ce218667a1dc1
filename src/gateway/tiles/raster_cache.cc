#include "gateway/tiles/raster_cache.h"

namespace nearcut {
namespace {

constexpr std::size_t kEntryBytes = sizeof(float) * kRasterSize * kRasterSize + kKibibyte;

}  // namespace

RasterCache::RasterCache(CachePool& pool)
    : account_(pool, [this](std::size_t byte_count) {
        const std::lock_guard lock(mutex_);
        for (std::size_t freed_bytes = 0; freed_bytes < byte_count && !entries_.empty();
             freed_bytes += kEntryBytes) {
          evict_oldest();
        }
      }) {}

std::optional<RasterValues> RasterCache::find_raster(const std::string& key) {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_by_key_.find(key);
  if (entry == entries_by_key_.end()) {
    return std::nullopt;
  }
  entries_.splice(entries_.begin(), entries_, entry->second);
  return entry->second->second;
}

void RasterCache::add_raster(const std::string& key, const RasterValues& values) {
  const std::lock_guard lock(mutex_);
  if (entries_by_key_.contains(key)) {
    return;
  }
  while (!account_.try_reserve_bytes(kEntryBytes)) {
    if (entries_.empty()) {
      return;
    }
    evict_oldest();
  }
  entries_.emplace_front(key, values);
  entries_by_key_.emplace(key, entries_.begin());
}

void RasterCache::evict_oldest() {
  entries_by_key_.erase(entries_.back().first);
  entries_.pop_back();
  account_.release_bytes(kEntryBytes);
}

}  // namespace nearcut
