#include "memory/mapping_pool.h"

#include <sanitizer/asan_interface.h>
#include <sys/mman.h>

#include <algorithm>
#include <new>

namespace nearcut {
namespace {

/// Larger mappings are rare, and their addresses would add up to many times the memory budget.
constexpr std::size_t kMaxRetainedCapacity = 8 * kMebibyte;

std::byte* create_mapping(std::size_t capacity) {
  void* data = mmap(nullptr, capacity, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (data == MAP_FAILED) {
    throw std::bad_alloc();
  }
  // A huge page would make evicted neighbors resident again.
  if (capacity <= kMaxRetainedCapacity) {
    madvise(data, capacity, MADV_NOHUGEPAGE);
  }
  return static_cast<std::byte*>(data);
}

void destroy_mapping(MutableByteSpan mapping) {
  ASAN_UNPOISON_MEMORY_REGION(mapping.data(), mapping.size());
  munmap(mapping.data(), mapping.size());
}

}  // namespace

MappingPool::~MappingPool() {
  std::ranges::for_each(resident_mappings_, destroy_mapping);
  for (const auto& [capacity, addresses] : evicted_addresses_by_capacity_) {
    for (std::byte* address : addresses) {
      destroy_mapping({address, capacity});
    }
  }
}

MutableByteSpan MappingPool::take_mapping(std::size_t capacity) {
  std::unique_lock lock(mutex_);
  std::byte* data = nullptr;
  const auto match = std::find_if(resident_mappings_.rbegin(), resident_mappings_.rend(),
                                  [&](auto mapping) { return mapping.size() == capacity; });
  if (match != resident_mappings_.rend()) {
    data = match->data();
    resident_mappings_.erase(std::next(match).base());
    resident_bytes_ -= capacity;
  } else if (auto& addresses = evicted_addresses_by_capacity_[capacity]; !addresses.empty()) {
    data = addresses.back();
    addresses.pop_back();
  }
  lock.unlock();
  if (data == nullptr) {
    data = create_mapping(capacity);
  }
  ASAN_UNPOISON_MEMORY_REGION(data, capacity);
  return {data, capacity};
}

void MappingPool::return_mapping(MutableByteSpan mapping) {
  ASAN_POISON_MEMORY_REGION(mapping.data(), mapping.size());
  std::unique_lock lock(mutex_);
  resident_mappings_.push_back(mapping);
  resident_bytes_ += mapping.size();
  evict_mappings(lock);
}

void MappingPool::set_cache_limit(std::size_t limit_bytes) {
  std::unique_lock lock(mutex_);
  cache_limit_bytes_ = limit_bytes;
  evict_mappings(lock);
}

void MappingPool::evict_mappings(std::unique_lock<std::mutex>& lock) {
  while (resident_bytes_ > cache_limit_bytes_) {
    const MutableByteSpan mapping = resident_mappings_.front();
    resident_mappings_.pop_front();
    resident_bytes_ -= mapping.size();
    const bool is_retained = mapping.size() <= kMaxRetainedCapacity;
    lock.unlock();
    if (is_retained) {
      madvise(mapping.data(), mapping.size(), MADV_DONTNEED);
    } else {
      destroy_mapping(mapping);
    }
    lock.lock();
    if (is_retained) {
      evicted_addresses_by_capacity_[mapping.size()].push_back(mapping.data());
    }
  }
}

MappingPool& get_mapping_pool() {
  // Never destroyed, since threads may free blocks while the process exits.
  static auto* pool = new MappingPool();
  return *pool;
}

}  // namespace nearcut
