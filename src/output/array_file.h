#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <shared_mutex>
#include <span>
#include <vector>

#include "base/file.h"

namespace nearcut {

/// Bytes and the offset at which they belong.
struct FileExtent {
  std::uint64_t offset = 0;
  ByteSpan bytes;

  [[nodiscard]] std::uint64_t get_end_offset() const { return offset + bytes.size(); }
};

/// A file of fixed size that receives scattered array values. A write never changes the bytes
/// outside its extents, even if it is interrupted. Thread-safe for disjoint extents.
class ArrayFile {
 public:
  /// Creates `path` if necessary and extends it to `file_bytes`. `result_bytes`, the size of the
  /// whole result, determines whether long writes bypass the page cache.
  [[nodiscard]] static Result<ArrayFile> open(const std::filesystem::path& path,
                                              std::uint64_t file_bytes, std::uint64_t result_bytes);

  /// `extents` are ascending, disjoint and relative to `base_offset`, the start of their chunk.
  /// Chunks do not overlap. Some bytes may reach the file only with the next flush() or sync().
  [[nodiscard]] Status write_extents(std::uint64_t base_offset,
                                     std::span<const FileExtent> extents) const;

  /// Passes all earlier writes to the kernel.
  [[nodiscard]] Status flush() const;

  /// Makes all earlier writes durable, and evicts the completed ranges of a large result from the
  /// page cache.
  [[nodiscard]] Status sync() const;

 private:
  struct FileRange {
    std::uint64_t offset = 0;
    std::size_t size = 0;
  };

  struct PartialPage {
    std::uint64_t offset = 0;
    std::vector<std::byte> bytes;
  };

  struct WriteState {
    /// Serialize the buffered writes to one chunk, which may rewrite their gaps.
    std::array<std::mutex, 64> chunk_mutexes;
    /// Guards the members below.
    std::mutex mutex;
    /// Direct writes share it. It is only acquired under `mutex`, so a flush cannot starve.
    std::shared_mutex direct_write_mutex;
    /// The unwritten ends of direct writes. The kernel runs no direct write during a buffered one,
    /// so they are written in batches.
    std::vector<PartialPage> partial_pages;
    /// The ranges that were written through the page cache without gaps since the last sync().
    std::vector<FileRange> completed_ranges;
  };

  explicit ArrayFile(File file) : file_(std::move(file)) {}

  [[nodiscard]] Status write_extent_group(std::uint64_t base_offset,
                                          std::span<const FileExtent> extents) const;
  [[nodiscard]] Status write_directly(std::uint64_t offset, ByteSpan bytes) const;

  File file_;
  std::optional<File> direct_file_;
  std::unique_ptr<WriteState> state_ = std::make_unique<WriteState>();
};

}  // namespace nearcut
