#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "grid/dataset.h"

namespace nearcut {

/// The indices of a chunk in the chunk grid of a whole dataset level.
struct ChunkPosition {
  std::int64_t time = 0;
  std::int64_t lat = 0;
  std::int64_t lon = 0;
};

[[nodiscard]] inline std::int64_t get_cell_count(const BlockShape& shape) {
  return shape.time * shape.lat * shape.lon;
}

/// Returns the indices of the blocks of `block_size` cells that overlap `cells`.
[[nodiscard]] inline IndexRange find_blocks(IndexRange cells, std::int64_t block_size) {
  return {cells.begin / block_size, divide_rounding_up(cells.end, block_size)};
}

[[nodiscard]] inline IndexRange get_block_cells(std::int64_t block_index, std::int64_t block_size) {
  return {block_index * block_size, (block_index + 1) * block_size};
}

[[nodiscard]] inline bool contains_region(const Region& outer, const Region& inner) {
  return intersect_regions(outer, inner) == inner;
}

/// Returns the row-major index in `outer` of the first cell of `inner`.
[[nodiscard]] inline std::int64_t get_first_cell_index(const Region& outer, const Region& inner) {
  const std::int64_t row_index = (inner.time.begin - outer.time.begin) * outer.lat.size() +
                                 (inner.lat.begin - outer.lat.begin);
  return row_index * outer.lon.size() + (inner.lon.begin - outer.lon.begin);
}

/// Numbers the chunks that overlap a non-empty region in row-major order.
class ChunkGrid {
 public:
  ChunkGrid(const Region& region, const BlockShape& chunk_shape)
      : shape_(chunk_shape),
        chunks_{find_blocks(region.time, shape_.time), region.level_index,
                find_blocks(region.lat, shape_.lat), find_blocks(region.lon, shape_.lon)} {}

  [[nodiscard]] std::int64_t get_chunk_count() const { return chunks_.get_cell_count(); }
  [[nodiscard]] std::int64_t get_column_count() const { return chunks_.lon.size(); }
  [[nodiscard]] std::int64_t get_time_count() const { return chunks_.time.size(); }

  [[nodiscard]] std::int64_t get_index(const ChunkPosition& position) const {
    const std::int64_t row_index = (position.time - chunks_.time.begin) * chunks_.lat.size() +
                                   (position.lat - chunks_.lat.begin);
    return row_index * chunks_.lon.size() + (position.lon - chunks_.lon.begin);
  }

  [[nodiscard]] ChunkPosition get_position(std::int64_t index) const {
    const std::int64_t row_index = index / chunks_.lon.size();
    return {chunks_.time.begin + row_index / chunks_.lat.size(),
            chunks_.lat.begin + row_index % chunks_.lat.size(),
            chunks_.lon.begin + index % chunks_.lon.size()};
  }

  /// Like get_position(), in the order in which shards store chunks: by longitude, then latitude,
  /// then time. The chunks of a box are then contiguous for each longitude index.
  [[nodiscard]] ChunkPosition get_stored_position(std::int64_t index) const {
    const std::int64_t column_index = index / chunks_.time.size();
    return {chunks_.time.begin + index % chunks_.time.size(),
            chunks_.lat.begin + column_index % chunks_.lat.size(),
            chunks_.lon.begin + column_index / chunks_.lat.size()};
  }

  /// The inverse of get_stored_position().
  [[nodiscard]] std::int64_t get_stored_index(const ChunkPosition& position) const {
    const std::int64_t column_index = (position.lon - chunks_.lon.begin) * chunks_.lat.size() +
                                      (position.lat - chunks_.lat.begin);
    return column_index * chunks_.time.size() + (position.time - chunks_.time.begin);
  }

  /// Returns the number of earlier chunks in time at the position of a stored index.
  [[nodiscard]] std::int64_t get_stored_time_index(std::int64_t index) const {
    return index % chunks_.time.size();
  }

  /// Returns the cells of the whole chunk, which may extend beyond the region.
  [[nodiscard]] Region get_chunk_region(const ChunkPosition& position) const {
    return {get_block_cells(position.time, shape_.time), chunks_.level_index,
            get_block_cells(position.lat, shape_.lat), get_block_cells(position.lon, shape_.lon)};
  }

 private:
  BlockShape shape_;
  Region chunks_;
};

}  // namespace nearcut
