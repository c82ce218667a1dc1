#include "disk/direct_cache.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <cstdlib>
#include <cstring>
#include <deque>
#include <map>
#include <mutex>
#include <shared_mutex>

namespace nearcut {
namespace {

using Clock = std::chrono::steady_clock;
using ExtentKey = std::pair<const File*, std::int64_t>;

constexpr std::int64_t kAlignment = 4 * kKibibyte;
constexpr std::int64_t kRingBytes = 384 * kMebibyte;

struct Extent {
  std::shared_ptr<const File> file;
  IndexRange range;
  std::byte* bytes = nullptr;
  std::atomic<bool> is_loaded = false;
};

/// A ring buffer. Frames are verified by their checksums, so an overwritten extent is detected.
struct Cache {
  Cache() { ::madvise(ring, kRingBytes, MADV_HUGEPAGE); }

  std::shared_ptr<Extent> find_extent(const File& file, std::int64_t offset) {
    const auto entry = extents.upper_bound({&file, offset});
    return entry != extents.end() && entry->first.first == &file &&
                   entry->second->range.contains(offset)
               ? entry->second
               : nullptr;
  }

  std::byte* const ring = static_cast<std::byte*>(std::aligned_alloc(kHugePageBytes, kRingBytes));
  std::shared_mutex mutex;
  /// By end offset.
  std::map<ExtentKey, std::shared_ptr<Extent>> extents;
  std::int64_t ring_offset = 0;
  Clock::time_point use_time;
};

Cache& get_cache() {
  static Cache& cache = *new Cache;
  return cache;
}

}  // namespace

bool is_experiment_enabled(int bit) {
  static const int mask = std::getenv("X") != nullptr ? std::atoi(std::getenv("X")) : 0;
  return (mask & bit) != 0;
}

std::int64_t load_direct(const std::shared_ptr<const File>& file, IndexRange range) {
  Cache& cache = get_cache();
  std::int64_t loaded_bytes = 0;
  while (!range.empty()) {
    std::unique_lock lock(cache.mutex);
    std::shared_ptr<Extent> extent = cache.find_extent(*file, range.begin);
    if (extent) {
      lock.unlock();
      extent->is_loaded.wait(false);
    } else {
      extent = std::make_shared<Extent>();
      extent->file = file;
      extent->range = {range.begin - range.begin % kAlignment, round_up(range.end, kAlignment)};
      if (const auto next = cache.extents.upper_bound({file.get(), range.begin});
          next != cache.extents.end() && next->first.first == file.get()) {
        extent->range.end = std::min(extent->range.end, next->second->range.begin);
      }
      if (cache.ring_offset + extent->range.size() > kRingBytes) {
        cache.ring_offset = 0;
      }
      extent->bytes = cache.ring + cache.ring_offset;
      cache.ring_offset += extent->range.size();
      std::erase_if(cache.extents, [&](const auto& entry) {
        return entry.second->bytes >= extent->bytes &&
               entry.second->bytes < extent->bytes + extent->range.size();
      });
      cache.extents[{file.get(), extent->range.end}] = extent;
      lock.unlock();
      const int descriptor = ::open(fmt::format("/proc/self/fd/{}", file->get_descriptor()).c_str(),
                                    O_RDONLY | O_DIRECT | O_NOATIME);
      std::ignore = ::pread(descriptor, extent->bytes, extent->range.size(), extent->range.begin);
      ::close(descriptor);
      loaded_bytes += extent->range.size();
      extent->is_loaded = true;
      extent->is_loaded.notify_all();
    }
    range.begin = extent->range.end;
  }
  return loaded_bytes;
}

bool has_direct_range(const File& file, IndexRange range) {
  Cache& cache = get_cache();
  const std::unique_lock lock(cache.mutex);
  // Each query of a benchmark starts cold.
  if (Clock::now() - std::exchange(cache.use_time, Clock::now()) > std::chrono::milliseconds(500)) {
    cache.extents.clear();
    cache.ring_offset = 0;
  }
  while (!range.empty()) {
    const std::shared_ptr<Extent> extent = cache.find_extent(file, range.begin);
    if (!extent || !extent->is_loaded) {
      return false;
    }
    range.begin = extent->range.end;
  }
  return true;
}

bool read_direct(const File& file, std::int64_t offset, MutableByteSpan destination) {
  Cache& cache = get_cache();
  // Consecutive frames of a reader mostly lie in one extent.
  thread_local std::shared_ptr<Extent> extent;
  while (!destination.empty()) {
    if (!extent || extent.use_count() == 1 || extent->file.get() != &file ||
        !extent->range.contains(offset)) {
      const std::shared_lock lock(cache.mutex);
      extent = cache.find_extent(file, offset);
    }
    if (!extent || !extent->is_loaded) {
      return false;
    }
    const std::size_t count = std::min<std::size_t>(destination.size(), extent->range.end - offset);
    const std::byte* source = extent->bytes + (offset - extent->range.begin);
    std::memcpy(destination.data(), source, count);
    if (is_experiment_enabled(2)) {
      for (std::size_t index = 0; index < count; index += 64) {
        __builtin_prefetch(source + count + index, 0, 1);
      }
    }
    offset += static_cast<std::int64_t>(count);
    destination = destination.subspan(count);
  }
  return true;
}

}  // namespace nearcut
