#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "sources/series/source_series.h"

namespace nearcut {

/// Cells of one variable that one source chunk holds and one segment receives.
struct ChunkPiece {
  SegmentPosition position;
  Region region;
  /// Cell (t, y, x) of the region is the chunk's element
  /// first_index + t * strides.time + y * strides.lat + x * strides.lon.
  std::int64_t first_index = 0;
  BlockShape strides;
};

/// A source chunk to read, and where its cells belong.
struct ChunkTask {
  std::int32_t file_index = 0;
  std::size_t variable_index = 0;
  /// If it is null, all cells are 0.
  std::shared_ptr<const CfVariable> source_variable;
  ArrayIndices chunk_position;
  std::vector<ChunkPiece> pieces;
};

/// Receives the dense, row-major values of a region within one segment, in the dataset's type.
using CellConsumer = std::function<Status(const ChunkTask& task, const SegmentPosition& position,
                                          const Region& region, ByteSpan values)>;

/// The largest region that a CellConsumer receives, unless it is a single row.
inline constexpr std::int64_t kMaxConsumedCellCount = 128 * 1024;

/// Holds the memory of one reading thread.
class ChunkTaskReader {
 public:
  /// `series` must outlive the reader.
  explicit ChunkTaskReader(const SourceSeries& series) : series_(series) {}

  /// Decompresses the chunk and passes all its pieces to `consume_cells`.
  [[nodiscard]] Status read_cells(const ChunkTask& task, const CellConsumer& consume_cells);

 private:
  const SourceSeries& series_;
  SourceChunk chunk_;
  std::vector<std::byte> values_;
};

/// Splits `region` by time and, if necessary, by latitude into slabs of at most `max_cell_count`
/// cells, in row-major order. It cuts only at multiples of `unit`, so a slab may be larger.
[[nodiscard]] std::vector<Region> split_into_slabs(const Region& region, const BlockShape& unit,
                                                   std::int64_t max_cell_count);

}  // namespace nearcut
