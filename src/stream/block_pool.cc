#include "stream/block_pool.h"

#include <sanitizer/asan_interface.h>
#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <deque>
#include <mutex>
#include <new>
#include <vector>

#include "stream/arena.h"
#include "stream/block_statistics.h"

namespace nearcut {
namespace {

/// Blocks from this capacity on are mappings of their own, so freeing one lowers resident memory.
constexpr std::size_t kMinMappedBytes = 64 * kKibibyte;

std::atomic<std::size_t> live_block_bytes = 0;
std::atomic<std::size_t> peak_block_bytes = 0;

/// Keeps recently freed mappings, which saves their page faults.
class MappingCache {
 public:
  std::byte* take_mapping(std::size_t capacity) {
    {
      const std::lock_guard lock(mutex_);
      const auto match = std::find_if(mappings_.rbegin(), mappings_.rend(),
                                      [&](auto mapping) { return mapping.size() == capacity; });
      if (match != mappings_.rend()) {
        std::byte* data = match->data();
        mappings_.erase(std::next(match).base());
        cached_bytes_ -= capacity;
        ASAN_UNPOISON_MEMORY_REGION(data, capacity);
        return data;
      }
    }
    void* data =
        mmap(nullptr, capacity, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (data == MAP_FAILED) {
      throw std::bad_alloc();
    }
    return static_cast<std::byte*>(data);
  }

  void return_mapping(MutableByteSpan mapping) {
    ASAN_POISON_MEMORY_REGION(mapping.data(), mapping.size());
    std::unique_lock lock(mutex_);
    mappings_.push_back(mapping);
    cached_bytes_ += mapping.size();
    evict_mappings(std::move(lock));
  }

  void set_limit(std::size_t limit_bytes) {
    std::unique_lock lock(mutex_);
    limit_bytes_ = limit_bytes;
    evict_mappings(std::move(lock));
  }

 private:
  void evict_mappings(std::unique_lock<std::mutex> lock) {
    std::vector<MutableByteSpan> evicted_mappings;
    while (cached_bytes_ > limit_bytes_) {
      evicted_mappings.push_back(mappings_.front());
      cached_bytes_ -= mappings_.front().size();
      mappings_.pop_front();
    }
    lock.unlock();
    for (const MutableByteSpan evicted : evicted_mappings) {
      ASAN_UNPOISON_MEMORY_REGION(evicted.data(), evicted.size());
      munmap(evicted.data(), evicted.size());
    }
  }

  std::mutex mutex_;
  /// Least recently freed first.
  std::deque<MutableByteSpan> mappings_;
  std::size_t cached_bytes_ = 0;
  std::size_t limit_bytes_ = 32 * kMebibyte;
};

MappingCache& get_mapping_cache() {
  // Never destroyed, since threads may free blocks while the process exits.
  static auto* cache = new MappingCache();
  return *cache;
}

/// Aligns an ordinary allocation, and keeps the padding's length in its last byte. glibc's aligned
/// allocator cannot reuse a freed block for an equal request, so its heap would keep growing.
std::byte* allocate_heap_block(std::size_t capacity) {
  auto* allocation = static_cast<std::byte*>(operator new(capacity + Arena::kAlignment));
  const std::size_t padding =
      Arena::kAlignment - reinterpret_cast<std::uintptr_t>(allocation) % Arena::kAlignment;
  allocation[padding - 1] = static_cast<std::byte>(padding);
  return allocation + padding;
}

void free_heap_block(std::byte* data) { operator delete(data - std::to_integer<int>(data[-1])); }

}  // namespace

Block::Block(std::size_t size) : size_(size), capacity_(get_block_capacity(size)) {
  data_ = capacity_ < kMinMappedBytes ? allocate_heap_block(capacity_)
                                      : get_mapping_cache().take_mapping(capacity_);
  const std::size_t live_bytes = live_block_bytes += capacity_;
  std::size_t peak_bytes = peak_block_bytes;
  while (peak_bytes < live_bytes &&
         !peak_block_bytes.compare_exchange_weak(peak_bytes, live_bytes)) {
  }
}

Block& Block::operator=(Block&& other) noexcept {
  Block replaced;
  replaced.data_ = std::exchange(data_, std::exchange(other.data_, nullptr));
  replaced.capacity_ = std::exchange(capacity_, std::exchange(other.capacity_, 0));
  size_ = std::exchange(other.size_, 0);
  return *this;
}

Block::~Block() {
  if (data_ == nullptr) {
    return;
  }
  live_block_bytes -= capacity_;
  if (capacity_ < kMinMappedBytes) {
    free_heap_block(data_);
  } else {
    get_mapping_cache().return_mapping({data_, capacity_});
  }
}

Block copy_to_block(ByteSpan bytes) {
  Block block(bytes.size());
  // GCC 12 compiles std::ranges::copy() into a loop over single bytes.
  std::copy_n(bytes.data(), bytes.size(), block.data());
  return block;
}

std::size_t get_block_capacity(std::size_t size) {
  return round_up(size, std::max(std::bit_floor(size) / 4, Arena::kAlignment));
}

void set_block_cache_limit(std::size_t limit_bytes) { get_mapping_cache().set_limit(limit_bytes); }

std::size_t get_live_block_bytes() { return live_block_bytes; }

std::size_t take_peak_block_bytes() { return peak_block_bytes.exchange(live_block_bytes); }

}  // namespace nearcut
