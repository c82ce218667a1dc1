#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "scan/chunk_source.h"
#include "scan/frame_reader.h"
#include "scan/layer_choice.h"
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

/// The open shards of a SegmentScan on this node. It reads only the layers that the constraints
/// keep, and does not open the quality variable's shard if those layers state all that the scan
/// needs of it.
class LocalSegment {
 public:
  /// `scan` must outlive the result. `report_bad_shard` is called before each error of this object,
  /// and for errors that the parity corrects.
  [[nodiscard]] static Result<LocalSegment> open(SegmentStore& store, const SegmentScan& scan,
                                                 BadShardHandler report_bad_shard);

  /// States that the chunks of `region` will be read in order of time. read_chunks() then loads
  /// many of them at once into the page cache, and holds up to `read_ahead_bytes` of later ones.
  void set_region(const Region& region, std::size_t read_ahead_bytes = 0);

  /// Starts the first load of the region without waiting.
  void prefetch_chunks();

  /// Adds the bytes of the region that are loaded together with `time_index`.
  void add_load_ranges(std::int64_t time_index, ShardRanges& ranges);

  /// Bounds the size of the EncodedChunk that read_chunks() delivers for the first chunk of `row`.
  [[nodiscard]] std::size_t get_encoded_bytes(const ChunkRow& row);

  /// Delivers the chunks of `row`, which lie in the region, in order. A chunk that is constant or
  /// excluded by a constraint is not read, nor is a panel outside the region. The other frames are
  /// verified. `buffer` holds get_max_stored_chunk_bytes() of each shard, and kCodecPaddingBytes
  /// are readable after it.
  [[nodiscard]] Status read_chunks(const ChunkRow& row, MutableByteSpan buffer,
                                   ReadStatistics& statistics, const ChunkConsumer& consume);

 private:
  struct Shard {
    /// Absent for a quality variable that `membership_index_` replaces.
    std::optional<FrameReader> reader;
    LayerChoice layers;
    /// The result of describe_panels() for all panels.
    ChunkFrames whole_chunk;
  };

  enum class Exclusion : std::uint8_t { unknown, excluded, included };

  LocalSegment(const SegmentScan& scan, BadShardHandler report_bad_shard);

  [[nodiscard]] Status open_shard(SegmentStore& store, std::size_t shard_index);
  [[nodiscard]] bool compute_exclusion(std::int64_t chunk_index) const;
  /// Returns true if the constraints drop every cell of the chunk.
  [[nodiscard]] bool is_excluded(std::int64_t chunk_index);
  [[nodiscard]] bool is_skipped(std::size_t shard_index, std::int64_t chunk_index);
  [[nodiscard]] FrameReader::ChunkPredicate make_need_predicate(std::size_t shard_index);
  /// Returns the index of the shard whose frames make the chunks of `shard_index`.
  [[nodiscard]] std::size_t get_source_index(std::size_t shard_index) const {
    return shards_[shard_index].reader ? shard_index : *membership_index_;
  }
  [[nodiscard]] IndexRange find_panels(const FrameReader& reader, std::int64_t chunk_column) const;
  /// Returns a compressed chunk, which may refer to `buffer` and `frames`.
  [[nodiscard]] Result<EncodedChunk> read_frames(std::size_t shard_index,
                                                 const ChunkPosition& position, std::byte* buffer,
                                                 ChunkFrames& frames, ReadStatistics& statistics);
  /// Returns the part of the region that is loaded together with `time_index`.
  [[nodiscard]] Region get_load_region(std::int64_t time_index) const;
  [[nodiscard]] Status load_chunks(std::int64_t time_index);
  void assign_buffers();

  const SegmentScan* scan_;
  BadShardHandler report_bad_shard_;
  ChunkGrid grid_;
  std::vector<Shard> shards_;
  /// The shard whose upper frames state the cells that the constraint on the quality keeps.
  std::optional<std::size_t> membership_index_;
  /// By stored index. Empty without constraints.
  std::vector<Exclusion> exclusions_;
  Region region_;
  IndexRange loaded_time_;
  std::size_t max_read_ahead_bytes_ = 0;
  Block read_ahead_buffer_;
};

}  // namespace nearcut
