#include "memory/block_pool.h"

#include <algorithm>
#include <atomic>
#include <bit>
#include <new>

#include "memory/arena.h"
#include "memory/block_statistics.h"
#include "memory/mapping_pool.h"

namespace nearcut {
namespace {

/// Blocks from this capacity on are mappings of their own, so freeing one lowers resident memory.
constexpr std::size_t kMinMappedBytes = 64 * kKibibyte;

std::atomic<std::size_t> live_block_bytes = 0;
std::atomic<std::size_t> peak_block_bytes = 0;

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
                                      : get_mapping_pool().take_mapping(capacity_).data();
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
    get_mapping_pool().return_mapping({data_, capacity_});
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

std::size_t get_live_block_bytes() { return live_block_bytes; }

std::size_t take_peak_block_bytes() { return peak_block_bytes.exchange(live_block_bytes); }

}  // namespace nearcut
