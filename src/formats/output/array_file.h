#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>

#include "base/file.h"

namespace nearcut {

/// Bytes and the offset at which they belong.
struct FileExtent {
  std::uint64_t offset = 0;
  ByteSpan bytes;

  [[nodiscard]] std::uint64_t get_end_offset() const { return offset + bytes.size(); }
};

/// A file of fixed size that receives scattered array values. A write never changes the bytes
/// outside its extents, even if it is interrupted. One thread at a time may write.
class ArrayFile {
 public:
  /// Creates `path` if necessary and extends it to `file_bytes`. `result_bytes`, the size of the
  /// whole result, determines whether long writes bypass the page cache.
  [[nodiscard]] static Result<ArrayFile> open(const std::filesystem::path& path,
                                              std::uint64_t file_bytes, std::uint64_t result_bytes);

  /// `extents` are ascending, disjoint and relative to `base_offset`.
  [[nodiscard]] Status write_extents(std::uint64_t base_offset,
                                     std::span<const FileExtent> extents) const;

  [[nodiscard]] const File& get_file() const { return file_; }

 private:
  explicit ArrayFile(File file) : file_(std::move(file)) {}

  [[nodiscard]] Status write_extent_group(std::uint64_t base_offset,
                                          std::span<const FileExtent> extents) const;
  [[nodiscard]] Status write_directly(std::uint64_t offset, ByteSpan bytes) const;

  File file_;
  std::optional<File> direct_file_;
};

}  // namespace nearcut
