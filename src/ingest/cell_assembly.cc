#include "ingest/cell_assembly.h"

#include <algorithm>
#include <cstring>

namespace nearcut {
namespace {

/// Returns a multiple of the chunk shape with at most `max_cell_count` cells, or else that shape.
BlockShape choose_slab_shape(const ShardDescriptor& shard, std::int64_t max_cell_count) {
  BlockShape shape = shard.chunk_shape;
  for (const auto axis : {&BlockShape::lon, &BlockShape::lat, &BlockShape::time}) {
    const std::int64_t factor = max_cell_count / (shape.time * shape.lat * shape.lon);
    shape.*axis =
        std::min(shape.*axis * std::max<std::int64_t>(factor, 1), shard.segment_shape.*axis);
  }
  return shape;
}

}  // namespace

Result<std::pair<ResultBufferHeader, std::size_t>> parse_frame_header(ByteSpan frame) {
  if (is_compressed_frame(frame)) {
    NEARCUT_ASSIGN_OR_RETURN(const CompressedBufferView buffer, parse_compressed_buffer(frame));
    return std::pair(buffer.header.buffer, buffer.header.get_value_bytes());
  }
  NEARCUT_ASSIGN_OR_RETURN(const ResultBufferView buffer, parse_result_buffer(frame));
  return std::pair(buffer.header, buffer.values.size());
}

Result<OwnedResultBuffer> decode_frame(ByteSpan frame) {
  if (is_compressed_frame(frame)) {
    NEARCUT_ASSIGN_OR_RETURN(const CompressedBufferView buffer, parse_compressed_buffer(frame));
    return decompress_buffer(buffer);
  }
  NEARCUT_ASSIGN_OR_RETURN(const ResultBufferView buffer, parse_result_buffer(frame));
  return OwnedResultBuffer{buffer};
}

void copy_common_cells(const Region& source_region, const std::byte* source,
                       const Region& destination_region, std::byte* destination,
                       std::size_t element_bytes) {
  const Region common = intersect_regions(source_region, destination_region);
  for (std::int64_t time = common.time.begin; time < common.time.end && !common.empty(); ++time) {
    for (std::int64_t lat = common.lat.begin; lat < common.lat.end; ++lat) {
      const auto get_offset = [&](const Region& region) {
        const std::int64_t row =
            (time - region.time.begin) * region.lat.size() + lat - region.lat.begin;
        return (row * region.lon.size() + common.lon.begin - region.lon.begin) * element_bytes;
      };
      std::memcpy(destination + get_offset(destination_region), source + get_offset(source_region),
                  common.lon.size() * element_bytes);
    }
  }
}

Status write_pieces(std::span<const CellPiece> pieces, std::size_t max_slab_bytes,
                    ShardWriter& writer) {
  const ShardDescriptor& shard = writer.get_descriptor();
  const std::size_t element_bytes = get_element_bytes(shard.type);
  const BlockShape shape =
      choose_slab_shape(shard, static_cast<std::int64_t>(max_slab_bytes / element_bytes));
  Block values(std::min(shape.time * shape.lat * shape.lon, shard.region.get_cell_count()) *
               element_bytes);
  const auto write_slab = [&](const Region& slab) -> Status {
    for (const CellPiece& piece : pieces) {
      if (!intersect_regions(piece.region, slab).empty()) {
        NEARCUT_ASSIGN_OR_RETURN(const Block frame, CellLog::read_frame(piece.entry));
        NEARCUT_ASSIGN_OR_RETURN(const OwnedResultBuffer buffer, decode_frame(frame.get_bytes()));
        copy_common_cells(piece.region, buffer.view.values.data(), slab, values.data(),
                          element_bytes);
      }
    }
    return writer.add_cells(slab, make_dense_view(values.data(), slab));
  };
  const Region segment = shard.get_unclipped_region();
  for (std::int64_t time = segment.time.begin; time < segment.time.end; time += shape.time) {
    for (std::int64_t lat = segment.lat.begin; lat < segment.lat.end; lat += shape.lat) {
      for (std::int64_t lon = segment.lon.begin; lon < segment.lon.end; lon += shape.lon) {
        const Region slab = intersect_regions(
            shard.region,
            {{time, time + shape.time}, 0, {lat, lat + shape.lat}, {lon, lon + shape.lon}});
        if (!slab.empty()) {
          NEARCUT_RETURN_IF_ERROR(write_slab(slab));
        }
      }
    }
  }
  return {};
}

}  // namespace nearcut
