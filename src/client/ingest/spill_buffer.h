#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <mutex>
#include <optional>
#include <vector>

#include "base/file.h"
#include "memory/block_pool.h"

namespace nearcut {

/// Fixed-size pages in memory and, once those are all in use, in an unnamed temporary file.
/// Thread-safe.
class SpillPool {
 public:
  SpillPool(std::size_t memory_bytes, std::size_t page_bytes,
            std::filesystem::path spill_directory);

  /// Returns the size of the temporary file.
  [[nodiscard]] std::uint64_t get_spill_file_bytes() const;

 private:
  friend class SpillBuffer;

  /// A page's address is an offset into `memory_`, followed by `spill_file_`.
  [[nodiscard]] Result<std::uint64_t> allocate_page();
  void release_page(std::uint64_t address);
  [[nodiscard]] Status write_at(std::uint64_t address, ByteSpan bytes);
  [[nodiscard]] Status read_at(std::uint64_t address, MutableByteSpan destination) const;
  [[nodiscard]] Status create_spill_file();

  const std::size_t page_bytes_;
  const std::filesystem::path spill_directory_;
  const Block memory_;
  mutable std::mutex mutex_;
  std::optional<File> spill_file_;
  std::uint64_t next_unused_address_ = 0;
  std::vector<std::uint64_t> free_memory_pages_;
  std::vector<std::uint64_t> free_file_pages_;
};

/// A growable byte array in the pages of a SpillPool, which must outlive it. Only its const
/// methods are thread-safe.
class SpillBuffer {
 public:
  explicit SpillBuffer(SpillPool& pool) : pool_(pool) {}
  SpillBuffer(const SpillBuffer&) = delete;
  SpillBuffer& operator=(const SpillBuffer&) = delete;
  ~SpillBuffer() { clear(); }

  [[nodiscard]] Status write_at(std::uint64_t offset, ByteSpan bytes);
  /// Requires the bytes to have been written.
  [[nodiscard]] Status read_at(std::uint64_t offset, MutableByteSpan destination) const;
  /// Returns the written bytes from `offset` to the end of their page, or none if that is spilled.
  [[nodiscard]] ByteSpan find_page_bytes(std::uint64_t offset) const;
  void clear();

 private:
  SpillPool& pool_;
  std::vector<std::uint64_t> page_addresses_;
};

}  // namespace nearcut
