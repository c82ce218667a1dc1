#include "storage/codec/chunk_codec.h"

#include "storage/codec/strip_decoder.h"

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
  const std::optional<strips::FrameHeader> header = strips::read_header(frame);
  if (header && header->element_bytes == element_bytes &&
      header->get_cell_count() * element_bytes == storage.size() &&
      strips::decode_window(frame, {{0, header->last_row + 1}, {0, header->last_column + 1}},
                            storage.data(), header->get_column_count())) {
    return ChunkValues{ValueLayout::plain, element_bytes, storage};
  }
  return make_malformed_frame_error(frame, storage.size());
}

}  // namespace nearcut
