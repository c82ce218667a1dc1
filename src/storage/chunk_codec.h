#pragma once

#include <cstddef>

#include "base/bytes.h"
#include "base/result.h"
#include "storage/chunk_values.h"
#include "stream/block_pool.h"

namespace nearcut {

/// The bytes after a frame and after a chunk's values that the decoder may access.
inline constexpr std::size_t kCodecPaddingBytes = 128;

/// Returns a block of `size` bytes that kCodecPaddingBytes follow.
[[nodiscard]] inline Block allocate_padded_block(std::size_t size) {
  Block block(size + kCodecPaddingBytes);
  block.truncate(size);
  return block;
}

/// Returns the size of the Blosc frame of an incompressible chunk.
[[nodiscard]] constexpr std::size_t get_max_frame_bytes(std::size_t chunk_bytes) {
  return chunk_bytes + 16;
}

/// Compresses `values` into `frame`, which holds get_max_frame_bytes(), and returns the frame's
/// size.
[[nodiscard]] std::size_t encode_chunk(ByteSpan values, std::size_t element_bytes,
                                       MutableByteSpan frame);

/// Decompresses `frame` into `storage`, which has the chunk's size. kCodecPaddingBytes must be
/// readable after `frame` and writable after `storage`. Returns ErrorCode::data_loss for a
/// malformed frame.
[[nodiscard]] Result<ChunkValues> decode_chunk(ByteSpan frame, std::size_t element_bytes,
                                               MutableByteSpan storage);

}  // namespace nearcut
