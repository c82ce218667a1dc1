#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "memory/block_pool.h"
#include "storage/shard_format.h"

namespace nearcut {

/// Values of a region: cell (t, y, x) of the region is element t * time_stride + y * row_stride +
/// x.
struct CellView {
  const void* data = nullptr;
  std::int64_t row_stride = 0;
  std::int64_t time_stride = 0;
};

[[nodiscard]] inline CellView make_dense_view(const void* data, const Region& region) {
  return {data, region.lon.size(), region.lat.size() * region.lon.size()};
}

/// Compresses chunks into a spool, and at the end passes the shard to a ShardOutput, such as
/// StagedShard::get_output(). The bytes depend only on the values. Not thread-safe.
class ShardWriter {
 public:
  /// Without a `spool`, the writer keeps all frames in memory. `layer_rule` requires
  /// can_have_layers(). Returns the errors of validate_shard_descriptor().
  [[nodiscard]] static Result<ShardWriter> create(ShardDescriptor descriptor, ShardOutput output,
                                                  ShardSpool spool = {},
                                                  std::optional<LayerRule> layer_rule = {});

  [[nodiscard]] const ShardDescriptor& get_descriptor() const { return metadata_.descriptor; }
  [[nodiscard]] std::optional<LayerRule> get_layer_rule() const {
    return metadata_.layers ? std::optional(metadata_.layers->rule) : std::nullopt;
  }

  /// Adds one or more whole chunks, in any order. `region` is in dataset indices; each of its edges
  /// is a multiple of the chunk shape or an edge of the shard's region. With a layer rule,
  /// `quality` has the same cells of the shard that the rule names.
  [[nodiscard]] Status add_cells(const Region& region, const CellView& cells,
                                 const CellView& quality = {});

  /// Gives all cells of one chunk the stored value `bits`. Requires a shard without layers.
  [[nodiscard]] Status add_constant_chunk(const ChunkPosition& position, ValueBits bits);

  /// Writes the shard, and returns its size. Returns ErrorCode::failed_precondition if a chunk has
  /// not been added.
  [[nodiscard]] Result<std::uint64_t> finish();

 private:
  ShardWriter(ShardDescriptor descriptor, ShardOutput output, ShardSpool spool,
              std::optional<LayerRule> layer_rule);

  /// Returns the stored index of a chunk, unless it has been added before.
  [[nodiscard]] Result<std::int64_t> begin_chunk(const ChunkPosition& position);
  /// The views start at `cells`, which are those of one chunk within the shard.
  [[nodiscard]] Status add_chunk(const ChunkPosition& position, const Region& cells,
                                 CellView values, const CellView& quality);
  [[nodiscard]] Status spool_frame(std::int64_t frame_index, ByteSpan frame);
  /// Writes a frame and its trailer.
  [[nodiscard]] Status read_spooled_frame(std::int64_t frame_index, std::byte* destination) const;

  /// Until finish(), the offsets of the frames are those in the spool.
  ShardMetadata metadata_;
  ShardOutput output_;
  ShardSpool spool_;
  std::vector<bool> is_chunk_added_;
  /// The spool has the first `spooled_bytes_`, and this the others.
  std::vector<std::byte> recent_frames_;
  std::uint64_t spooled_bytes_ = 0;
  /// The sum of the checksums of the frames.
  std::uint32_t content_checksum_ = 0;
};

/// Returns the most memory that a writer with a spool holds during a call.
[[nodiscard]] std::size_t get_writer_memory_bytes(const ShardDescriptor& descriptor);

}  // namespace nearcut
