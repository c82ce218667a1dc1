#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include "storage/shard_io.h"
#include "storage/shard_metadata.h"

// docs/internals/storage-format.md specifies the bytes of a shard.

namespace nearcut {

/// The first read of a shard whose descriptor is unknown. It holds the header of the default
/// layout.
inline constexpr std::int64_t kShardPrefixBytes = 64 * kKibibyte;

/// `bytes` must outlive the result.
[[nodiscard]] ShardInput make_memory_input(ByteSpan bytes);

/// Reads and validates the header, and in format 1 the index. Returns ErrorCode::data_loss if
/// either is malformed or corrupt, or if `input.size` is not the size that was written. Returns
/// ErrorCode::failed_precondition for an intact header of an unknown format version or geometry.
[[nodiscard]] Result<ShardMetadata> read_shard_metadata(const ShardInput& input);

/// Like read_shard_metadata(), and also verifies every frame and the parity, so that every byte is
/// checked. Holds ParityWriter::kBlockBytes at a time.
[[nodiscard]] Result<ShardDescriptor> verify_shard(const ShardInput& input);

/// Returns the frame within `stored`, the bytes that ShardMetadata::frames locates, or
/// ErrorCode::data_loss.
[[nodiscard]] Result<ByteSpan> verify_frame(const ShardMetadata& metadata, std::int64_t frame_index,
                                            ByteSpan stored);

/// Returns the largest size of the frames of one chunk of a valid shard, with their checksums and
/// the header of a ChunkFramesWriter.
[[nodiscard]] std::size_t get_max_stored_chunk_bytes(const BlockShape& chunk_shape,
                                                     std::size_t element_bytes);
[[nodiscard]] std::size_t get_max_stored_chunk_bytes(const ShardDescriptor& descriptor);

/// Returns the most memory that reading or writing the metadata of a shard takes, the
/// ShardMetadata included.
[[nodiscard]] std::size_t get_metadata_memory_bytes(const BlockShape& segment_shape,
                                                    const BlockShape& chunk_shape,
                                                    std::size_t element_bytes);

/// Returns the size of a first read that almost always holds the header.
[[nodiscard]] std::int64_t estimate_header_bytes(const ShardDescriptor& descriptor);

/// Returns an upper bound on the size of the shard in any format version.
[[nodiscard]] std::uint64_t get_max_shard_bytes(const ShardDescriptor& descriptor);

/// Returns the header of a new shard, whose frames have their lengths. `content_checksum`
/// distinguishes shards with equal headers. Sets the other members of `metadata` as
/// read_shard_metadata() does, except for the offsets of the frames.
[[nodiscard]] std::string encode_shard_header(ShardMetadata& metadata,
                                              std::uint32_t content_checksum);

}  // namespace nearcut
