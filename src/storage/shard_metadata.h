#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "storage/chunk_grid.h"
#include "storage/chunk_statistics.h"
#include "storage/quality_layers.h"
#include "storage/shard_descriptor.h"

namespace nearcut {

inline constexpr std::uint32_t kShardFormatVersion = 3;
inline constexpr std::size_t kChecksumBytes = 4;

/// kMaxShardChunkCount chunks of kMaxChunkCellCount cells fit these fields.
struct FrameLocation {
  std::uint64_t offset : 40 = 0;
  /// The length of the frame and of the checksum that follows it, or 0 if there is no frame.
  std::uint64_t stored_bytes : 24 = 0;

  [[nodiscard]] std::uint64_t get_end_offset() const {
    return std::uint64_t{offset} + stored_bytes;
  }
};

enum class Layer : std::uint8_t { lower, upper };

/// Which quality data defined the layers of a shard.
struct ShardLayers {
  LayerRule rule;
  /// No member of the upper layer has a quality beyond this end of `rule.upper_range`.
  std::uint8_t last_member_quality = 0;

  bool operator==(const ShardLayers&) const = default;
};

/// The summary of a chunk that the header holds.
struct ChunkRecord {
  ChunkStatistics statistics;
  /// The value of the cells for which the chunk has no frame.
  ValueBits background = 0;
};

/// The identity of a shard and the locations of its frames. A chunk's index is
/// ChunkGrid::get_stored_index(). Shards of formats 1 and 2 have one panel and one layer.
class ShardMetadata {
 public:
  /// Has zeros for all chunks.
  ShardMetadata(ShardDescriptor shard, std::uint32_t version, std::int64_t panels_per_chunk,
                std::optional<ShardLayers> shard_layers);

  /// Returns the most memory of the metadata of a new shard, or one of an older format.
  [[nodiscard]] static std::size_t get_max_memory_bytes(std::size_t chunk_count,
                                                        const BlockShape& chunk_shape,
                                                        std::size_t element_bytes);
  [[nodiscard]] std::size_t get_memory_bytes() const;

  [[nodiscard]] ChunkRecord get_record(std::int64_t chunk_index) const;
  void set_record(std::int64_t chunk_index, const ChunkRecord& record);
  [[nodiscard]] bool is_constant(std::int64_t chunk_index) const {
    return records_[chunk_index * get_record_bytes()] != std::byte{};
  }

  [[nodiscard]] std::int64_t get_layer_count() const { return layers ? 2 : 1; }

  /// Returns an index into `frames`. The frame of the next chunk in time has the next index.
  [[nodiscard]] std::int64_t get_frame_index(std::int64_t chunk_index, Layer layer,
                                             std::int64_t panel_index) const {
    const std::int64_t time_index = grid.get_stored_time_index(chunk_index);
    return (static_cast<std::int64_t>(layer) * grid.get_chunk_count() + chunk_index - time_index) *
               panel_count +
           panel_index * grid.get_time_count() + time_index;
  }

  [[nodiscard]] std::int64_t get_chunk_index(std::int64_t frame_index) const {
    const std::int64_t time_count = grid.get_time_count();
    return frame_index / time_count / panel_count * time_count % grid.get_chunk_count() +
           frame_index % time_count;
  }

  /// Returns the indices of the panels that hold the columns `lon` of one chunk.
  [[nodiscard]] IndexRange find_panels(IndexRange lon) const;

  /// Returns the number that follows the frame `frame_index`, whose CRC-32C is `checksum`.
  [[nodiscard]] std::uint32_t get_frame_trailer(std::int64_t frame_index,
                                                std::uint32_t checksum) const;

  ShardDescriptor descriptor;
  std::uint32_t format_version;
  ChunkGrid grid;
  std::int64_t panel_count;
  std::optional<ShardLayers> layers;
  /// By layer, longitude, latitude, panel and time, which is their order in format 3.
  std::vector<FrameLocation> frames;
  /// In formats 1 and 2, the CRC-32C of each frame.
  std::vector<std::uint32_t> frame_checksums;
  std::size_t header_bytes = 0;
  std::uint32_t header_checksum = 0;
  /// The offset at which the frames end.
  std::uint64_t end_offset = 0;

 private:
  [[nodiscard]] std::size_t get_record_bytes() const { return 1 + 5 * element_bytes_; }

  std::size_t element_bytes_;
  /// For each chunk, ChunkStatistics::is_constant and five stored values.
  std::vector<std::byte> records_;
};

/// Returns the number of panels of the chunks of a new shard, which no shard exceeds.
[[nodiscard]] std::int64_t choose_panel_count(const BlockShape& chunk_shape);

}  // namespace nearcut
