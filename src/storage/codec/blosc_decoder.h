#pragma once

#include <cstddef>

#include "base/bytes.h"
#include "base/result.h"
#include "storage/codec/chunk_values.h"

// Reads the chunks of shard format 1.

namespace nearcut {

inline constexpr std::size_t kBloscHeaderBytes = 16;

[[nodiscard]] inline bool is_blosc_frame(ByteSpan frame) {
  return !frame.empty() && frame.front() == std::byte{2};
}

/// Implements decode_chunk() for the Blosc frames that nearcut wrote: one block of LZ4 streams.
[[nodiscard]] Result<ChunkValues> decode_blosc_frame(ByteSpan frame, std::size_t element_bytes,
                                                     MutableByteSpan storage,
                                                     bool keeps_bit_planes);

}  // namespace nearcut
