#pragma once

#include <algorithm>
#include <cstddef>

namespace nearcut::schedule {

/// Accounts for one pool of a node's query memory. Large queries leave a fifth of it to small ones,
/// unless a single reservation needs more.
class MemoryPool {
 public:
  explicit MemoryPool(std::size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  [[nodiscard]] std::size_t get_limit_bytes() const { return limit_bytes_; }
  [[nodiscard]] std::size_t get_large_limit_bytes() const {
    return limit_bytes_ - limit_bytes_ / 5;
  }
  [[nodiscard]] std::size_t get_used_bytes() const { return small_bytes_ + large_bytes_; }

  [[nodiscard]] std::size_t get_available_bytes(bool is_small) const {
    const std::size_t free_bytes = limit_bytes_ - std::min(limit_bytes_, get_used_bytes());
    if (is_small || large_bytes_ == 0) {
      return free_bytes;
    }
    const std::size_t large_limit_bytes = get_large_limit_bytes();
    return std::min(free_bytes, large_limit_bytes - std::min(large_limit_bytes, large_bytes_));
  }

  /// Requires `byte_count` <= get_available_bytes(), or that as much was just released.
  void reserve_bytes(std::size_t byte_count, bool is_small) {
    (is_small ? small_bytes_ : large_bytes_) += byte_count;
  }

  void release_bytes(std::size_t byte_count, bool is_small) {
    (is_small ? small_bytes_ : large_bytes_) -= byte_count;
  }

 private:
  std::size_t limit_bytes_;
  std::size_t small_bytes_ = 0;
  std::size_t large_bytes_ = 0;
};

}  // namespace nearcut::schedule
