#include "storage/shard_chunks.h"

#include <cstring>

#include "storage/codec/chunk_codec.h"

namespace nearcut {

ChunkFrames describe_panels(const ShardMetadata& metadata, IndexRange panel_indices) {
  const BlockShape& shape = metadata.descriptor.chunk_shape;
  ChunkFrames frames{.element_bytes = get_element_bytes(metadata.descriptor.type),
                     .row_count = static_cast<std::size_t>(shape.time * shape.lat),
                     .column_count = static_cast<std::size_t>(shape.lon)};
  for (std::int64_t index = panel_indices.begin; index < panel_indices.end; ++index) {
    frames.panels[frames.panel_count++].columns =
        get_panel_columns(shape.lon, metadata.panel_count, index);
  }
  return frames;
}

Result<ByteSpan> read_chunk_frames(const ShardInput& input, const ShardMetadata& metadata,
                                   std::int64_t chunk_index, std::byte* buffer) {
  const auto read_frame = [&](std::int64_t frame_index, std::byte* destination) {
    const FrameLocation frame = metadata.frames[frame_index];
    const MutableByteSpan stored(destination, frame.stored_bytes);
    return input.read_at(frame.offset, stored).and_then([&] {
      return verify_frame(metadata, frame_index, stored);
    });
  };
  if (has_single_frames(metadata)) {
    return read_frame(chunk_index, buffer);
  }
  ChunkFrames layout = describe_panels(metadata, {0, metadata.panel_count});
  layout.background = metadata.get_record(chunk_index).background;
  ChunkFramesWriter writer(layout, buffer);
  const auto add_frame = [&](std::int64_t, Layer, std::int64_t frame_index) -> Status {
    ByteSpan frame;
    if (frame_index >= 0) {
      NEARCUT_ASSIGN_OR_RETURN(frame, read_frame(frame_index, writer.get_frame_address()));
    }
    writer.add_frame(frame.size());
    return {};
  };
  NEARCUT_RETURN_IF_ERROR(visit_chunk_frames(metadata, chunk_index, {0, metadata.panel_count},
                                             Layer::lower, add_frame));
  return writer.get_bytes();
}

Result<ShardCellReader> ShardCellReader::open(ShardInput input) {
  NEARCUT_ASSIGN_OR_RETURN(ShardMetadata metadata, read_shard_metadata(input));
  return ShardCellReader(std::move(input), std::move(metadata));
}

ShardCellReader::ShardCellReader(ShardInput input, ShardMetadata metadata)
    : input_(std::move(input)),
      metadata_(std::move(metadata)),
      frames_(allocate_padded_block(get_max_stored_chunk_bytes(metadata_.descriptor))),
      values_(allocate_padded_block(metadata_.descriptor.get_chunk_bytes())) {}

std::size_t ShardCellReader::get_memory_bytes(const ShardDescriptor& descriptor) {
  return get_block_capacity(get_max_stored_chunk_bytes(descriptor) + kCodecPaddingBytes) +
         get_block_capacity(descriptor.get_chunk_bytes() + kCodecPaddingBytes) +
         get_metadata_memory_bytes(descriptor.segment_shape, descriptor.chunk_shape,
                                   get_element_bytes(descriptor.type));
}

Status ShardCellReader::read_cells(const Region& cells, std::byte* destination) const {
  const ChunkGrid chunks(cells, metadata_.descriptor.chunk_shape);
  for (std::int64_t index = 0; index < chunks.get_chunk_count(); ++index) {
    const ChunkPosition position = chunks.get_position(index);
    const Region chunk_region = chunks.get_chunk_region(position);
    const Region selection = intersect_regions(chunk_region, cells);
    NEARCUT_ASSIGN_OR_RETURN(const ChunkValues values,
                             decode_stored_chunk(metadata_.grid.get_stored_index(position)));
    copy_cells(values, chunk_region, selection, destination, cells.lon.size());
    destination += selection.get_cell_count() * values.element_bytes;
  }
  return {};
}

Result<ChunkValues> ShardCellReader::decode_stored_chunk(std::int64_t chunk_index) const {
  const std::size_t element_bytes = get_element_bytes(metadata_.descriptor.type);
  if (metadata_.is_constant(chunk_index)) {
    const ValueBits value = metadata_.get_record(chunk_index).statistics.minimum;
    std::memcpy(values_.data(), &value, element_bytes);
    return ChunkValues{ValueLayout::constant, element_bytes,
                       values_.get_bytes().first(element_bytes)};
  }
  NEARCUT_ASSIGN_OR_RETURN(const ByteSpan frames,
                           read_chunk_frames(input_, metadata_, chunk_index, frames_.data()));
  return decode_chunk(frames, element_bytes, values_.get_bytes());
}

}  // namespace nearcut
