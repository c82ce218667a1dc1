#include "storage/shard_writer.h"

#include <cstring>
#include <utility>
#include <vector>

#include "base/hash.h"
#include "memory/block_pool.h"
#include "storage/codec/chunk_codec.h"
#include "storage/staged_shard.h"

namespace nearcut {
namespace {

static_assert(kMaxChunkCellCount <= lz4::kMaxBlockBytes);

/// Copies `cells` from `source`, which holds `source_region`, into `destination`, which holds
/// `destination_region` dense and row-major.
void copy_rows(const CellView& source, const Region& source_region, const Region& cells,
               std::size_t element_bytes, const Region& destination_region,
               std::byte* destination) {
  for (std::int64_t time = cells.time.begin; time < cells.time.end; ++time) {
    for (std::int64_t lat = cells.lat.begin; lat < cells.lat.end; ++lat) {
      const Region row{{time, time + 1}, cells.level_index, {lat, lat + 1}, cells.lon};
      const std::int64_t source_index = (time - source_region.time.begin) * source.time_stride +
                                        (lat - source_region.lat.begin) * source.row_stride +
                                        (cells.lon.begin - source_region.lon.begin);
      std::memcpy(destination + get_first_cell_index(destination_region, row) * element_bytes,
                  static_cast<const std::byte*>(source.data) +
                      source_index * static_cast<std::int64_t>(element_bytes),
                  cells.lon.size() * element_bytes);
    }
  }
}

}  // namespace

Result<ShardWriter> ShardWriter::create(ShardDescriptor descriptor, ShardOutput output) {
  NEARCUT_RETURN_IF_ERROR(validate_shard_descriptor(descriptor));
  return ShardWriter(std::move(descriptor), std::move(output));
}

ShardWriter::ShardWriter(ShardDescriptor descriptor, ShardOutput output)
    : metadata_{std::move(descriptor)},
      grid_(get_descriptor().region, get_descriptor().chunk_shape),
      output_(std::move(output)),
      next_offset_(get_shard_header_bytes(get_descriptor())) {
  metadata_.chunks.resize(grid_.get_chunk_count());
}

Status ShardWriter::add_cells(const Region& region, const CellView& cells) {
  const ShardDescriptor& descriptor = get_descriptor();
  const auto make_region_error = [&] {
    return make_error(
        ErrorCode::invalid_argument,
        "cells time={}:{} level={} lat={}:{} lon={}:{} are not whole chunks of shard [{}]",
        region.time.begin, region.time.end, region.level_index, region.lat.begin, region.lat.end,
        region.lon.begin, region.lon.end, format_shard_key(descriptor.key));
  };
  if (region.empty() || !contains_region(descriptor.region, region)) {
    return make_region_error();
  }
  const std::size_t element_bytes = get_element_bytes(descriptor.type);
  const Block values(descriptor.get_chunk_bytes());
  const ChunkGrid added_chunks(region, descriptor.chunk_shape);
  for (std::int64_t index = 0; index < added_chunks.get_chunk_count(); ++index) {
    const ChunkPosition position = added_chunks.get_stored_position(index);
    const Region chunk = intersect_regions(grid_.get_chunk_region(position), descriptor.region);
    if (!contains_region(region, chunk)) {
      return make_region_error();
    }
    copy_rows(cells, region, chunk, element_bytes, chunk, values.data());
    NEARCUT_RETURN_IF_ERROR(compress_chunk(
        position, chunk, values.get_bytes().first(chunk.get_cell_count() * element_bytes)));
  }
  return {};
}

Result<std::uint64_t> ShardWriter::finish() {
  const auto missing_count = std::ranges::count(metadata_.chunks, 0U, &ChunkEntry::stored_bytes);
  if (missing_count > 0) {
    return make_error(ErrorCode::failed_precondition, "shard [{}] lacks {} of its {} chunks",
                      format_shard_key(get_descriptor().key), missing_count,
                      metadata_.chunks.size());
  }
  return write_shard_metadata(metadata_, output_);
}

Status ShardWriter::compress_chunk(const ChunkPosition& position, const Region& cells,
                                   ByteSpan values) {
  const ShardDescriptor& descriptor = get_descriptor();
  const std::size_t element_bytes = get_element_bytes(descriptor.type);
  const ChunkStatistics statistics = compute_chunk_statistics(descriptor.type, values);
  Block padded_values;
  if (values.size() < descriptor.get_chunk_bytes()) {
    padded_values = Block(descriptor.get_chunk_bytes());
    std::memset(padded_values.data(), 0, padded_values.size());
    copy_rows({values.data(), cells.lon.size(), cells.lat.size() * cells.lon.size()}, cells, cells,
              element_bytes, grid_.get_chunk_region(position), padded_values.data());
    values = padded_values.get_bytes();
  }
  const Block stored = allocate_padded_block(get_max_stored_chunk_bytes(descriptor));
  const std::size_t frame_bytes =
      encode_chunk(values, descriptor.type, descriptor.chunk_shape.lon, stored.data());
  const std::uint32_t checksum = compute_crc32c(stored.get_bytes().first(frame_bytes));
  std::memcpy(stored.data() + frame_bytes, &checksum, kChecksumBytes);
  return append_chunk(position, stored.get_bytes().first(frame_bytes + kChecksumBytes), statistics);
}

Status ShardWriter::append_chunk(const ChunkPosition& position, ByteSpan stored,
                                 const ChunkStatistics& statistics) {
  ChunkEntry& chunk = metadata_.chunks[grid_.get_index(position)];
  if (chunk.stored_bytes != 0) {
    return make_error(ErrorCode::already_exists, "chunk {},{},{} of shard [{}] was added twice",
                      position.time, position.lat, position.lon,
                      format_shard_key(get_descriptor().key));
  }
  NEARCUT_RETURN_IF_ERROR(output_(next_offset_, stored));
  chunk = {.offset = next_offset_,
           .stored_bytes = static_cast<std::uint32_t>(stored.size()),
           .statistics = statistics};
  std::memcpy(&chunk.checksum, stored.last(kChecksumBytes).data(), kChecksumBytes);
  next_offset_ += stored.size();
  return {};
}

std::size_t get_writer_memory_bytes(const ShardDescriptor& descriptor) {
  // The dense, padded and compressed forms of a chunk.
  constexpr std::size_t kChunkBufferCount = 3;
  const bool is_buffered = get_max_shard_bytes(descriptor) > StagedShard::kBufferBytes;
  return (is_buffered ? StagedShard::kBufferBytes : 0) +
         kChunkBufferCount *
             get_block_capacity(get_max_stored_chunk_bytes(descriptor) + kCodecPaddingBytes) +
         get_encoder_memory_bytes(get_cell_count(descriptor.chunk_shape),
                                  get_element_bytes(descriptor.type)) +
         2 * get_metadata_memory_bytes(descriptor.segment_shape, descriptor.chunk_shape);
}

}  // namespace nearcut
