#include "sources/array/source_chunk.h"

#include <blosc.h>
#include <libdeflate.h>
#include <lz4.h>
#include <zstd.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <memory>
#include <optional>

#include "base/hash.h"

namespace nearcut {
namespace {

static_assert(std::endian::native == std::endian::little);

/// Room for the headers and checksums of inner codecs.
constexpr std::size_t kCodecOverheadBytes = 4096;

template <typename InflateFunction>
std::optional<std::size_t> inflate_bytes(InflateFunction inflate, ByteSpan input,
                                         MutableByteSpan output) {
  thread_local const std::unique_ptr<libdeflate_decompressor,
                                     decltype(&libdeflate_free_decompressor)>
      decompressor(libdeflate_alloc_decompressor(), libdeflate_free_decompressor);
  std::size_t size = 0;
  const libdeflate_result result =
      inflate(decompressor.get(), input.data(), input.size(), output.data(), output.size(), &size);
  return result == LIBDEFLATE_SUCCESS ? std::optional(size) : std::nullopt;
}

std::optional<std::size_t> decompress_blosc(ByteSpan input, MutableByteSpan output) {
  std::size_t size = 0;
  const bool is_valid = blosc_cbuffer_validate(input.data(), input.size(), &size) == 0 &&
                        blosc_decompress_ctx(input.data(), output.data(), output.size(), 1) > 0;
  return is_valid ? std::optional(size) : std::nullopt;
}

/// Numcodecs writes the decompressed size before the LZ4 block.
std::optional<std::size_t> decompress_lz4(ByteSpan input, MutableByteSpan output) {
  const std::string_view block =
      as_string_view(input).substr(std::min(input.size(), sizeof(std::int32_t)));
  const int size =
      LZ4_decompress_safe(block.data(), reinterpret_cast<char*>(output.data()),
                          static_cast<int>(block.size()), static_cast<int>(output.size()));
  return size < 0 ? std::nullopt : std::optional<std::size_t>(size);
}

std::optional<std::size_t> decompress_zstd(ByteSpan input, MutableByteSpan output) {
  const std::size_t size =
      ZSTD_decompress(output.data(), output.size(), input.data(), input.size());
  return ZSTD_isError(size) != 0 ? std::nullopt : std::optional(size);
}

/// Returns the size of the bytes before the checksum.
std::optional<std::size_t> verify_crc32c(ByteSpan input) {
  std::uint32_t checksum = 0;
  if (input.size() < sizeof(checksum)) {
    return std::nullopt;
  }
  const std::size_t size = input.size() - sizeof(checksum);
  std::memcpy(&checksum, input.data() + size, sizeof(checksum));
  return compute_crc32c(input.first(size)) == checksum ? std::optional(size) : std::nullopt;
}

std::optional<std::size_t> unshuffle_bytes(std::size_t element_bytes, ByteSpan input,
                                           MutableByteSpan output) {
  if (input.size() > output.size() || input.size() % element_bytes != 0) {
    return std::nullopt;
  }
  const std::size_t element_count = input.size() / element_bytes;
  for (std::size_t index = 0; index < element_count; ++index) {
    for (std::size_t byte_index = 0; byte_index < element_bytes; ++byte_index) {
      output[index * element_bytes + byte_index] = input[byte_index * element_count + index];
    }
  }
  return input.size();
}

/// Byte b of element i, least significant first, is first[i * stride + b * byte_stride].
template <std::int64_t kElementBytes, typename Stride>
void gather_bytes(const std::byte* __restrict first, Stride stride, std::int64_t byte_stride,
                  std::int64_t count, std::byte* __restrict destination) {
  for (std::int64_t index = 0; index < count; ++index) {
    for (std::int64_t byte_index = 0; byte_index < kElementBytes; ++byte_index) {
      destination[index * kElementBytes + byte_index] =
          first[index * stride + byte_index * byte_stride];
    }
  }
}

template <std::int64_t kElementBytes>
void gather_elements(const std::byte* bytes, const ChunkEncoding& encoding,
                     std::int64_t first_index, std::int64_t stride, std::int64_t count,
                     std::byte* destination) {
  const std::int64_t element_stride = encoding.is_shuffled ? 1 : kElementBytes;
  std::int64_t byte_stride = encoding.is_shuffled ? encoding.element_count : 1;
  const std::byte* first = bytes + first_index * element_stride;
  if (encoding.is_big_endian) {
    first += (kElementBytes - 1) * byte_stride;
    byte_stride = -byte_stride;
  }
  if (stride == 1 && byte_stride == 1) {
    std::memcpy(destination, first, count * kElementBytes);
  } else if (stride * element_stride == 1) {
    // The constant stride lets the compiler vectorize the common case.
    gather_bytes<kElementBytes>(first, std::integral_constant<std::int64_t, 1>{}, byte_stride,
                                count, destination);
  } else {
    gather_bytes<kElementBytes>(first, stride * element_stride, byte_stride, count, destination);
  }
}

}  // namespace

MutableByteSpan SourceChunk::select_buffer(std::size_t buffer_index, std::size_t byte_count) {
  Block& buffer = buffers_[buffer_index];
  if (buffer.size() < byte_count) {
    buffer = Block(get_block_capacity(byte_count));
  }
  buffer_index_ = buffer_index;
  bytes_ = buffer.get_bytes().first(byte_count);
  return bytes_;
}

MutableByteSpan SourceChunk::prepare_stored_bytes(std::size_t byte_count) {
  return select_buffer(0, byte_count);
}

Status SourceChunk::decode_stored_bytes(const ChunkEncoding& encoding) {
  const std::size_t decoded_bytes = encoding.get_decoded_bytes();
  const auto select_output = [&] {
    return select_buffer(1 - buffer_index_, decoded_bytes + kCodecOverheadBytes);
  };
  const auto undo_codec = [&](SourceCodec codec, ByteSpan input) {
    switch (codec) {
      case SourceCodec::zlib:
        return inflate_bytes(libdeflate_zlib_decompress, input, select_output());
      case SourceCodec::gzip:
        return inflate_bytes(libdeflate_gzip_decompress, input, select_output());
      case SourceCodec::zstd:
        return decompress_zstd(input, select_output());
      case SourceCodec::lz4:
        return decompress_lz4(input, select_output());
      case SourceCodec::blosc:
        return decompress_blosc(input, select_output());
      case SourceCodec::shuffle:
        return unshuffle_bytes(encoding.shuffle_element_bytes, input, select_output());
      case SourceCodec::leading_crc32c:
        std::ranges::rotate(bytes_,
                            bytes_.begin() + std::min(bytes_.size(), sizeof(std::uint32_t)));
        break;
      case SourceCodec::crc32c:
        break;
    }
    return verify_crc32c(input);
  };
  for (auto codec = encoding.codecs.rbegin(); codec != encoding.codecs.rend(); ++codec) {
    const std::optional<std::size_t> size = undo_codec(*codec, bytes_);
    if (!size) {
      return make_error(ErrorCode::data_loss, "a chunk is truncated or corrupt: {}",
                        *codec == SourceCodec::crc32c || *codec == SourceCodec::leading_crc32c
                            ? "checksum mismatch"
                            : "decompression failed");
    }
    bytes_ = bytes_.first(*size);
  }
  if (bytes_.size() != decoded_bytes) {
    return make_error(ErrorCode::data_loss,
                      "a chunk is truncated or corrupt: it has {} bytes, expected {}",
                      bytes_.size(), decoded_bytes);
  }
  encoding_ = {encoding.type, encoding.element_count, encoding.is_big_endian, encoding.is_shuffled};
  return {};
}

MutableByteSpan SourceChunk::fill_elements(const ChunkEncoding& encoding, ExactNumber value) {
  encoding_ = {encoding.type, encoding.element_count, encoding.is_big_endian};
  select_buffer(1, encoding.get_decoded_bytes());
  visit_data_type(encoding.type, [&]<typename T>(T) {
    auto element = std::bit_cast<std::array<std::byte, sizeof(T)>>(static_cast<T>(value));
    if (encoding.is_big_endian) {
      std::ranges::reverse(element);
    }
    std::fill_n(reinterpret_cast<T*>(bytes_.data()), encoding.element_count,
                std::bit_cast<T>(element));
  });
  return bytes_;
}

std::span<std::int64_t> SourceChunk::unpack_int64_elements() {
  if (encoding_.is_big_endian || encoding_.is_shuffled) {
    const ByteSpan input = bytes_;
    gather_elements<sizeof(std::int64_t)>(input.data(), encoding_, 0, 1, encoding_.element_count,
                                          select_buffer(1 - buffer_index_, input.size()).data());
    encoding_ = {encoding_.type, encoding_.element_count};
  }
  return {reinterpret_cast<std::int64_t*>(bytes_.data()), bytes_.size() / sizeof(std::int64_t)};
}

void SourceChunk::copy_elements(std::int64_t first_index, std::int64_t stride, std::int64_t count,
                                DataType destination_type, void* destination) const {
  auto* destination_bytes = static_cast<std::byte*>(destination);
  visit_data_type(encoding_.type, [&]<typename Source>(Source) {
    gather_elements<sizeof(Source)>(bytes_.data(), encoding_, first_index, stride, count,
                                    destination_bytes);
    visit_data_type(destination_type, [&]<typename Target>(Target) {
      if constexpr (!std::is_same_v<Source, Target> && sizeof(Source) <= sizeof(Target)) {
        // Widening in place from the end overwrites only elements that are already converted.
        for (std::int64_t index = count - 1; index >= 0; --index) {
          Source element;
          std::memcpy(&element, destination_bytes + index * sizeof(Source), sizeof(Source));
          static_cast<Target*>(destination)[index] = static_cast<Target>(element);
        }
      }
    });
  });
}

}  // namespace nearcut
