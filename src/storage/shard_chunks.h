#pragma once

#include <cstddef>
#include <cstdint>

#include "memory/block_pool.h"
#include "storage/codec/chunk_frames.h"
#include "storage/shard_format.h"

namespace nearcut {

/// Returns the panels `panel_indices` of the chunks of a shard, without frames.
[[nodiscard]] ChunkFrames describe_panels(const ShardMetadata& metadata, IndexRange panel_indices);

/// Returns true if each chunk is one frame. Only that can be a Blosc frame or have joined rows.
[[nodiscard]] inline bool has_single_frames(const ShardMetadata& metadata) {
  return !metadata.layers && metadata.panel_count == 1;
}

/// Calls `visit(panel_offset, layer, frame_index)` for both layers of the `panel_indices` of a
/// chunk until it fails. `frame_index` is -1 for a frame that is absent or before `first_layer`.
template <typename Visitor>
[[nodiscard]] Status visit_chunk_frames(const ShardMetadata& metadata, std::int64_t chunk_index,
                                        IndexRange panel_indices, Layer first_layer,
                                        const Visitor& visit) {
  const std::int64_t first_index =
      metadata.get_frame_index(chunk_index, Layer::lower, panel_indices.begin);
  const std::int64_t layer_stride = metadata.grid.get_chunk_count() * metadata.panel_count;
  for (std::int64_t panel = 0; panel < panel_indices.size(); ++panel) {
    for (std::int64_t layer = 0; layer < 2; ++layer) {
      const std::int64_t index =
          first_index + layer * layer_stride + panel * metadata.grid.get_time_count();
      const bool is_read = layer >= static_cast<std::int64_t>(first_layer) &&
                           layer < metadata.get_layer_count() &&
                           metadata.frames[index].stored_bytes > 0;
      NEARCUT_RETURN_IF_ERROR(visit(panel, static_cast<Layer>(layer), is_read ? index : -1));
    }
  }
  return {};
}

/// Returns the verified frames of a chunk that is not constant, as the input of decode_chunk().
/// `buffer` holds get_max_stored_chunk_bytes().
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
