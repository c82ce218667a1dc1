#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <vector>

#include "storage/shard_file.h"

namespace nearcut {

struct ReadAheadOptions {
  enum class Method : std::uint8_t {
    /// Buffered reads with the kernel's own read-ahead.
    kernel,
    /// Buffered reads after POSIX_FADV_WILLNEED.
    advised,
    /// Asynchronous O_DIRECT reads through io_uring.
    direct,
  };

  /// journal/segment-reads.md compares the methods.
  Method method = Method::kernel;
  std::size_t max_range_bytes = 256 * kKibibyte;
  /// The ranges in flight for each shard.
  std::size_t queue_depth = 4;
};

struct FileRange {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
};

/// Requests known ranges of one shard before they are needed. Not thread-safe.
class ReadAhead {
 public:
  /// `ranges` are in the order of their use. Returns nullptr if most of `file` is in the page
  /// cache. `file` must outlive the result.
  [[nodiscard]] static Result<std::unique_ptr<ReadAhead>> create(const ShardFile& file,
                                                                 std::vector<FileRange> ranges,
                                                                 const ReadAheadOptions& options);
  virtual ~ReadAhead() = default;

  /// Returns the bytes of `range`, which are valid until the next call and are followed by
  /// kCodecPaddingBytes. Returns no bytes if the caller must read them itself.
  [[nodiscard]] virtual Result<ByteSpan> read_range(FileRange range) = 0;
};

}  // namespace nearcut
