#pragma once

#include <cstddef>
#include <span>
#include <stdexcept>
#include <type_traits>

#include "base/bytes.h"

namespace nearcut {

/// A bump allocator over reserved memory. A default-constructed arena only measures: it returns
/// empty spans and counts bytes, so one function both declares and obtains a filter's memory.
class Arena {
 public:
  static constexpr std::size_t kAlignment = 64;

  Arena() = default;
  /// `memory` must be aligned to kAlignment.
  explicit Arena(MutableByteSpan memory) : memory_(memory) {}

  /// Returns uninitialized elements, aligned and padded to kAlignment bytes. Throws
  /// std::length_error if the arena is smaller than was measured.
  template <typename T>
  [[nodiscard]] std::span<T> allocate_array(std::size_t element_count) {
    static_assert(std::is_trivially_destructible_v<T>);
    const std::size_t offset = used_bytes_;
    used_bytes_ += round_up(element_count * sizeof(T), kAlignment);
    if (is_measuring()) {
      return {};
    }
    if (used_bytes_ > memory_.size()) {
      throw std::length_error("scratch allocation exceeds the declared memory");
    }
    return {reinterpret_cast<T*>(memory_.data() + offset), element_count};
  }

  [[nodiscard]] bool is_measuring() const { return memory_.data() == nullptr; }
  [[nodiscard]] std::size_t get_used_bytes() const { return used_bytes_; }

 private:
  MutableByteSpan memory_;
  std::size_t used_bytes_ = 0;
};

}  // namespace nearcut
