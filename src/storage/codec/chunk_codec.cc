#include "storage/codec/chunk_codec.h"

#include "storage/codec/chunk_frames.h"

namespace nearcut {

tl::unexpected<Error> make_malformed_frame_error(ByteSpan frame, std::size_t chunk_bytes) {
  return make_error(ErrorCode::data_loss, "malformed frame: frame_bytes={} chunk_bytes={}",
                    frame.size(), chunk_bytes);
}

Result<ChunkValues> decode_chunk(ByteSpan frame, std::size_t element_bytes, MutableByteSpan storage,
                                 bool keeps_bit_planes) {
  if (is_blosc_frame(frame)) {
    return decode_blosc_frame(frame, element_bytes, storage, keeps_bit_planes);
  }
  const std::optional<ChunkFrames> frames = parse_chunk_frames(frame);
  if (frames && frames->element_bytes == element_bytes &&
      frames->row_count * frames->column_count * element_bytes == storage.size() &&
      std::cmp_equal(frames->get_columns().size(), frames->column_count) &&
      decode_frames(*frames,
                    {{0, static_cast<std::int64_t>(frames->row_count)}, frames->get_columns()},
                    storage.data(), frames->column_count)) {
    return ChunkValues{ValueLayout::plain, element_bytes, storage};
  }
  return make_malformed_frame_error(frame, storage.size());
}

}  // namespace nearcut
