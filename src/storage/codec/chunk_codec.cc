#include "storage/codec/chunk_codec.h"

#include <array>
#include <cstring>

#include "storage/binary_encoding.h"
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
static_assert(sizeof(FrameHeader) == kFrameHeaderBytes);

constexpr std::uint32_t kBlockOffset = kFrameHeaderBytes + sizeof(std::uint32_t);
/// Blosc does not divide a block of fewer elements into streams.
constexpr std::size_t kMinCompressedCellCount = 128;

FrameHeader make_header(FrameFlags flags, std::uint8_t element_bytes, std::uint32_t chunk_bytes,
                        std::uint32_t frame_bytes) {
  return {.flags = flags,
          .element_bytes = element_bytes,
          .chunk_bytes = chunk_bytes,
          .block_bytes = chunk_bytes,
          .frame_bytes = frame_bytes};
}

/// Writes the block of a frame. Returns the size of the frame, or nothing if it would exceed
/// `max_frame_bytes`.
std::optional<std::size_t> encode_streams(ByteSpan planes, std::size_t stream_count,
                                          std::byte* frame, std::size_t max_frame_bytes) {
  const std::size_t plane_bytes = planes.size() / stream_count;
  std::memcpy(frame + kFrameHeaderBytes, &kBlockOffset, sizeof(kBlockOffset));
  std::size_t frame_bytes = kBlockOffset;
  for (; !planes.empty(); planes = planes.subspan(plane_bytes)) {
    frame_bytes += sizeof(std::uint32_t);
    if (frame_bytes > max_frame_bytes) {
      return std::nullopt;
    }
    // A stream as long as its plane is stored uncompressed.
    std::byte* stream = frame + frame_bytes;
    const std::uint32_t stream_bytes =
        lz4::compress_block(planes.first(plane_bytes),
                            {stream, std::min(plane_bytes - 1, max_frame_bytes - frame_bytes)})
            .value_or(plane_bytes);
    frame_bytes += stream_bytes;
    if (frame_bytes > max_frame_bytes) {
      return std::nullopt;
    }
    if (stream_bytes == plane_bytes) {
      std::memcpy(stream, planes.data(), plane_bytes);
    }
    std::memcpy(stream - sizeof(stream_bytes), &stream_bytes, sizeof(stream_bytes));
  }
  return frame_bytes;
}

/// Writes all of the frame but its header, and returns its flags and size.
std::pair<FrameFlags, std::size_t> encode_body(ByteSpan values, std::size_t element_bytes,
                                               std::byte* frame) {
  const std::size_t cell_count = values.size() / element_bytes;
  if (cell_count >= kMinCompressedCellCount) {
    const Block scratch(values.size() + 2 * kCodecPaddingBytes);
    const MutableByteSpan planes = scratch.get_bytes().subspan(kCodecPaddingBytes, values.size());
    std::memset(scratch.data(), 0, kCodecPaddingBytes);
    std::memset(planes.data() + planes.size(), 0, kCodecPaddingBytes);
    // Flags and quality levels vary in a few bits, and their bit planes need far fewer sequences.
    if (element_bytes == 1 && cell_count % 8 == 0) {
      shuffle_bits(values, planes.data());
      if (const auto size = encode_streams(planes, 1, frame, values.size() * 2 / 3)) {
        return {FrameFlags::bit_shuffle, *size};
      }
    }
    shuffle_bytes(values, element_bytes, planes.data());
    if (const auto size = encode_streams(planes, element_bytes, frame, values.size())) {
      return {FrameFlags::byte_shuffle, *size};
    }
  }
  std::memcpy(frame + kFrameHeaderBytes, values.data(), values.size());
  return {FrameFlags::uncompressed, get_max_frame_bytes(values.size())};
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
  alignas(64) std::array<std::byte, get_decoder_stack_bytes(lz4::kMaxBlockBytes)> scratch;
  const MutableByteSpan planes = std::span(scratch).first(values.size());
  if (!decode_streams(body, 1, planes)) {
    return false;
  }
  unshuffle_bits(planes, values.data());
  return true;
}

}  // namespace

std::size_t encode_chunk(ByteSpan values, std::size_t element_bytes, std::byte* frame) {
  const auto [flags, frame_bytes] = encode_body(values, element_bytes, frame);
  const FrameHeader header = make_header(flags, element_bytes, values.size(), frame_bytes);
  std::memcpy(frame, &header, sizeof(header));
  return frame_bytes;
}

Result<ChunkValues> decode_chunk(ByteSpan frame, std::size_t element_bytes, MutableByteSpan storage,
                                 bool keeps_bit_planes) {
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
      std::memcpy(storage.data(), frame.data() + kFrameHeaderBytes, storage.size());
      return ChunkValues{ValueLayout::plain, element_bytes, storage};
    }
  }
  return make_error(ErrorCode::data_loss,
                    "malformed Blosc frame: flags={:#x} frame_bytes={} chunk_bytes={}",
                    static_cast<int>(flags), frame.size(), storage.size());
}

}  // namespace nearcut
