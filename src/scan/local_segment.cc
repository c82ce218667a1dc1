#include "scan/local_segment.h"

#include <algorithm>
#include <numeric>

#include "storage/codec/chunk_codec.h"
#include "storage/codec/panel_prefetch.h"
#include "storage/codec/strip_selection.h"
#include "storage/segment_store.h"
#include "storage/shard_chunks.h"

namespace nearcut {
namespace {

/// The uncompressed size of the chunks that one reader loads at once. It covers a default segment.
constexpr std::int64_t kMaxLoadBytes = 512 * kMebibyte;

}  // namespace

Status load_shard_ranges(ShardRanges ranges) {
  for (const auto& [shard, shard_ranges] : ranges) {
    shard->get_file().prefetch_ranges(shard_ranges);
  }
  for (auto& [shard, shard_ranges] : ranges) {
    NEARCUT_RETURN_IF_ERROR(shard->get_file().load_ranges(std::move(shard_ranges)));
  }
  return {};
}

LocalSegment::LocalSegment(const SegmentScan& scan, BadShardHandler report_bad_shard)
    : scan_(&scan),
      report_bad_shard_(std::move(report_bad_shard)),
      grid_(scan.shards.front().region, scan.shards.front().chunk_shape),
      shards_(scan.shards.size()),
      exclusions_(scan.constraints.empty() ? 0 : grid_.get_chunk_count()) {}

Result<LocalSegment> LocalSegment::open(SegmentStore& store, const SegmentScan& scan,
                                        BadShardHandler report_bad_shard) {
  LocalSegment segment(scan, std::move(report_bad_shard));
  Status status;
  // A quality variable has one byte, and comes last so that the layers of the others can replace
  // it. Every bad shard is reported, so that one read leads to the repair of all of them.
  for (const bool has_one_byte : {false, true}) {
    for (std::size_t index = 0; index < scan.shards.size(); ++index) {
      const std::optional<std::size_t>& source = segment.membership_index_;
      if ((get_element_bytes(scan.shards[index].type) == 1) != has_one_byte ||
          (source && segment.shards_[*source].layers.constraint->variable_index == index)) {
        continue;
      }
      if (Status opening = segment.open_shard(store, index); !opening) {
        segment.report_bad_shard_(scan.shards[index], opening.error());
        status = std::move(opening);
      }
    }
  }
  NEARCUT_RETURN_IF_ERROR(status);
  return segment;
}

Status LocalSegment::open_shard(SegmentStore& store, std::size_t shard_index) {
  const ShardDescriptor& expected = scan_->shards[shard_index];
  NEARCUT_ASSIGN_OR_RETURN(auto file,
                           store.open_shard(expected.key, estimate_header_bytes(expected)));
  NEARCUT_RETURN_IF_ERROR(check_shard_identity(file->get_metadata().descriptor, expected));
  if (const std::optional<Error>& error = file->get_header_error()) {
    report_bad_shard_(expected, *error);
  }
  Shard& shard = shards_[shard_index];
  const ShardMetadata& metadata = file->get_metadata();
  if (metadata.layers) {
    shard.layers = choose_layers(*scan_, shard_index, *metadata.layers);
  }
  shard.whole_chunk = describe_panels(metadata, {0, metadata.panel_count});
  shard.reader.emplace(std::move(file),
                       shard.layers.scope == ChunkScope::complete ? Layer::lower : Layer::upper);
  if (!membership_index_ && shard.layers.scope == ChunkScope::kept_exactly &&
      shard.layers.constraint->is_only_use) {
    membership_index_ = shard_index;
  }
  return {};
}

void LocalSegment::set_region(const Region& region, std::size_t read_ahead_bytes) {
  region_ = region;
  loaded_time_ = {};
  max_read_ahead_bytes_ = read_ahead_bytes;
  read_ahead_buffer_ = Block();
  for (Shard& shard : shards_) {
    if (shard.reader) {
      shard.reader->assign_buffer({}, {});
    }
  }
}

void LocalSegment::prefetch_chunks() {
  const Region region = get_load_region(region_.time.begin);
  for (std::size_t index = 0; index < shards_.size(); ++index) {
    if (const std::optional<FrameReader>& reader = shards_[index].reader) {
      reader->get_file()->get_file().prefetch_ranges(
          reader->list_byte_ranges(region, make_need_predicate(index)));
    }
  }
}

void LocalSegment::add_load_ranges(std::int64_t time_index, ShardRanges& ranges) {
  const Region region = get_load_region(time_index);
  for (std::size_t index = 0; index < shards_.size(); ++index) {
    const std::optional<FrameReader>& reader = shards_[index].reader;
    const ByteRanges added =
        reader ? reader->list_byte_ranges(region, make_need_predicate(index)) : ByteRanges();
    if (!added.empty()) {
      ByteRanges& shard_ranges = ranges[reader->get_file()];
      shard_ranges.insert(shard_ranges.end(), added.begin(), added.end());
      coalesce_ranges(shard_ranges);
    }
  }
}

std::size_t LocalSegment::get_encoded_bytes(const ChunkRow& row) {
  const std::int64_t chunk_index = grid_.get_stored_index(row.first);
  if (is_skipped(row.shard_index, chunk_index)) {
    return get_element_bytes(scan_->shards[row.shard_index].type);
  }
  const FrameReader& reader = *shards_[get_source_index(row.shard_index)].reader;
  return ChunkFramesWriter::kMaxHeaderBytes +
         reader.get_stored_bytes(chunk_index, find_panels(reader, row.first.lon));
}

Status LocalSegment::read_chunks(const ChunkRow& row, MutableByteSpan buffer,
                                 ReadStatistics& statistics, const ChunkConsumer& consume) {
  const ShardDescriptor& descriptor = scan_->shards[row.shard_index];
  const Shard& shard = shards_[row.shard_index];
  const std::size_t source_index = get_source_index(row.shard_index);
  const std::int64_t time_index =
      std::max(row.first.time * descriptor.chunk_shape.time, region_.time.begin);
  Status status;
  if (!loaded_time_.contains(time_index)) {
    status = load_chunks(time_index);
    assign_buffers();
  }
  ChunkPosition position = row.first;
  ChunkFrames frames;
  for (std::int64_t index = 0; index < row.chunk_count && status; ++index, ++position.lon) {
    const std::int64_t chunk_index = grid_.get_stored_index(position);
    if (is_skipped(row.shard_index, chunk_index)) {
      // The minimum of an excluded chunk violates the constraint, like all its values.
      const ValueBits value =
          shard.reader ? shard.reader->get_metadata().get_record(chunk_index).statistics.minimum
                       : shards_[source_index].layers.dropped_quality;
      statistics.skipped_bytes += descriptor.get_chunk_bytes();
      status = consume(
          index, {ChunkForm::constant,
                  std::as_bytes(std::span(&value, 1)).first(get_element_bytes(descriptor.type))});
    } else {
      status = read_frames(row.shard_index, position, buffer.data(), frames, statistics)
                   .and_then([&](const EncodedChunk& chunk) { return consume(index, chunk); });
    }
  }
  const std::optional<Error> corrected_error = shards_[source_index].reader->take_corrected_error();
  if (!status || corrected_error) {
    report_bad_shard_(scan_->shards[source_index], status ? *corrected_error : status.error());
  }
  return status;
}

Result<EncodedChunk> LocalSegment::read_frames(std::size_t shard_index,
                                               const ChunkPosition& position,
                                               std::byte* const buffer, ChunkFrames& frames,
                                               ReadStatistics& statistics) {
  const std::size_t source_index = get_source_index(shard_index);
  Shard& source = shards_[source_index];
  FrameReader& reader = *source.reader;
  const ShardMetadata& metadata = reader.get_metadata();
  const std::int64_t depth = metadata.descriptor.chunk_shape.time;
  const FrameReader::ChunkPredicate is_needed = make_need_predicate(source_index);
  std::byte* unused_bytes = buffer;
  const auto read_frame = [&](std::int64_t frame_index, ByteSpan& frame) -> Status {
    // After an eviction, each further frame would cost a disk request.
    if (reader.detect_eviction(frame_index)) {
      NEARCUT_RETURN_IF_ERROR(load_chunks(std::max(position.time * depth, region_.time.begin)));
    }
    NEARCUT_ASSIGN_OR_RETURN(frame,
                             reader.read_frame(frame_index, unused_bytes, is_needed, statistics));
    if (source_index != shard_index) {
      const std::optional<std::size_t> frame_bytes = strips::write_membership_frame(
          frame, source.layers.kept_quality, source.layers.dropped_quality, unused_bytes);
      if (!frame_bytes) {
        return make_malformed_frame_error(frame, metadata.descriptor.get_chunk_bytes());
      }
      frame = {unused_bytes, *frame_bytes};
    }
    unused_bytes += frame.data() == unused_bytes ? frame.size() : 0;
    return {};
  };
  const std::int64_t chunk_index = grid_.get_stored_index(position);
  EncodedChunk chunk{ChunkForm::compressed, {}, source.layers.scope};
  if (has_single_frames(metadata)) {
    NEARCUT_RETURN_IF_ERROR(read_frame(chunk_index, chunk.bytes));
  } else {
    const IndexRange panels = find_panels(reader, position.lon);
    frames = source.whole_chunk;
    frames.panel_count = panels.size();
    std::shift_left(frames.panels.begin(), frames.panels.end(), panels.begin);
    if (source_index == shard_index) {
      frames.background = metadata.get_record(chunk_index).background;
      chunk.layers = metadata.layers ? &*metadata.layers : nullptr;
    } else {
      frames.element_bytes = 1;
      frames.background = source.layers.dropped_quality;
      chunk.scope = ChunkScope::selection;
    }
    NEARCUT_RETURN_IF_ERROR(visit_chunk_frames(
        metadata, chunk_index, panels, reader.get_first_layer(),
        [&](std::int64_t offset, Layer layer, std::int64_t frame_index) {
          Panel& panel = frames.panels[offset];
          const bool is_upper = layer == Layer::upper && source_index == shard_index;
          return frame_index < 0 ? Status()
                                 : read_frame(frame_index, is_upper ? panel.upper : panel.lower);
        }));
    prefetch_panel(frames, 0);
    if (!are_frames_valid(frames)) {
      return make_error(ErrorCode::data_loss, "malformed frame in chunk_index={}", chunk_index);
    }
    chunk.frames = &frames;
  }
  // A deeper chunk may span generations, whose segments replace each other within its steps.
  chunk.is_retained = unused_bytes == buffer && depth == 1;
  return chunk;
}

bool LocalSegment::compute_exclusion(std::int64_t chunk_index) const {
  const auto has_no_member = [&](const Shard& shard) {
    return shard.layers.scope != ChunkScope::complete &&
           shard.reader->get_stored_bytes(chunk_index,
                                          {0, shard.reader->get_metadata().panel_count}) == 0;
  };
  const auto violates_constraint = [&](const ShardConstraint& shard_constraint) {
    const ValueConstraint& constraint = shard_constraint.constraint;
    const std::optional<FrameReader>& reader = shards_[constraint.variable_index].reader;
    if (!reader) {
      return false;
    }
    const ShardDescriptor& shard = scan_->shards[constraint.variable_index];
    const ChunkStatistics statistics = reader->get_metadata().get_record(chunk_index).statistics;
    const IndexRange time = intersect_ranges(
        grid_.get_chunk_region(grid_.get_stored_position(chunk_index)).time, shard.region.time);
    return std::ranges::none_of(
        find_packings(shard_constraint.packings, time), [&](const Packing& packing) {
          return may_satisfy_constraint(statistics, shard.type, packing, constraint);
        });
  };
  return std::ranges::any_of(shards_, has_no_member) ||
         std::ranges::any_of(scan_->constraints, violates_constraint);
}

bool LocalSegment::is_excluded(std::int64_t chunk_index) {
  if (exclusions_.empty()) {
    return false;
  }
  Exclusion& exclusion = exclusions_[chunk_index];
  if (exclusion == Exclusion::unknown) {
    exclusion = compute_exclusion(chunk_index) ? Exclusion::excluded : Exclusion::included;
  }
  return exclusion == Exclusion::excluded;
}

bool LocalSegment::is_skipped(std::size_t shard_index, std::int64_t chunk_index) {
  const std::optional<FrameReader>& reader = shards_[shard_index].reader;
  return (reader && reader->get_metadata().is_constant(chunk_index)) || is_excluded(chunk_index);
}

FrameReader::ChunkPredicate LocalSegment::make_need_predicate(std::size_t shard_index) {
  return [this, shard_index](std::int64_t chunk_index) {
    return shard_index == membership_index_ ? !is_excluded(chunk_index)
                                            : !is_skipped(shard_index, chunk_index);
  };
}

IndexRange LocalSegment::find_panels(const FrameReader& reader, std::int64_t chunk_column) const {
  const ShardMetadata& metadata = reader.get_metadata();
  return metadata.find_panels(intersect_ranges(
      get_block_cells(chunk_column, metadata.descriptor.chunk_shape.lon), region_.lon));
}

Region LocalSegment::get_load_region(std::int64_t time_index) const {
  const BlockShape& chunk_shape = scan_->shards.front().chunk_shape;
  Region region = region_;
  region.time = {time_index, time_index + 1};
  std::int64_t step_bytes = 0;
  for (const ShardDescriptor& shard : scan_->shards) {
    step_bytes += ChunkGrid(region, chunk_shape).get_chunk_count() * shard.get_chunk_bytes();
  }
  const std::int64_t end_step =
      time_index / chunk_shape.time + divide_rounding_up(kMaxLoadBytes, step_bytes);
  region.time.end = std::min(region_.time.end, end_step * chunk_shape.time);
  return region;
}

Status LocalSegment::load_chunks(std::int64_t time_index) {
  ShardRanges ranges;
  add_load_ranges(time_index, ranges);
  loaded_time_ = get_load_region(time_index).time;
  return load_shard_ranges(std::move(ranges));
}

void LocalSegment::assign_buffers() {
  if (max_read_ahead_bytes_ <= kCodecPaddingBytes) {
    return;
  }
  Region region = region_;
  region.time = loaded_time_;
  std::vector<std::uint64_t> sizes;
  for (const Shard& shard : shards_) {
    sizes.push_back(shard.reader ? shard.reader->get_series_bytes(region) : 0);
  }
  const std::uint64_t total_bytes = std::reduce(sizes.begin(), sizes.end());
  read_ahead_buffer_ = Block();
  read_ahead_buffer_ = allocate_padded_block(
      std::min<std::uint64_t>(total_bytes, max_read_ahead_bytes_ - kCodecPaddingBytes));
  std::size_t offset = 0;
  for (std::size_t index = 0; index < shards_.size(); ++index) {
    const std::size_t size =
        sizes[index] * read_ahead_buffer_.size() / std::max<std::uint64_t>(total_bytes, 1);
    if (shards_[index].reader) {
      shards_[index].reader->assign_buffer(region,
                                           read_ahead_buffer_.get_bytes().subspan(offset, size));
    }
    offset += size;
  }
}

}  // namespace nearcut
