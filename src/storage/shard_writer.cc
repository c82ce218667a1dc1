#include "storage/shard_writer.h"

#include <cstring>
#include <utility>

#include "base/hash.h"
#include "storage/codec/chunk_codec.h"
#include "storage/codec/chunk_frames.h"
#include "storage/shard_parity.h"

namespace nearcut {
namespace {

static_assert(kMaxChunkCellCount <= lz4::kMaxBlockBytes);

/// The spool is written in aligned pieces of this size, so a smaller shard never uses it.
constexpr std::size_t kSpoolPieceBytes = 256 * kKibibyte;

/// Returns the part of `view`, which starts at `region`, that starts at `cells`.
CellView offset_view(CellView view, const Region& region, const Region& cells,
                     std::size_t element_bytes) {
  const std::int64_t index = (cells.time.begin - region.time.begin) * view.time_stride +
                             (cells.lat.begin - region.lat.begin) * view.row_stride +
                             (cells.lon.begin - region.lon.begin);
  view.data =
      static_cast<const std::byte*>(view.data) + index * static_cast<std::int64_t>(element_bytes);
  return view;
}

bool is_dense(const CellView& view, const Region& cells) {
  return view.row_stride == cells.lon.size() &&
         (cells.time.size() == 1 || view.time_stride == cells.lat.size() * view.row_stride);
}

/// Writes the cells of `region` dense and row-major. Those within `cells` come from `source`, which
/// starts there, and the others are `padding`.
ByteSpan gather_cells(const CellView& source, const Region& cells, const Region& region,
                      ChunkValues padding, std::byte* destination) {
  const std::size_t element_bytes = padding.element_bytes;
  const Region copied = intersect_regions(cells, region);
  if (copied != region) {
    copy_cells(padding, region, region, destination, region.lon.size());
  }
  for (std::int64_t time = copied.time.begin; time < copied.time.end && !copied.empty(); ++time) {
    const Region step{{time, time + 1}, copied.level_index, copied.lat, copied.lon};
    const auto* from =
        static_cast<const std::byte*>(offset_view(source, cells, step, element_bytes).data);
    std::byte* to = destination + get_first_cell_index(region, step) * element_bytes;
    for (std::int64_t row = 0; row < copied.lat.size(); ++row) {
      std::memcpy(to + row * region.lon.size() * element_bytes,
                  from + row * source.row_stride * element_bytes,
                  copied.lon.size() * element_bytes);
    }
  }
  return {destination, region.get_cell_count() * element_bytes};
}

ChunkValues make_constant_values(const ValueBits& bits, std::size_t element_bytes) {
  return {ValueLayout::constant, element_bytes,
          std::as_bytes(std::span(&bits, 1)).first(element_bytes)};
}

/// Passes bytes to a ShardOutput in aligned blocks, because the page cache then uses large folios,
/// which are two to three times faster to read. Adds the padding and the parity.
class BlockWriter {
 public:
  BlockWriter(const ParityLayout& layout, const ShardOutput& output)
      : output_(output), parity_(layout, output), block_(parity_.allocate_block()) {}

  Status append_bytes(ByteSpan bytes) {
    while (!bytes.empty()) {
      const std::size_t count = std::min(bytes.size(), block_.size() - used_bytes_);
      std::memcpy(block_.data() + used_bytes_, bytes.data(), count);
      used_bytes_ += count;
      bytes = bytes.subspan(count);
      if (used_bytes_ == block_.size()) {
        NEARCUT_RETURN_IF_ERROR(flush_block());
      }
    }
    return {};
  }

  Status flush_block() {
    if (used_bytes_ == 0) {
      return {};
    }
    const MutableByteSpan bytes = block_.get_bytes().first(round_up(used_bytes_, kSectorBytes));
    std::ranges::fill(bytes.subspan(std::exchange(used_bytes_, 0)), std::byte{});
    NEARCUT_RETURN_IF_ERROR(output_(std::exchange(offset_, offset_ + bytes.size()), bytes));
    return parity_.add_block(block_);
  }

 private:
  const ShardOutput& output_;
  ParityWriter parity_;
  const Block block_;
  std::size_t used_bytes_ = 0;
  std::uint64_t offset_ = 0;
};

}  // namespace

Result<ShardWriter> ShardWriter::create(ShardDescriptor descriptor, ShardOutput output,
                                        ShardSpool spool, std::optional<LayerRule> layer_rule) {
  NEARCUT_RETURN_IF_ERROR(validate_shard_descriptor(descriptor));
  return ShardWriter(std::move(descriptor), std::move(output), std::move(spool), layer_rule);
}

ShardWriter::ShardWriter(ShardDescriptor descriptor, ShardOutput output, ShardSpool spool,
                         std::optional<LayerRule> layer_rule)
    : metadata_(descriptor, kShardFormatVersion, choose_panel_count(descriptor.chunk_shape),
                layer_rule ? std::optional(ShardLayers{*layer_rule, layer_rule->upper_range.first})
                           : std::nullopt),
      output_(std::move(output)),
      spool_(std::move(spool)),
      is_chunk_added_(metadata_.grid.get_chunk_count()) {
  recent_frames_.reserve(
      std::min<std::uint64_t>(kSpoolPieceBytes, get_max_shard_bytes(descriptor)));
}

Status ShardWriter::add_cells(const Region& region, const CellView& cells,
                              const CellView& quality) {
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
  if (metadata_.layers && quality.data == nullptr) {
    return make_error(ErrorCode::internal, "the layers of shard [{}] need the cells' quality",
                      format_shard_key(descriptor.key));
  }
  const ChunkGrid added_chunks(region, descriptor.chunk_shape);
  for (std::int64_t index = 0; index < added_chunks.get_chunk_count(); ++index) {
    const ChunkPosition position = added_chunks.get_stored_position(index);
    const Region chunk =
        intersect_regions(added_chunks.get_chunk_region(position), descriptor.region);
    if (!contains_region(region, chunk)) {
      return make_region_error();
    }
    NEARCUT_RETURN_IF_ERROR(add_chunk(
        position, chunk, offset_view(cells, region, chunk, get_element_bytes(descriptor.type)),
        metadata_.layers ? offset_view(quality, region, chunk, 1) : CellView()));
  }
  return {};
}

Result<std::int64_t> ShardWriter::begin_chunk(const ChunkPosition& position) {
  const std::int64_t chunk_index = metadata_.grid.get_stored_index(position);
  if (is_chunk_added_[chunk_index]) {
    return make_error(ErrorCode::already_exists, "chunk {},{},{} of shard [{}] was added twice",
                      position.time, position.lat, position.lon,
                      format_shard_key(get_descriptor().key));
  }
  is_chunk_added_[chunk_index] = true;
  return chunk_index;
}

Status ShardWriter::add_constant_chunk(const ChunkPosition& position, ValueBits bits) {
  NEARCUT_ASSIGN_OR_RETURN(const std::int64_t chunk_index, begin_chunk(position));
  metadata_.set_record(chunk_index, {{/*is_constant=*/true, bits, bits, bits, bits}, bits});
  return {};
}

Status ShardWriter::add_chunk(const ChunkPosition& position, const Region& cells, CellView values,
                              const CellView& quality) {
  const ShardDescriptor& descriptor = get_descriptor();
  NEARCUT_ASSIGN_OR_RETURN(const std::int64_t chunk_index, begin_chunk(position));
  const std::size_t element_bytes = get_element_bytes(descriptor.type);
  Block dense_values;
  if (!is_dense(values, cells)) {
    dense_values = Block(descriptor.get_chunk_bytes());
    gather_cells(values, cells, cells, {.element_bytes = element_bytes}, dense_values.data());
    values = make_dense_view(dense_values.data(), cells);
  }
  const ByteSpan bytes(static_cast<const std::byte*>(values.data),
                       cells.get_cell_count() * element_bytes);
  ChunkRecord record{compute_chunk_statistics(descriptor.type, bytes)};
  record.background = record.statistics.is_constant ? record.statistics.minimum
                                                    : choose_background(bytes, descriptor.type);
  metadata_.set_record(chunk_index, record);
  if (record.statistics.is_constant && !metadata_.layers) {
    return {};
  }

  const Region chunk = metadata_.grid.get_chunk_region(position);
  const Block panel_values(descriptor.get_chunk_bytes());
  const Block panel_quality = allocate_padded_block(metadata_.layers ? chunk.get_cell_count() : 0);
  const Block frames = allocate_padded_block(get_max_layered_bytes(descriptor.get_chunk_bytes()));
  for (std::int64_t index = 0; index < metadata_.panel_count; ++index) {
    Region panel = chunk;
    panel.lon = shift_range(get_panel_columns(chunk.lon.size(), metadata_.panel_count, index),
                            chunk.lon.begin);
    PanelInput input{bytes, descriptor.type, static_cast<std::size_t>(panel.lon.size()),
                     record.background};
    if (panel != cells) {
      input.values =
          gather_cells(values, cells, panel, make_constant_values(record.background, element_bytes),
                       panel_values.data());
    }
    if (metadata_.layers) {
      input.upper_range = metadata_.layers->rule.upper_range;
      const ValueBits lower_quality = input.upper_range.first - 1U;
      input.quality = gather_cells(quality, cells, panel, make_constant_values(lower_quality, 1),
                                   panel_quality.data())
                          .data();
    }
    const EncodedPanel encoded = encode_panel(input, frames.data());
    NEARCUT_RETURN_IF_ERROR(spool_frame(metadata_.get_frame_index(chunk_index, Layer::lower, index),
                                        frames.get_bytes().first(encoded.lower_bytes)));
    if (encoded.upper_bytes > 0) {
      NEARCUT_RETURN_IF_ERROR(
          spool_frame(metadata_.get_frame_index(chunk_index, Layer::upper, index),
                      frames.get_bytes().subspan(encoded.lower_bytes, encoded.upper_bytes)));
      std::uint8_t& last = metadata_.layers->last_member_quality;
      const std::uint8_t first = input.upper_range.first;
      last = first + std::max<std::uint8_t>(last - first, encoded.max_quality_distance);
    }
  }
  return {};
}

Status ShardWriter::spool_frame(std::int64_t frame_index, ByteSpan frame) {
  if (frame.empty()) {
    return {};
  }
  metadata_.frames[frame_index] = {spooled_bytes_ + recent_frames_.size(),
                                   frame.size() + kChecksumBytes};
  const std::uint32_t checksum = compute_crc32c(frame);
  content_checksum_ += checksum;
  for (ByteSpan bytes : {frame, ByteSpan(std::as_bytes(std::span(&checksum, 1)))}) {
    while (spool_.write_at && recent_frames_.size() + bytes.size() > kSpoolPieceBytes) {
      const ByteSpan part = bytes.first(kSpoolPieceBytes - recent_frames_.size());
      recent_frames_.insert(recent_frames_.end(), part.begin(), part.end());
      NEARCUT_RETURN_IF_ERROR(spool_.write_at(spooled_bytes_, recent_frames_));
      spooled_bytes_ += recent_frames_.size();
      recent_frames_.clear();
      bytes = bytes.subspan(part.size());
    }
    recent_frames_.insert(recent_frames_.end(), bytes.begin(), bytes.end());
  }
  return {};
}

Status ShardWriter::read_spooled_frame(std::int64_t frame_index, std::byte* destination) const {
  const FrameLocation frame = metadata_.frames[frame_index];
  const std::uint64_t recent_offset =
      std::clamp<std::uint64_t>(spooled_bytes_, frame.offset, frame.get_end_offset());
  const std::size_t spooled_count = recent_offset - frame.offset;
  if (spooled_count > 0) {
    NEARCUT_RETURN_IF_ERROR(spool_.read_at(frame.offset, {destination, spooled_count}));
  }
  if (spooled_count < frame.stored_bytes) {
    std::memcpy(destination + spooled_count, &recent_frames_[recent_offset - spooled_bytes_],
                frame.stored_bytes - spooled_count);
  }
  // The checksum was computed before the spool, so StagedShard::seal() detects its faults too.
  std::byte* const trailer = destination + frame.stored_bytes - kChecksumBytes;
  std::uint32_t checksum = 0;
  std::memcpy(&checksum, trailer, kChecksumBytes);
  checksum = metadata_.get_frame_trailer(frame_index, checksum);
  std::memcpy(trailer, &checksum, kChecksumBytes);
  return {};
}

Result<std::uint64_t> ShardWriter::finish() {
  const auto missing_count = std::count(is_chunk_added_.begin(), is_chunk_added_.end(), false);
  if (missing_count > 0) {
    return make_error(ErrorCode::failed_precondition, "shard [{}] lacks {} of its {} chunks",
                      format_shard_key(get_descriptor().key), missing_count,
                      is_chunk_added_.size());
  }
  const std::string header = encode_shard_header(metadata_, content_checksum_);
  const ParityLayout layout = ParityLayout::for_data(metadata_.end_offset);
  BlockWriter writer(layout, output_);
  NEARCUT_RETURN_IF_ERROR(writer.append_bytes(as_byte_span(header)));
  const Block frame(get_max_stored_chunk_bytes(get_descriptor()));
  for (std::int64_t index = 0; index < std::ssize(metadata_.frames); ++index) {
    if (const std::size_t stored_bytes = metadata_.frames[index].stored_bytes; stored_bytes > 0) {
      NEARCUT_RETURN_IF_ERROR(read_spooled_frame(index, frame.data()));
      NEARCUT_RETURN_IF_ERROR(writer.append_bytes(frame.get_bytes().first(stored_bytes)));
    }
  }
  NEARCUT_RETURN_IF_ERROR(writer.flush_block());
  return layout.get_file_bytes();
}

std::size_t get_writer_memory_bytes(const ShardDescriptor& descriptor) {
  const std::size_t element_bytes = get_element_bytes(descriptor.type);
  const std::size_t chunk_bytes = descriptor.get_chunk_bytes();
  const std::size_t piece_bytes = get_block_capacity(
      std::min<std::uint64_t>(kSpoolPieceBytes, get_max_shard_bytes(descriptor)));
  // The dense chunk, and a panel's values and quality.
  const std::size_t encoding_bytes =
      2 * get_block_capacity(chunk_bytes) +
      get_block_capacity(get_cell_count(descriptor.chunk_shape) + kCodecPaddingBytes) +
      get_encoder_memory_bytes(get_cell_count(descriptor.chunk_shape), element_bytes);
  return piece_bytes + std::max(encoding_bytes, piece_bytes + ParityWriter::kMemoryBytes) +
         get_block_capacity(get_max_layered_bytes(chunk_bytes) + 4 * kKibibyte) +
         2 * get_metadata_memory_bytes(descriptor.segment_shape, descriptor.chunk_shape,
                                       element_bytes);
}

}  // namespace nearcut
