#include "scan/frame_reader.h"

#include <algorithm>

namespace nearcut {
namespace {

/// Larger reads save no system call time.
constexpr std::uint64_t kMaxSeriesBufferBytes = 128 * kKibibyte;
constexpr std::int64_t kReadsPerEvictionCheck = 8;

}  // namespace

template <typename Visitor>
void FrameReader::visit_series(const Region& region, const Visitor& visit) const {
  const ShardMetadata& metadata = get_metadata();
  const ChunkGrid chunks(region, metadata.descriptor.chunk_shape);
  const std::int64_t time_count = chunks.get_time_count();
  for (auto layer = static_cast<std::int64_t>(first_layer_); layer < metadata.get_layer_count();
       ++layer) {
    for (std::int64_t index = 0; index < chunks.get_chunk_count(); index += time_count) {
      const ChunkPosition position = chunks.get_stored_position(index);
      const std::int64_t chunk_index = metadata.grid.get_stored_index(position);
      const IndexRange panels =
          metadata.find_panels(intersect_ranges(chunks.get_chunk_region(position).lon, region.lon));
      for (std::int64_t panel = panels.begin; panel < panels.end; ++panel) {
        const std::int64_t first =
            metadata.get_frame_index(chunk_index, static_cast<Layer>(layer), panel);
        visit(IndexRange{first, first + time_count}, chunk_index);
      }
    }
  }
}

std::size_t FrameReader::get_stored_bytes(std::int64_t chunk_index, IndexRange panels) const {
  const ShardMetadata& metadata = get_metadata();
  std::size_t byte_count = 0;
  for (auto layer = static_cast<std::int64_t>(first_layer_); layer < metadata.get_layer_count();
       ++layer) {
    const std::int64_t first = metadata.get_frame_index(chunk_index, static_cast<Layer>(layer), 0);
    for (std::int64_t panel = panels.begin; panel < panels.end; ++panel) {
      byte_count += metadata.frames[first + panel * metadata.grid.get_time_count()].stored_bytes;
    }
  }
  return byte_count;
}

std::uint64_t FrameReader::get_span_bytes(IndexRange frame_indices) const {
  const ShardMetadata& metadata = get_metadata();
  const std::uint64_t begin = metadata.frames[frame_indices.begin].offset;
  const std::uint64_t end = metadata.frames[frame_indices.end - 1].get_end_offset();
  return metadata.format_version > 1 && frame_indices.size() > 1 && begin < end ? end - begin : 0;
}

std::uint64_t FrameReader::get_series_bytes(const Region& region) const {
  std::uint64_t byte_count = 0;
  visit_series(region,
               [&](IndexRange frames, std::int64_t) { byte_count += get_span_bytes(frames); });
  return byte_count;
}

ByteRanges FrameReader::list_byte_ranges(const Region& region,
                                         const ChunkPredicate& is_needed) const {
  const ShardMetadata& metadata = get_metadata();
  const std::uint64_t first_offset =
      first_layer_ == Layer::upper ? metadata.frames[metadata.frames.size() / 2].offset : 0;
  ByteRanges ranges;
  // For few chunks, the list costs less than the test of the whole file.
  if (4 * ChunkGrid(region, metadata.descriptor.chunk_shape).get_chunk_count() >
          metadata.grid.get_chunk_count() &&
      file_->get_file().is_cached({static_cast<std::int64_t>(first_offset),
                                   static_cast<std::int64_t>(metadata.end_offset)})) {
    return ranges;
  }
  visit_series(region, [&](IndexRange frames, std::int64_t chunk_index) {
    for (std::int64_t index = frames.begin; index < frames.end; ++index, ++chunk_index) {
      const FrameLocation frame = metadata.frames[index];
      if (frame.stored_bytes == 0 || !is_needed(chunk_index)) {
        continue;
      }
      const auto offset = static_cast<std::int64_t>(frame.offset);
      if (ranges.empty() || ranges.back().end != offset) {
        ranges.push_back({offset, offset});
      }
      ranges.back().end += frame.stored_bytes;
    }
  });
  return ranges;
}

void FrameReader::assign_buffer(const Region& region, MutableByteSpan buffer) {
  buffer_ = buffer;
  series_ = std::vector<SeriesBuffer>();
  const std::uint64_t total_bytes = buffer.empty() ? 0 : get_series_bytes(region);
  if (total_bytes == 0) {
    return;
  }
  const ShardMetadata& metadata = get_metadata();
  const std::int64_t time_count = metadata.grid.get_time_count();
  series_.resize(metadata.frames.size() / time_count);
  std::uint32_t offset = 0;
  visit_series(region, [&](IndexRange frames, std::int64_t) {
    const auto capacity = static_cast<std::uint32_t>(
        std::min(kMaxSeriesBufferBytes, get_span_bytes(frames) * buffer.size() / total_bytes));
    series_[frames.begin / time_count] = {
        .buffer_offset = std::exchange(offset, offset + capacity),
        .capacity = capacity,
        .frame_count = static_cast<std::uint32_t>((frames.end - 1) % time_count + 1)};
  });
}

FrameReader::SeriesBuffer* FrameReader::find_series(std::int64_t frame_index) {
  return series_.empty() ? nullptr : &series_[frame_index / get_metadata().grid.get_time_count()];
}

bool FrameReader::detect_eviction(std::int64_t frame_index) {
  if (read_count_ < next_check_read_count_) {
    return false;
  }
  next_check_read_count_ = read_count_ + kReadsPerEvictionCheck;
  const FrameLocation frame = get_metadata().frames[frame_index];
  const bool is_cached = file_->get_file().is_cached(
      {static_cast<std::int64_t>(frame.offset), static_cast<std::int64_t>(frame.get_end_offset())});
  return std::exchange(was_cached_, is_cached) && !is_cached;
}

void FrameReader::fill_buffer(SeriesBuffer& series, std::int64_t frame_index,
                              const ChunkPredicate& is_needed, ReadStatistics& statistics) {
  const ShardMetadata& metadata = get_metadata();
  const std::int64_t time_count = metadata.grid.get_time_count();
  const std::int64_t series_begin = frame_index - frame_index % time_count;
  const std::uint64_t offset = metadata.frames[frame_index].offset;
  std::int64_t last_index = frame_index;
  while (last_index + 1 < series_begin + series.frame_count &&
         metadata.frames[last_index + 1].offset == metadata.frames[last_index].get_end_offset() &&
         metadata.frames[last_index + 1].get_end_offset() - offset <= series.capacity) {
    ++last_index;
  }
  // A frame that is not needed may not have been loaded.
  while (last_index > frame_index && (metadata.frames[last_index].stored_bytes == 0 ||
                                      !is_needed(metadata.get_chunk_index(last_index)))) {
    --last_index;
  }
  series.file_offset = offset;
  series.byte_count = metadata.frames[last_index].get_end_offset() - offset;
  ++read_count_;
  statistics.read_bytes += series.byte_count;
  const MutableByteSpan bytes = buffer_.subspan(series.buffer_offset, series.byte_count);
  bool is_valid = file_->read_at(offset, bytes).has_value();
  // The bytes are in the processor's cache now, but not at their time step.
  for (std::int64_t index = frame_index; index <= last_index && is_valid; ++index) {
    const FrameLocation frame = metadata.frames[index];
    is_valid =
        frame.stored_bytes == 0 ||
        verify_frame(metadata, index, bytes.subspan(frame.offset - offset, frame.stored_bytes));
  }
  if (!is_valid) {
    // The reads of single frames find the bad sector.
    series = {};
  }
}

Result<ByteSpan> FrameReader::read_frame(std::int64_t frame_index, std::byte* destination,
                                         const ChunkPredicate& is_needed,
                                         ReadStatistics& statistics) {
  const ShardMetadata& metadata = get_metadata();
  const FrameLocation location = metadata.frames[frame_index];
  const MutableByteSpan stored(destination, location.stored_bytes);
  const auto verify_stored = [&] { return verify_frame(metadata, frame_index, stored); };
  SeriesBuffer* const series = find_series(frame_index);
  if (series != nullptr && !series->has_frame(location) && stored.size() <= series->capacity) {
    fill_buffer(*series, frame_index, is_needed, statistics);
  }
  if (series != nullptr && series->has_frame(location)) {
    return buffer_.subspan(series->buffer_offset + location.offset - series->file_offset,
                           stored.size() - kChecksumBytes);
  }
  ++read_count_;
  statistics.read_bytes += stored.size();
  Result<ByteSpan> frame = file_->read_at(location.offset, stored).and_then(verify_stored);
  if (frame || metadata.format_version < kShardFormatVersion || !is_restorable(frame.error())) {
    return frame;
  }
  Result<ByteSpan> restored =
      file_->get_restoring_input().read_at(location.offset, stored).and_then(verify_stored);
  if (!restored) {
    return frame;
  }
  if (!std::exchange(has_corrected_frame_, true)) {
    corrected_error_ = std::move(frame.error());
  }
  return restored;
}

}  // namespace nearcut
