#include "storage/chunk_codec.h"

#include <blosc.h>

namespace nearcut {

std::size_t encode_chunk(ByteSpan values, std::size_t element_bytes, MutableByteSpan frame) {
  return blosc_compress_ctx(/*clevel=*/5, BLOSC_SHUFFLE, element_bytes, values.size(),
                            values.data(), frame.data(), frame.size(), "lz4", /*blocksize=*/0,
                            /*numinternalthreads=*/1);
}

Result<ChunkValues> decode_chunk(ByteSpan frame, std::size_t element_bytes,
                                 MutableByteSpan storage) {
  std::size_t chunk_bytes = 0;
  if (blosc_cbuffer_validate(frame.data(), frame.size(), &chunk_bytes) != 0 ||
      blosc_decompress_ctx(frame.data(), storage.data(), storage.size(), 1) !=
          static_cast<int>(storage.size())) {
    return make_error(ErrorCode::data_loss, "malformed Blosc frame: frame_bytes={} chunk_bytes={}",
                      frame.size(), storage.size());
  }
  return ChunkValues{ValueLayout::plain, element_bytes, storage};
}

}  // namespace nearcut
