#pragma once

#include <cstdint>

namespace nearcut {

/// The work done for one reader, on its own node and on the nodes that served it.
struct ReadStatistics {
  /// Stored bytes of chunks read from disks or the page cache.
  std::uint64_t read_bytes = 0;
  /// Uncompressed bytes of the chunks that were decompressed.
  std::uint64_t decompressed_bytes = 0;
  /// Uncompressed bytes of the chunks that another member of a shared scan decompressed.
  std::uint64_t shared_bytes = 0;
  /// Uncompressed bytes of the chunks that were not read: constant, or excluded by a constraint.
  std::uint64_t skipped_bytes = 0;
  /// Bytes of remote read requests and replies.
  std::uint64_t network_bytes = 0;
};

}  // namespace nearcut
