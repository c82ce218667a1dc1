#include "storage/codec/blosc_decoder.h"

#include <array>
#include <cstring>

#include "storage/binary_encoding.h"
#include "storage/codec/lz4.h"
#include "storage/codec/shuffle.h"

namespace nearcut {
namespace {

/// The combinations of Blosc's flags in use: 0x20 selects LZ4, and a low bit selects the transform.
enum class FrameFlags : std::uint8_t {
  byte_shuffle = 0x21,
  uncompressed = 0x22,
  bit_shuffle = 0x24
};

/// The header of a Blosc frame of one block. Unless the frame is uncompressed, the offset of the
/// block follows, and then one stream per element byte, each after its size.
struct FrameHeader {
  std::uint8_t blosc_version = 2;
  std::uint8_t lz4_version = 1;
  FrameFlags flags{};
  std::uint8_t element_bytes = 0;
  std::uint32_t chunk_bytes = 0;
  std::uint32_t block_bytes = 0;
  std::uint32_t frame_bytes = 0;

  bool operator==(const FrameHeader&) const = default;
};
static_assert(sizeof(FrameHeader) == kBloscHeaderBytes);

constexpr std::uint32_t kBlockOffset = kBloscHeaderBytes + sizeof(std::uint32_t);

FrameHeader make_header(FrameFlags flags, std::uint8_t element_bytes, std::uint32_t chunk_bytes,
                        std::uint32_t frame_bytes) {
  return {.flags = flags,
          .element_bytes = element_bytes,
          .chunk_bytes = chunk_bytes,
          .block_bytes = chunk_bytes,
          .frame_bytes = frame_bytes};
}

bool decode_streams(BinaryDecoder body, std::size_t stream_count, MutableByteSpan planes) {
  const std::size_t plane_bytes = planes.size() / stream_count;
  if (body.read_number<std::uint32_t>() != kBlockOffset) {
    return false;
  }
  // Each plane may overwrite the start of the next, so they are decoded in order.
  for (; !planes.empty(); planes = planes.subspan(plane_bytes)) {
    const ByteSpan stream = body.read_bytes(body.read_number<std::uint32_t>());
    if (stream.size() == plane_bytes) {
      std::memcpy(planes.data(), stream.data(), plane_bytes);
    } else if (stream.empty() || !lz4::decompress_block(stream, planes.first(plane_bytes))) {
      return false;
    }
  }
  return body.get_remaining_bytes() == 0;
}

bool decode_bit_planes(BinaryDecoder body, MutableByteSpan values) {
  alignas(64) std::array<std::byte, lz4::kMaxBlockBytes + kCodecPaddingBytes> scratch;
  const MutableByteSpan planes = std::span(scratch).first(values.size());
  if (!decode_streams(body, 1, planes)) {
    return false;
  }
  unshuffle_bits(planes, values.data());
  return true;
}

}  // namespace

Result<ChunkValues> decode_blosc_frame(ByteSpan frame, std::size_t element_bytes,
                                       MutableByteSpan storage, bool keeps_bit_planes) {
  BinaryDecoder body(frame);
  const auto header = body.read_number<FrameHeader>();
  const FrameFlags flags = header.flags;
  if (header == make_header(flags, element_bytes, storage.size(), frame.size())) {
    if (flags == FrameFlags::byte_shuffle && decode_streams(body, element_bytes, storage)) {
      return ChunkValues{ValueLayout::byte_planes, element_bytes, storage};
    }
    if (flags == FrameFlags::bit_shuffle && element_bytes == 1 && storage.size() % 8 == 0 &&
        (keeps_bit_planes ? decode_streams(body, 1, storage) : decode_bit_planes(body, storage))) {
      return ChunkValues{keeps_bit_planes ? ValueLayout::bit_planes : ValueLayout::plain,
                         element_bytes, storage};
    }
    if (flags == FrameFlags::uncompressed && body.get_remaining_bytes() == storage.size()) {
      std::memcpy(storage.data(), frame.data() + kBloscHeaderBytes, storage.size());
      return ChunkValues{ValueLayout::plain, element_bytes, storage};
    }
  }
  return make_error(ErrorCode::data_loss,
                    "malformed Blosc frame: flags={:#x} frame_bytes={} chunk_bytes={}",
                    static_cast<int>(flags), frame.size(), storage.size());
}

}  // namespace nearcut
