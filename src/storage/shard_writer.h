#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/result.h"
#include "storage/chunk_grid.h"
#include "storage/shard_format.h"

namespace nearcut {

/// Values of a region: cell (t, y, x) of the region is element t * time_stride + y * row_stride +
/// x.
struct CellView {
  const void* data = nullptr;
  std::int64_t row_stride = 0;
  std::int64_t time_stride = 0;
};

/// Compresses chunks and passes them at once to a ShardOutput, such as StagedShard::get_output().
/// Between calls it holds one ChunkEntry per chunk. The bytes depend only on the values and on the
/// order of the chunks. Not thread-safe.
class ShardWriter {
 public:
  /// Returns the errors of validate_shard_descriptor().
  [[nodiscard]] static Result<ShardWriter> create(ShardDescriptor descriptor, ShardOutput output);

  [[nodiscard]] const ShardDescriptor& get_descriptor() const { return metadata_.descriptor; }

  /// Adds one or more whole chunks. `region` is in dataset indices; each of its edges is a multiple
  /// of the chunk shape or an edge of the shard's region. Any order is valid; that of
  /// ChunkGrid::get_stored_position() is the fastest to read.
  [[nodiscard]] Status add_cells(const Region& region, const CellView& cells);

  /// Writes the header, and returns the size of the shard. Returns
  /// ErrorCode::failed_precondition if a chunk has not been added.
  [[nodiscard]] Result<std::uint64_t> finish();

 private:
  ShardWriter(ShardDescriptor descriptor, ShardOutput output);

  /// `values` holds `cells`, which are those of one chunk within the shard, dense and row-major.
  [[nodiscard]] Status compress_chunk(const ChunkPosition& position, const Region& cells,
                                      ByteSpan values);
  /// `stored` is a frame followed by its checksum.
  [[nodiscard]] Status append_chunk(const ChunkPosition& position, ByteSpan stored,
                                    const ChunkStatistics& statistics);

  ShardMetadata metadata_;
  ChunkGrid grid_;
  ShardOutput output_;
  std::uint64_t next_offset_;
};

/// Returns the most memory that a writer holds during a call, with the buffer of a StagedShard.
[[nodiscard]] std::size_t get_writer_memory_bytes(const ShardDescriptor& descriptor);

}  // namespace nearcut
