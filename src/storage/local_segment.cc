#include "storage/local_segment.h"

#include <algorithm>

#include "storage/segment_store.h"

namespace nearcut {
namespace {

// journal/segment-reads.md has the measurements of prefetching.
constexpr std::int64_t kPrefetchChunkCount = 32;
constexpr std::int64_t kMaxPrefetchRequestBytes = 256 * kKibibyte;
/// Reading a gap of this size costs less than another request.
constexpr std::int64_t kMaxPrefetchGapBytes = 32 * kKibibyte;

Result<std::shared_ptr<const ShardFile>> open_expected_shard(SegmentStore& store,
                                                             const ShardDescriptor& expected) {
  NEARCUT_ASSIGN_OR_RETURN(auto file, store.open_shard(expected.key));
  NEARCUT_RETURN_IF_ERROR(check_shard_identity(file->get_metadata().descriptor, expected));
  return file;
}

}  // namespace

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

void LocalSegment::announce_region(const Region& region) {
  const ShardDescriptor& shard = scan_->shards.front();
  Region whole_steps = shard.region;
  whole_steps.time = region.time;
  const ChunkGrid chunks(region, shard.chunk_shape);
  const bool is_scattered =
      2 * chunks.get_chunk_count() <= ChunkGrid(whole_steps, shard.chunk_shape).get_chunk_count();
  scattered_chunks_ = is_scattered ? std::optional(chunks) : std::nullopt;
  next_prefetch_index_ = 0;
}

std::size_t LocalSegment::get_encoded_bytes(const ChunkRow& row) const {
  const std::int64_t chunk_index = grid_.get_index(row.first);
  return is_skipped(row.shard_index, chunk_index)
             ? get_element_bytes(scan_->shards[row.shard_index].type)
             : get_chunk(row.shard_index, chunk_index).stored_bytes - kChecksumBytes;
}

Status LocalSegment::read_chunks(const ChunkRow& row, MutableByteSpan buffer,
                                 ReadStatistics& statistics, const ChunkConsumer& consume) {
  if (has_missed_cache_ && scattered_chunks_) {
    prefetch_chunks(row.first);
  }
  const ShardDescriptor& shard = scan_->shards[row.shard_index];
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
      buffered =
          buffer.first(get_contiguous_bytes(row.shard_index, {index, end_index}, buffer.size()));
      statistics.read_bytes += buffered.size();
      NEARCUT_RETURN_IF_ERROR(
          files_[row.shard_index]->read_at(chunk.offset, buffered, &has_missed_cache_));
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

void LocalSegment::prefetch_chunks(const ChunkPosition& position) {
  const ChunkGrid& chunks = *scattered_chunks_;
  const std::int64_t current_index = chunks.get_index(position);
  if (next_prefetch_index_ > current_index + kPrefetchChunkCount / 2) {
    return;
  }
  const IndexRange indices =
      intersect_ranges({current_index, current_index + kPrefetchChunkCount},
                       {std::exchange(next_prefetch_index_, current_index + kPrefetchChunkCount),
                        chunks.get_chunk_count()});
  for (std::size_t shard_index = 0; shard_index < files_.size(); ++shard_index) {
    IndexRange request;
    for (std::int64_t index = indices.begin; index < indices.end; ++index) {
      const std::int64_t chunk_index = grid_.get_index(chunks.get_position(index));
      if (is_skipped(shard_index, chunk_index)) {
        continue;
      }
      const ChunkEntry& chunk = get_chunk(shard_index, chunk_index);
      const IndexRange bytes =
          shift_range({0, chunk.stored_bytes}, static_cast<std::int64_t>(chunk.offset));
      if (!request.empty() &&
          IndexRange{0, kMaxPrefetchGapBytes}.contains(bytes.begin - request.end) &&
          bytes.end - request.begin <= kMaxPrefetchRequestBytes) {
        request.end = bytes.end;
      } else {
        files_[shard_index]->prefetch_bytes(std::exchange(request, bytes));
      }
    }
    files_[shard_index]->prefetch_bytes(request);
  }
}

}  // namespace nearcut
