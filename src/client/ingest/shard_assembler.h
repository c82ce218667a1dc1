#pragma once

#include <cstdint>
#include <mutex>
#include <vector>

#include "client/ingest/spill_buffer.h"
#include "storage/shard_chunks.h"
#include "storage/shard_writer.h"

namespace nearcut {

/// Collects the uncompressed cells of one shard, which arrive as regions of any shape in any order.
class ShardAssembler {
 public:
  ShardAssembler(const Region& region, DataType type, SpillPool& pool)
      : region_(region),
        element_bytes_(get_element_bytes(type)),
        values_(pool),
        spilled_pieces_(pool) {}

  /// Adds the dense `values` of `region`, which must not overlap an earlier one. Returns true from
  /// the call that completes the shard. Thread-safe.
  [[nodiscard]] Result<bool> add_cells(const Region& region, ByteSpan values);

  /// Moves all cells of the complete shard to `writer`. If that has a layer rule, `quality` reads
  /// the shard that it names.
  [[nodiscard]] Status move_cells(ShardWriter& writer, const ShardCellReader* quality = nullptr);

 private:
  struct Piece {
    Region region;
    /// The index of its first element in `values_`.
    std::int64_t first_index = 0;
  };

  /// Moves `pieces_` to `spilled_pieces_` as one batch.
  [[nodiscard]] Status spill_pieces();
  [[nodiscard]] Status copy_slab(const Region& slab, std::byte* slab_values);
  /// Copies the cells of `piece` that lie in `slab` to `slab_values`.
  [[nodiscard]] Status copy_piece(const Piece& piece, const Region& slab, std::byte* slab_values);
  /// Copies `row_count` rows of `values_`, which start `row_stride_bytes` apart, to `destination`.
  [[nodiscard]] Status copy_rows(std::uint64_t offset, std::size_t row_bytes,
                                 std::size_t row_stride_bytes, std::int64_t row_count,
                                 std::byte* destination, std::size_t destination_stride_bytes);

  const Region region_;
  const std::size_t element_bytes_;
  std::mutex mutex_;
  SpillBuffer values_;
  /// The latest pieces. Those of small source chunks can take more memory than their values, so
  /// full batches are stored in the pool.
  std::vector<Piece> pieces_;
  SpillBuffer spilled_pieces_;
  /// The bounding box of each batch in `spilled_pieces_`.
  std::vector<Region> batch_bounds_;
  std::int64_t cell_count_ = 0;
  Block read_buffer_;
};

}  // namespace nearcut
