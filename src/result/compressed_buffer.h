#pragma once

// Lossless compression of result frames, as docs/internals/result-stream.md specifies it.

#include <cstdint>
#include <memory>
#include <optional>

#include "result/buffer_view.h"
#include "result/value_prediction.h"
#include "stream/result_compression.h"

struct ZSTD_CCtx_s;
struct libdeflate_compressor;

namespace nearcut {

/// The start of a compressed frame. Sections follow: the validity bitmap if a value is missing, and
/// the byte planes.
struct CompressedBufferHeader {
  static constexpr std::int64_t kMarker = -1;

  /// An uncompressed frame starts with its segment id, which is never negative.
  std::int64_t marker = kMarker;
  ResultBufferHeader buffer;
  std::uint64_t missing_value = 0;
  /// The CRC-32C of the uncompressed frame.
  std::uint32_t checksum = 0;
  std::uint32_t value_count = 0;
  std::uint32_t valid_count = 0;
  std::uint16_t element_bytes = 0;
  ResultCodec codec{};
  Predictor predictor{};

  [[nodiscard]] std::size_t get_value_bytes() const {
    return std::size_t{value_count} * element_bytes;
  }
};

static_assert(sizeof(CompressedBufferHeader) == 176);

/// The parts of a compressed frame, which must outlive the view.
struct CompressedBufferView {
  CompressedBufferHeader header;
  ByteSpan sections;
};

/// A result buffer that points into `memory`.
struct OwnedResultBuffer {
  ResultBufferView view;
  Block memory;
};

[[nodiscard]] bool is_compressed_frame(ByteSpan frame);

/// Returns the uncompressed size of the values of either kind of frame, or 0 if it is malformed.
[[nodiscard]] std::size_t get_frame_value_bytes(ByteSpan frame);

/// Returns ErrorCode::data_loss if the header is truncated or inconsistent.
[[nodiscard]] Result<CompressedBufferView> parse_compressed_buffer(ByteSpan frame);

/// Returns ErrorCode::data_loss unless the output has the header's checksum. Thread-safe.
[[nodiscard]] Result<OwnedResultBuffer> decompress_buffer(const CompressedBufferView& buffer);

/// The same into the front of `memory`, which is aligned for the values and has room for them.
[[nodiscard]] Result<ResultBufferView> decompress_buffer(const CompressedBufferView& buffer,
                                                         MutableByteSpan memory);

/// Holds get_compressor_memory_bytes(). Not thread-safe.
class FrameCompressor {
 public:
  /// `frame` (stream/result_buffer.h) holds values of `variable`. Returns it unchanged unless
  /// compression shrinks it. Meanwhile holds one more block of at most its size.
  [[nodiscard]] Block compress_frame(Block frame, const StreamVariable& variable,
                                     ResultCompression compression);

 private:
  /// Writes a section to the front of `output` and removes that part. Returns false if it is full.
  [[nodiscard]] bool write_section(ResultCodec codec, ByteSpan input, MutableByteSpan& output);
  /// Returns nothing if `output` is too small.
  [[nodiscard]] std::optional<std::size_t> compress_bytes(ResultCodec codec, ByteSpan input,
                                                          MutableByteSpan output);

  std::shared_ptr<ZSTD_CCtx_s> zstd_context_;
  std::shared_ptr<libdeflate_compressor> deflate_context_;
};

}  // namespace nearcut
