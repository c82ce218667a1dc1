#include "storage/shard_metadata.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "storage/codec/chunk_frames.h"

namespace nearcut {
namespace {

/// A point series reads one panel, and each further frame costs a scan about 30 bytes and 0.3 us
/// (journal/design/shard-format-3.md).
constexpr std::int64_t kTargetPanelCellCount = 10000;

std::array<ValueBits*, 5> list_values(ChunkRecord& record) {
  ChunkStatistics& statistics = record.statistics;
  return {&record.background, &statistics.minimum, &statistics.inner_minimum,
          &statistics.inner_maximum, &statistics.maximum};
}

}  // namespace

ShardMetadata::ShardMetadata(ShardDescriptor shard, std::uint32_t version,
                             std::int64_t panels_per_chunk, std::optional<ShardLayers> shard_layers)
    : descriptor(std::move(shard)),
      format_version(version),
      grid(descriptor.region, descriptor.chunk_shape),
      panel_count(panels_per_chunk),
      layers(shard_layers),
      frames(grid.get_chunk_count() * panel_count * get_layer_count()),
      frame_checksums(version < kShardFormatVersion ? frames.size() : 0),
      element_bytes_(get_element_bytes(descriptor.type)),
      records_(grid.get_chunk_count() * get_record_bytes()) {}

std::size_t ShardMetadata::get_max_memory_bytes(std::size_t chunk_count,
                                                const BlockShape& chunk_shape,
                                                std::size_t element_bytes) {
  const std::size_t frame_count =
      choose_panel_count(chunk_shape) * (can_have_layers(chunk_shape, element_bytes) ? 2 : 1);
  return chunk_count *
         (1 + 5 * element_bytes + frame_count * sizeof(FrameLocation) + kChecksumBytes);
}

std::size_t ShardMetadata::get_memory_bytes() const {
  return records_.size() + frames.size() * sizeof(FrameLocation) +
         frame_checksums.size() * kChecksumBytes;
}

ChunkRecord ShardMetadata::get_record(std::int64_t chunk_index) const {
  ChunkRecord record{{is_constant(chunk_index)}};
  const std::byte* bytes = &records_[chunk_index * get_record_bytes() + 1];
  visit_element_size(element_bytes_, [&](auto element) {
    for (ValueBits* value : list_values(record)) {
      std::memcpy(&element, bytes, sizeof(element));
      *value = element;
      bytes += sizeof(element);
    }
  });
  return record;
}

void ShardMetadata::set_record(std::int64_t chunk_index, const ChunkRecord& record) {
  std::byte* bytes = &records_[chunk_index * get_record_bytes()];
  *bytes++ = record.statistics.is_constant ? std::byte{1} : std::byte{};
  ChunkRecord values = record;
  visit_element_size(element_bytes_, [&](auto element) {
    for (const ValueBits* value : list_values(values)) {
      std::memcpy(bytes, value, sizeof(element));
      bytes += sizeof(element);
    }
  });
}

IndexRange ShardMetadata::find_panels(IndexRange lon) const {
  const std::int64_t width = descriptor.chunk_shape.lon;
  if (panel_count == 1 || lon.size() == width) {
    return {0, panel_count};
  }
  const IndexRange columns = shift_range(lon, -(lon.begin - lon.begin % width));
  IndexRange panels{0, panel_count};
  while (get_panel_columns(width, panel_count, panels.begin).end <= columns.begin) {
    ++panels.begin;
  }
  while (get_panel_columns(width, panel_count, panels.end - 1).begin >= columns.end) {
    --panels.end;
  }
  return panels;
}

std::uint32_t ShardMetadata::get_frame_trailer(std::int64_t frame_index,
                                               std::uint32_t checksum) const {
  // This ties the frame to its shard and position: a valid frame from elsewhere is rejected.
  return format_version < kShardFormatVersion
             ? checksum
             : checksum ^ (header_checksum + static_cast<std::uint32_t>(frame_index));
}

std::int64_t choose_panel_count(const BlockShape& chunk_shape) {
  const std::int64_t max_count = std::clamp<std::int64_t>(
      divide_rounding_up(chunk_shape.lon, std::int64_t{strips::kStripWidth}) / 2, 1,
      kMaxPanelCount);
  return std::clamp<std::int64_t>(
      (get_cell_count(chunk_shape) + kTargetPanelCellCount / 2) / kTargetPanelCellCount, 1,
      max_count);
}

}  // namespace nearcut
