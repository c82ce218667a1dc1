#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "scan/chunk_source.h"
#include "scan/read_service.h"
#include "storage/chunk_grid.h"
#include "storage/read_statistics.h"
#include "storage/segment_scan.h"
#include "storage/shard_file.h"

namespace nearcut {

/// Results of coalesce_ranges().
using ShardRanges = std::map<std::shared_ptr<const ShardFile>, ByteRanges>;

/// Reads `ranges` into the page cache.
[[nodiscard]] Status load_shard_ranges(ShardRanges ranges);

/// The open shards of a SegmentScan on this node.
class LocalSegment {
 public:
  /// `scan` must outlive the result. Calls `report_bad_shard` before it returns an error.
  [[nodiscard]] static Result<LocalSegment> open(SegmentStore& store, const SegmentScan& scan,
                                                 const BadShardHandler& report_bad_shard);

  /// States that the chunks of `region` will be read in order of time. read_chunks() then loads
  /// many of them at once into the page cache.
  void set_prefetch_region(const Region& region);

  /// Starts the first load of the prefetch region without waiting.
  void prefetch_chunks() const;

  /// Adds the bytes of the prefetch region that are loaded together with `time_index`.
  void add_load_ranges(std::int64_t time_index, ShardRanges& ranges) const;

  /// Returns the size of the EncodedChunk that read_chunks() delivers for the first chunk of `row`.
  [[nodiscard]] std::size_t get_encoded_bytes(const ChunkRow& row) const;

  /// Delivers the chunks of `row` in order. A chunk that is constant or excluded by a constraint is
  /// not read. Others are verified, and read with as few system calls as `buffer` allows. `buffer`
  /// holds at least get_max_stored_chunk_bytes(), and kCodecPaddingBytes are readable after it.
  [[nodiscard]] Status read_chunks(const ChunkRow& row, MutableByteSpan buffer,
                                   ReadStatistics& statistics, const ChunkConsumer& consume);

 private:
  explicit LocalSegment(const SegmentScan& scan);

  [[nodiscard]] const ChunkEntry& get_chunk(std::size_t shard_index,
                                            std::int64_t chunk_index) const {
    return files_[shard_index]->get_metadata().chunks[chunk_index];
  }
  [[nodiscard]] bool is_excluded(std::int64_t chunk_index) const;
  [[nodiscard]] bool is_skipped(std::size_t shard_index, std::int64_t chunk_index) const;
  /// Returns the length, up to `max_bytes`, of the leading `chunks` that one read can cover.
  [[nodiscard]] std::size_t get_contiguous_bytes(std::size_t shard_index, IndexRange chunks,
                                                 std::size_t max_bytes) const;
  /// Returns the part of the prefetch region that is loaded together with `time_index`.
  [[nodiscard]] Region get_load_region(std::int64_t time_index) const;
  /// Returns the bytes that read_chunks() reads for `region`, or none if the shard is cached.
  [[nodiscard]] ByteRanges list_byte_ranges(std::size_t shard_index, const Region& region) const;
  [[nodiscard]] Status load_chunks(std::int64_t time_index);
  /// Returns true if `chunk` is not cached although an earlier one was.
  [[nodiscard]] bool detect_eviction(std::size_t shard_index, const ChunkEntry& chunk);

  const SegmentScan* scan_;
  ChunkGrid grid_;
  std::vector<std::shared_ptr<const ShardFile>> files_;
  Region prefetch_region_;
  IndexRange loaded_time_;
  bool was_cached_ = false;
};

}  // namespace nearcut
