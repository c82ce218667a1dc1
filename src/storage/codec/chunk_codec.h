#pragma once

#include <cstddef>

#include "base/bytes.h"
#include "base/result.h"
#include "grid/data_type.h"
#include "memory/block_pool.h"
#include "storage/codec/blosc_decoder.h"
#include "storage/codec/chunk_values.h"
#include "storage/codec/lz4.h"

namespace nearcut {

/// Returns the stack memory that decode_chunk() touches at most.
[[nodiscard]] constexpr std::size_t get_decoder_stack_bytes(std::size_t cell_count) {
  return cell_count + 64 * kKibibyte;
}

/// Returns a block of `size` bytes that kCodecPaddingBytes follow.
[[nodiscard]] inline Block allocate_padded_block(std::size_t size) {
  Block block(size + kCodecPaddingBytes);
  block.truncate(size);
  return block;
}

/// Returns the largest size of a frame of either codec.
[[nodiscard]] constexpr std::size_t get_max_frame_bytes(std::size_t chunk_bytes) {
  return kBloscHeaderBytes + chunk_bytes;
}

/// Returns the most memory that encode_chunk() allocates.
[[nodiscard]] inline std::size_t get_encoder_memory_bytes(std::size_t cell_count,
                                                          std::size_t element_bytes) {
  // Differences of two orders, and bitmaps of up to a quarter of a byte per cell.
  return 2 * get_block_capacity(cell_count * element_bytes + kCodecPaddingBytes) + 4 * cell_count;
}

/// Compresses 1 to 65,536 elements, in whole rows of `row_length`, into a frame of the strip codec,
/// and returns its size. `frame` holds get_max_frame_bytes() and kCodecPaddingBytes.
[[nodiscard]] std::size_t encode_chunk(ByteSpan values, DataType type, std::size_t row_length,
                                       std::byte* frame);

/// Returns the bits of the most frequent extreme of `values`, which is usually their fill value.
[[nodiscard]] std::uint64_t choose_background(ByteSpan values, DataType type);

/// Stored quality values from `first` to `last`, which may wrap around as bytes.
struct QualityRange {
  std::uint8_t first = 0;
  std::uint8_t last = 0;

  [[nodiscard]] bool contains(std::uint8_t value) const {
    return static_cast<std::uint8_t>(value - first) <= static_cast<std::uint8_t>(last - first);
  }
  bool operator==(const QualityRange&) const = default;
};

struct PanelInput {
  /// As for encode_chunk().
  ByteSpan values;
  DataType type = DataType::uint8;
  std::size_t row_length = 0;
  std::uint64_t background = 0;
  /// Unless it is null, one byte per cell and then kCodecPaddingBytes. The cells whose quality is
  /// in `upper_range` form the upper layer. Requires rows of at least kMinLayeredRowLength.
  const std::byte* quality = nullptr;
  QualityRange upper_range;
};

struct EncodedPanel {
  std::size_t lower_bytes = 0;
  std::size_t upper_bytes = 0;
  /// The greatest distance of a member's quality from QualityRange::first.
  std::uint8_t max_quality_distance = 0;
};

/// Shorter rows are joined.
inline constexpr std::int64_t kMinLayeredRowLength = 16;

/// Returns the largest size of both frames of a panel of elements of at least two bytes.
[[nodiscard]] constexpr std::size_t get_max_layered_bytes(std::size_t panel_bytes) {
  return 2 * panel_bytes + kKibibyte;
}

/// Writes the frames of a Panel (chunk_frames.h), first the lower one. `frames` holds
/// get_max_layered_bytes() and kCodecPaddingBytes.
[[nodiscard]] EncodedPanel encode_panel(const PanelInput& input, std::byte* frames);

/// Decompresses a frame of either codec, or all joined frames of a chunk, into `storage`, which has
/// the chunk's size. kCodecPaddingBytes must be readable after `frame` and writable after
/// `storage`. Returns ErrorCode::data_loss for a malformed frame. The layout is
/// ValueLayout::bit_planes only if `keeps_bit_planes`.
[[nodiscard]] Result<ChunkValues> decode_chunk(ByteSpan frame, std::size_t element_bytes,
                                               MutableByteSpan storage,
                                               bool keeps_bit_planes = false);

[[nodiscard]] tl::unexpected<Error> make_malformed_frame_error(ByteSpan frame,
                                                               std::size_t chunk_bytes);

}  // namespace nearcut
