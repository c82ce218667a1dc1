#pragma once

#include <cstddef>

#include "base/bytes.h"
#include "base/result.h"
#include "storage/codec/chunk_values.h"
#include "storage/codec/lz4.h"
#include "stream/block_pool.h"

namespace nearcut {

inline constexpr std::size_t kFrameHeaderBytes = 16;

/// Returns the stack memory that decode_chunk() touches at most.
[[nodiscard]] constexpr std::size_t get_decoder_stack_bytes(std::size_t cell_count) {
  return cell_count + kCodecPaddingBytes;
}

/// Returns a block of `size` bytes that kCodecPaddingBytes follow.
[[nodiscard]] inline Block allocate_padded_block(std::size_t size) {
  Block block(size + kCodecPaddingBytes);
  block.truncate(size);
  return block;
}

/// Returns the size of the Blosc frame of an incompressible chunk.
[[nodiscard]] constexpr std::size_t get_max_frame_bytes(std::size_t chunk_bytes) {
  return kFrameHeaderBytes + chunk_bytes;
}

/// Compresses at most lz4::kMaxBlockBytes elements into a Blosc frame, and returns its size.
/// `frame` holds get_max_frame_bytes() and kCodecPaddingBytes.
[[nodiscard]] std::size_t encode_chunk(ByteSpan values, std::size_t element_bytes,
                                       std::byte* frame);

/// Decompresses `frame` into `storage`, which has the chunk's size. kCodecPaddingBytes must be
/// readable after `frame` and writable after `storage`. Returns ErrorCode::data_loss for a frame
/// that is malformed or uses Blosc features that encode_chunk() does not. The layout is
/// ValueLayout::bit_planes only if `keeps_bit_planes`.
[[nodiscard]] Result<ChunkValues> decode_chunk(ByteSpan frame, std::size_t element_bytes,
                                               MutableByteSpan storage,
                                               bool keeps_bit_planes = false);

}  // namespace nearcut
