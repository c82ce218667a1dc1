#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "storage/chunk_statistics.h"
#include "storage/shard_descriptor.h"

// docs/storage-format.md specifies the bytes of a shard.

namespace nearcut {

inline constexpr std::size_t kChecksumBytes = 4;
/// The first read of a shard, which holds the header of the default layout.
inline constexpr std::int64_t kShardPrefixBytes = 64 * kKibibyte;

/// Random access to the bytes of a shard.
struct ShardInput {
  std::uint64_t size = 0;
  std::function<Status(std::uint64_t offset, MutableByteSpan destination)> read_at;
};

/// Receives each byte of a shard once, in any order.
using ShardOutput = std::function<Status(std::uint64_t offset, ByteSpan bytes)>;

/// `bytes` must outlive the result.
[[nodiscard]] ShardInput make_memory_input(ByteSpan bytes);

struct ChunkEntry {
  std::uint64_t offset = 0;
  /// The length of the frame and of the checksum that follows it.
  std::uint32_t stored_bytes = 0;
  std::uint32_t checksum = 0;
  ChunkStatistics statistics;
};

/// The identity of a shard and the locations of its chunks.
struct ShardMetadata {
  ShardDescriptor descriptor;
  /// The chunks that overlap `descriptor.region`, in row-major order.
  std::vector<ChunkEntry> chunks;
  /// Set by read_shard_metadata().
  std::size_t header_bytes = 0;
};

/// Reads and validates the header, and in format 1 the index. Returns ErrorCode::data_loss if
/// either is malformed or corrupt, or if `input.size` is not the size that was written. Returns
/// ErrorCode::failed_precondition for an intact header of an unknown format version.
[[nodiscard]] Result<ShardMetadata> read_shard_metadata(const ShardInput& input);

/// Like read_shard_metadata(), and also verifies the checksum of every chunk, so that every byte
/// is checked. Holds one chunk at a time.
[[nodiscard]] Result<ShardDescriptor> verify_shard(const ShardInput& input);

/// Returns the frame within `stored`, the bytes that `entry` locates, or
/// ErrorCode::data_loss.
[[nodiscard]] Result<ByteSpan> verify_chunk(const ChunkEntry& entry, ByteSpan stored);

/// Returns the largest ChunkEntry::stored_bytes of a valid shard.
[[nodiscard]] std::size_t get_max_stored_chunk_bytes(const ShardDescriptor& descriptor);

/// Returns the most memory that reading or writing the metadata of a shard takes, the
/// ShardMetadata included.
[[nodiscard]] std::size_t get_metadata_memory_bytes(const BlockShape& segment_shape,
                                                    const BlockShape& chunk_shape);

/// Returns the offset of the first chunk of a new shard.
[[nodiscard]] std::size_t get_shard_header_bytes(const ShardDescriptor& descriptor);

/// Returns an upper bound on the size of the shard in any format version.
[[nodiscard]] std::uint64_t get_max_shard_bytes(const ShardDescriptor& descriptor);

/// Writes the header before the chunks, and returns the size of the shard.
[[nodiscard]] Result<std::uint64_t> write_shard_metadata(const ShardMetadata& metadata,
                                                         const ShardOutput& output);

}  // namespace nearcut
