#pragma once

#include <cstddef>
#include <utility>

#include "base/bytes.h"

namespace nearcut {

/// Move-only memory from the process's pool, aligned to 64 bytes: an arena, a partial, or a frame
/// of a stream between nodes. The pool does no admission; the owner holds a reservation of
/// get_block_capacity(size) bytes.
class Block {
 public:
  Block() = default;
  /// Takes `size` uninitialized bytes from the pool. Thread-safe.
  explicit Block(std::size_t size);
  Block(Block&& other) noexcept { *this = std::move(other); }
  Block& operator=(Block&& other) noexcept;
  ~Block();

  [[nodiscard]] std::byte* data() const { return data_; }
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] MutableByteSpan get_bytes() const { return {data_, size_}; }

  /// Requires `size` <= size(). The capacity stays.
  void truncate(std::size_t size) { size_ = size; }

 private:
  std::byte* data_ = nullptr;
  std::size_t size_ = 0;
  std::size_t capacity_ = 0;
};

[[nodiscard]] Block copy_to_block(ByteSpan bytes);

/// Returns the fixed size class that serves `size`, at most 25% above it.
[[nodiscard]] std::size_t get_block_capacity(std::size_t size);

/// Returns the total capacity of the live blocks.
[[nodiscard]] std::size_t get_live_block_bytes();

}  // namespace nearcut
