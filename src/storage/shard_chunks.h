#pragma once

#include <cstddef>
#include <cstdint>

#include "memory/block_pool.h"
#include "storage/codec/chunk_frames.h"
#include "storage/shard_format.h"
#include "stream/encoded_chunk.h"

namespace nearcut {

/// Returns the panels `panel_indices` of the chunks of a shard, without frames.
[[nodiscard]] ChunkFrames describe_panels(const ShardMetadata& metadata, IndexRange panel_indices);

/// Returns a chunk that is not constant, in `buffer`, with the frames of `panel_indices` from
/// `first_layer` on. `read_frame(frame_index, destination)` writes the stored bytes of a frame and
/// returns the Result of verify_frame(). `buffer` holds get_max_stored_chunk_bytes().
template <typename FrameReader>
[[nodiscard]] Result<ByteSpan> join_chunk_frames(const ShardMetadata& metadata,
                                                 std::int64_t chunk_index, IndexRange panel_indices,
                                                 Layer first_layer, std::byte* buffer,
                                                 const FrameReader& read_frame) {
  // Only a single frame can be a Blosc frame or have joined rows.
  if (!metadata.layers && metadata.panel_count == 1) {
    return read_frame(chunk_index, buffer);
  }
  ChunkFrames layout = describe_panels(metadata, panel_indices);
  layout.background = metadata.get_record(chunk_index).background;
  ChunkFramesWriter writer(layout, buffer);
  const std::int64_t first_index =
      metadata.get_frame_index(chunk_index, Layer::lower, panel_indices.begin);
  const std::int64_t layer_stride = metadata.grid.get_chunk_count() * metadata.panel_count;
  for (std::int64_t panel = 0; panel < panel_indices.size(); ++panel) {
    for (std::int64_t layer = 0; layer < 2; ++layer) {
      const std::int64_t index =
          first_index + layer * layer_stride + panel * metadata.grid.get_time_count();
      ByteSpan frame;
      if (layer >= static_cast<std::int64_t>(first_layer) && layer < metadata.get_layer_count() &&
          metadata.frames[index].stored_bytes > 0) {
        NEARCUT_ASSIGN_OR_RETURN(frame, read_frame(index, writer.get_frame_address()));
      }
      writer.add_frame(frame.size());
    }
  }
  return writer.get_bytes();
}

/// Returns join_chunk_frames() for all frames of a chunk.
[[nodiscard]] Result<ByteSpan> read_chunk_frames(const ShardInput& input,
                                                 const ShardMetadata& metadata,
                                                 std::int64_t chunk_index, std::byte* buffer);

/// Decodes the cells of one shard, without any other file.
class ShardCellReader {
 public:
  /// Returns the errors of read_shard_metadata().
  [[nodiscard]] static Result<ShardCellReader> open(ShardInput input);

  [[nodiscard]] static std::size_t get_memory_bytes(const ShardDescriptor& descriptor);

  [[nodiscard]] const ShardMetadata& get_metadata() const { return metadata_; }

  /// Writes `cells`, which lie in the shard and in one column of chunks, dense and row-major.
  [[nodiscard]] Status read_cells(const Region& cells, std::byte* destination) const;

 private:
  ShardCellReader(ShardInput input, ShardMetadata metadata);

  [[nodiscard]] Result<ChunkValues> decode_stored_chunk(std::int64_t chunk_index) const;

  ShardInput input_;
  ShardMetadata metadata_;
  Block frames_;
  Block values_;
};

}  // namespace nearcut
