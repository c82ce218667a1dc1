#include "scan/read_layout.h"

#include <algorithm>

#include "memory/arena.h"
#include "scan/chunk_slot.h"
#include "scan/frame_reader.h"
#include "scan/read_protocol.h"
#include "scan/read_service.h"
#include "storage/codec/chunk_codec.h"
#include "storage/shard_file.h"

namespace nearcut {
namespace {

/// The frames that a reader holds ahead are as large as one uncompressed step of its region, which
/// is about this many compressed ones, up to kMaxReadAheadBytes.
constexpr std::int64_t kReadAheadStepCount = 4;
constexpr std::size_t kMaxReadAheadBytes = 2 * kMebibyte;
/// Enough for a tile and its halo. A larger region reopens segments through the store's cache.
constexpr std::size_t kMaxOpenSegmentCount = 16;

std::size_t get_max_element_bytes(const ScanRequest& scan) {
  std::size_t max_bytes = 0;
  for (const std::size_t index : scan.variable_indices) {
    max_bytes = std::max(max_bytes, get_element_bytes(scan.dataset->variables[index].stored_type));
  }
  return max_bytes;
}

std::vector<TileSpan> divide_columns(const Dataset& dataset, IndexRange lon) {
  const std::int64_t axis_size = dataset.grid.lon->size();
  std::vector<TileSpan> spans;
  TileSpan span;
  while (span.cell_offset < lon.size()) {
    const std::int64_t begin = wrap_index(lon.begin + span.cell_offset, axis_size);
    const std::int64_t tile_end = round_up(begin + 1, dataset.layout.segment_shape.lon);
    span.lon = {begin, std::min({tile_end, axis_size, begin + lon.size() - span.cell_offset})};
    span.chunks = find_blocks(span.lon, dataset.layout.chunk_shape.lon);
    spans.push_back(span);
    span.cell_offset += span.lon.size();
    span.chunk_offset += span.chunks.size();
  }
  return spans;
}

/// Returns the memory of the open segments, and that of opening one or encoding a request for it.
std::size_t get_segment_memory_bytes(const ScanRequest& scan, std::size_t segment_count) {
  const auto& [segment_shape, chunk_shape, run_length] = scan.dataset->layout;
  const std::size_t chunk_count = get_cell_count(segment_shape) / get_cell_count(chunk_shape);
  const std::size_t series_count =
      chunk_count / (segment_shape.time / chunk_shape.time) * 2 * choose_panel_count(chunk_shape);
  // One byte per chunk states whether it is excluded.
  std::size_t file_bytes = chunk_count;
  for (const std::size_t index : scan.variable_indices) {
    const DataType type = scan.dataset->variables[index].stored_type;
    file_bytes +=
        ShardFile::kOverheadBytes + series_count * FrameReader::kSeriesBytes +
        ShardMetadata::get_max_memory_bytes(chunk_count, chunk_shape, get_element_bytes(type));
  }
  const std::size_t scan_bytes = estimate_segment_scan_bytes(scan);
  // The prefetcher opens one more.
  return (segment_count + 1) * (file_bytes + scan_bytes) +
         std::max(
             get_metadata_memory_bytes(segment_shape, chunk_shape, get_max_element_bytes(scan)),
             2 * scan_bytes);
}

}  // namespace

ReadLayout compute_read_layout(const ScanRequest& scan, const Region& region,
                               const Region& local_region) {
  ReadLayout layout{.region = region, .local_region = local_region};
  if (region.empty() || scan.variable_indices.empty()) {
    return layout;
  }
  const Dataset& dataset = *scan.dataset;
  const BlockShape& chunk_shape = dataset.layout.chunk_shape;
  layout.spans = divide_columns(dataset, region.lon);
  layout.tile_rows = find_blocks(region.lat, dataset.layout.segment_shape.lat);
  layout.chunk_rows = find_blocks(region.lat, chunk_shape.lat);
  layout.slot_row_count =
      std::min(chunk_shape.time, region.time.size()) > 1 ? layout.chunk_rows.size() : 1;
  layout.slot_column_count = layout.spans.back().chunk_offset + layout.spans.back().chunks.size();
  for (const std::size_t variable_index : scan.variable_indices) {
    layout.slot_storage_bytes +=
        layout.slot_row_count * layout.slot_column_count * get_slot_bytes(dataset, variable_index);
    const std::size_t element_bytes =
        get_element_bytes(dataset.variables[variable_index].stored_type);
    layout.row_bytes += region.lon.size() * element_bytes;
    layout.chunk_bytes += round_up(get_cell_count(chunk_shape) * element_bytes, Arena::kAlignment);
  }
  layout.read_buffer_bytes = get_max_stored_chunk_bytes(chunk_shape, get_max_element_bytes(scan));
  layout.max_open_segment_count = std::min(layout.get_tile_count(), kMaxOpenSegmentCount);
  return layout;
}

std::size_t get_slot_bytes(const Dataset& dataset, std::size_t variable_index) {
  return ChunkSlot::get_memory_bytes(
      dataset.layout.chunk_shape, get_element_bytes(dataset.variables[variable_index].stored_type));
}

std::size_t get_read_ahead_bytes(const ScanRequest& scan, const ReadLayout& layout,
                                 const Region& cells) {
  const BlockShape& shape = scan.dataset->layout.chunk_shape;
  // With more tiles, a segment does not stay open from one step to the next.
  if (layout.region.time.size() <= shape.time ||
      layout.get_tile_count() > layout.max_open_segment_count) {
    return 0;
  }
  const std::int64_t step_count =
      std::min(layout.region.time.size() / shape.time, kReadAheadStepCount);
  const std::size_t step_bytes = std::min<std::size_t>(
      shape.time * layout.region.lat.size() * layout.row_bytes, kMaxReadAheadBytes);
  const std::size_t bytes_per_chunk = step_bytes * step_count / kReadAheadStepCount /
                                      layout.chunk_rows.size() / layout.slot_column_count;
  return find_blocks(cells.lat, shape.lat).size() * find_blocks(cells.lon, shape.lon).size() *
         bytes_per_chunk;
}

std::size_t get_max_reply_bytes(const ScanRequest& scan, const ReadLayout& layout,
                                std::int64_t tile_row, const TileSpan& span) {
  const auto& [segment_shape, chunk_shape, run_length] = scan.dataset->layout;
  const Region& region = layout.region;
  const IndexRange lat = intersect_ranges(region.lat, get_block_cells(tile_row, segment_shape.lat));
  const BlockShape cells{std::min(region.time.size(), segment_shape.time), lat.size(),
                         span.lon.size()};
  const BlockShape item_cells{std::min(cells.time, chunk_shape.time),
                              std::min(cells.lat, chunk_shape.lat),
                              std::min(cells.lon, chunk_shape.lon)};
  const std::size_t max_chunk_count = (divide_rounding_up(cells.time - 1, chunk_shape.time) + 1) *
                                      find_blocks(lat, chunk_shape.lat).size() * span.chunks.size();
  const std::size_t element_bytes = get_max_element_bytes(scan);
  const std::size_t variable_count = scan.variable_indices.size();

  const std::size_t min_bytes = get_read_reply_bytes(1, get_cell_count(item_cells) * element_bytes);
  if (contains_region(layout.local_region, {region.time, region.level_index, lat, span.lon})) {
    return min_bytes;
  }

  // The tiles share the size of one full reply: half equally, so that a thin halo gets many time
  // steps per request, and half by area.
  const std::size_t half_bytes = kMaxReadReplyBytes / 2;
  const std::size_t share_bytes =
      half_bytes / layout.get_tile_count() +
      half_bytes * cells.lat * cells.lon / (region.lat.size() * region.lon.size());
  return std::clamp(share_bytes, min_bytes,
                    get_read_reply_bytes(max_chunk_count * variable_count,
                                         get_cell_count(cells) * variable_count * element_bytes));
}

std::size_t compute_reader_memory_bytes(const ScanRequest& scan, const ReadLayout& layout) {
  const std::size_t slot_count =
      layout.slot_row_count * layout.slot_column_count * scan.variable_indices.size();
  std::size_t bytes = get_block_capacity(layout.slot_storage_bytes) +
                      get_block_capacity(layout.read_buffer_bytes + kCodecPaddingBytes) +
                      get_block_capacity(layout.chunk_bytes) +
                      get_decoder_stack_bytes(get_cell_count(scan.dataset->layout.chunk_shape)) +
                      slot_count * ReadLayout::kSlotOverheadBytes +
                      layout.get_tile_count() * ReadLayout::kTileOverheadBytes +
                      layout.spans.capacity() * sizeof(TileSpan) +
                      get_segment_memory_bytes(scan, layout.max_open_segment_count);
  for (std::int64_t row = layout.tile_rows.begin; row < layout.tile_rows.end; ++row) {
    for (const TileSpan& span : layout.spans) {
      const IndexRange lat = intersect_ranges(
          layout.region.lat, get_block_cells(row, scan.dataset->layout.segment_shape.lat));
      bytes +=
          get_block_capacity(get_max_reply_bytes(scan, layout, row, span)) +
          get_block_capacity(get_read_ahead_bytes(scan, layout, {.lat = lat, .lon = span.lon}));
    }
  }
  return bytes;
}

}  // namespace nearcut
