#include "scan/local_segment.h"

#include <algorithm>

#include "storage/segment_store.h"

namespace nearcut {
namespace {

/// The uncompressed size of the chunks that one reader loads at once. It covers a default segment.
constexpr std::int64_t kMaxLoadBytes = 512 * kMebibyte;
constexpr std::int64_t kLayersPerEvictionCheck = 8;

Result<std::shared_ptr<const ShardFile>> open_expected_shard(SegmentStore& store,
                                                             const ShardDescriptor& expected) {
  NEARCUT_ASSIGN_OR_RETURN(auto file, store.open_shard(expected.key));
  NEARCUT_RETURN_IF_ERROR(check_shard_identity(file->get_metadata().descriptor, expected));
  return file;
}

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

LocalSegment::LocalSegment(const SegmentScan& scan)
    : scan_(&scan), grid_(scan.shards.front().region, scan.shards.front().chunk_shape) {}

Result<LocalSegment> LocalSegment::open(SegmentStore& store, const SegmentScan& scan,
                                        const BadShardHandler& report_bad_shard) {
  LocalSegment segment(scan);
  Status status;
  // Every bad shard is reported, so that one read leads to the repair of all of them.
  for (const ShardDescriptor& shard : scan.shards) {
    if (auto file = open_expected_shard(store, shard)) {
      segment.files_.push_back(*std::move(file));
    } else {
      report_bad_shard(shard, file.error());
      status = tl::make_unexpected(std::move(file.error()));
    }
  }
  NEARCUT_RETURN_IF_ERROR(status);
  return segment;
}

void LocalSegment::set_prefetch_region(const Region& region) {
  prefetch_region_ = region;
  loaded_time_ = {};
}

void LocalSegment::prefetch_chunks() const {
  const Region region = get_load_region(prefetch_region_.time.begin);
  for (std::size_t index = 0; index < files_.size(); ++index) {
    files_[index]->get_file().prefetch_ranges(list_byte_ranges(index, region));
  }
}

void LocalSegment::add_load_ranges(std::int64_t time_index, ShardRanges& ranges) const {
  const Region region = get_load_region(time_index);
  for (std::size_t index = 0; index < files_.size(); ++index) {
    if (const ByteRanges added = list_byte_ranges(index, region); !added.empty()) {
      ByteRanges& shard_ranges = ranges[files_[index]];
      shard_ranges.insert(shard_ranges.end(), added.begin(), added.end());
      coalesce_ranges(shard_ranges);
    }
  }
}

std::size_t LocalSegment::get_encoded_bytes(const ChunkRow& row) const {
  const std::int64_t chunk_index = grid_.get_index(row.first);
  return is_skipped(row.shard_index, chunk_index)
             ? get_element_bytes(scan_->shards[row.shard_index].type)
             : get_chunk(row.shard_index, chunk_index).stored_bytes - kChecksumBytes;
}

Status LocalSegment::read_chunks(const ChunkRow& row, MutableByteSpan buffer,
                                 ReadStatistics& statistics, const ChunkConsumer& consume) {
  const ShardDescriptor& shard = scan_->shards[row.shard_index];
  const IndexRange time = intersect_ranges(get_block_cells(row.first.time, shard.chunk_shape.time),
                                           prefetch_region_.time);
  if (!time.empty() && !loaded_time_.contains(time.begin)) {
    NEARCUT_RETURN_IF_ERROR(load_chunks(time.begin));
  }
  const std::int64_t first_index = grid_.get_index(row.first);
  const std::int64_t end_index = first_index + row.chunk_count;
  MutableByteSpan buffered;
  for (std::int64_t index = first_index; index < end_index; ++index) {
    const ChunkEntry& chunk = get_chunk(row.shard_index, index);
    if (buffered.empty() && is_skipped(row.shard_index, index)) {
      // The minimum of an excluded chunk violates the constraint, like all its values.
      const ByteSpan minimum = std::as_bytes(std::span(&chunk.statistics.minimum, 1));
      statistics.skipped_bytes += shard.get_chunk_bytes();
      NEARCUT_RETURN_IF_ERROR(
          consume(index - first_index,
                  {ChunkForm::constant, minimum.first(get_element_bytes(shard.type))}));
      continue;
    }
    if (buffered.empty()) {
      // After an eviction, each further chunk would cost a disk request.
      if (row.first.time % kLayersPerEvictionCheck == 0 && !time.empty() &&
          detect_eviction(row.shard_index, chunk)) {
        NEARCUT_RETURN_IF_ERROR(load_chunks(time.begin));
      }
      buffered =
          buffer.first(get_contiguous_bytes(row.shard_index, {index, end_index}, buffer.size()));
      statistics.read_bytes += buffered.size();
      NEARCUT_RETURN_IF_ERROR(files_[row.shard_index]->read_at(chunk.offset, buffered));
    }
    NEARCUT_ASSIGN_OR_RETURN(const ByteSpan frame,
                             verify_chunk(chunk, buffered.first(chunk.stored_bytes)));
    NEARCUT_RETURN_IF_ERROR(consume(index - first_index, {ChunkForm::compressed, frame}));
    buffered = buffered.subspan(chunk.stored_bytes);
  }
  return {};
}

bool LocalSegment::is_excluded(std::int64_t chunk_index) const {
  return std::ranges::any_of(scan_->constraints, [&](const ShardConstraint& shard_constraint) {
    const ValueConstraint& constraint = shard_constraint.constraint;
    const ShardDescriptor& shard = scan_->shards[constraint.variable_index];
    const ChunkStatistics& statistics =
        get_chunk(constraint.variable_index, chunk_index).statistics;
    const IndexRange time = intersect_ranges(
        grid_.get_chunk_region(grid_.get_position(chunk_index)).time, shard.region.time);
    return std::ranges::none_of(
        find_packings(shard_constraint.packings, time), [&](const Packing& packing) {
          return may_satisfy_constraint(statistics, shard.type, packing, constraint);
        });
  });
}

bool LocalSegment::is_skipped(std::size_t shard_index, std::int64_t chunk_index) const {
  return get_chunk(shard_index, chunk_index).statistics.is_constant || is_excluded(chunk_index);
}

std::size_t LocalSegment::get_contiguous_bytes(std::size_t shard_index, IndexRange chunks,
                                               std::size_t max_bytes) const {
  const ChunkEntry& first = get_chunk(shard_index, chunks.begin);
  std::size_t byte_count = first.stored_bytes;
  for (std::int64_t index = chunks.begin + 1; index < chunks.end; ++index) {
    const ChunkEntry& chunk = get_chunk(shard_index, index);
    if (chunk.offset != first.offset + byte_count || byte_count + chunk.stored_bytes > max_bytes ||
        is_skipped(shard_index, index)) {
      break;
    }
    byte_count += chunk.stored_bytes;
  }
  return byte_count;
}

Region LocalSegment::get_load_region(std::int64_t time_index) const {
  const BlockShape& chunk_shape = scan_->shards.front().chunk_shape;
  Region region = prefetch_region_;
  region.time = {time_index, time_index + 1};
  std::int64_t layer_bytes = 0;
  for (const ShardDescriptor& shard : scan_->shards) {
    layer_bytes += ChunkGrid(region, chunk_shape).get_chunk_count() * shard.get_chunk_bytes();
  }
  const std::int64_t end_layer =
      time_index / chunk_shape.time + divide_rounding_up(kMaxLoadBytes, layer_bytes);
  region.time.end = std::min(prefetch_region_.time.end, end_layer * chunk_shape.time);
  return region;
}

ByteRanges LocalSegment::list_byte_ranges(std::size_t shard_index, const Region& region) const {
  const DiskFile& file = files_[shard_index]->get_file();
  ByteRanges ranges;
  const ChunkGrid chunks(region, scan_->shards.front().chunk_shape);
  // For few chunks, the list costs less than the test of the whole file.
  if (4 * chunks.get_chunk_count() > grid_.get_chunk_count() &&
      file.is_cached({0, static_cast<std::int64_t>(file.get_size())})) {
    return ranges;
  }
  for (std::int64_t index = 0; index < chunks.get_chunk_count(); ++index) {
    const std::int64_t chunk_index = grid_.get_index(chunks.get_stored_position(index));
    if (is_skipped(shard_index, chunk_index)) {
      continue;
    }
    const ChunkEntry& chunk = get_chunk(shard_index, chunk_index);
    const auto offset = static_cast<std::int64_t>(chunk.offset);
    if (ranges.empty() || ranges.back().end != offset) {
      ranges.push_back({offset, offset});
    }
    ranges.back().end += chunk.stored_bytes;
  }
  return ranges;
}

bool LocalSegment::detect_eviction(std::size_t shard_index, const ChunkEntry& chunk) {
  const auto offset = static_cast<std::int64_t>(chunk.offset);
  const bool is_cached =
      files_[shard_index]->get_file().is_cached({offset, offset + chunk.stored_bytes});
  return std::exchange(was_cached_, is_cached) && !is_cached;
}

Status LocalSegment::load_chunks(std::int64_t time_index) {
  ShardRanges ranges;
  add_load_ranges(time_index, ranges);
  NEARCUT_RETURN_IF_ERROR(load_shard_ranges(std::move(ranges)));
  loaded_time_ = get_load_region(time_index).time;
  return {};
}

}  // namespace nearcut
