#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "memory/arena.h"
#include "memory/block_pool.h"
#include "stream/buffer.h"
#include "stream/schema.h"

namespace nearcut {

/// Writable cells with the layout of a Column.
struct MutableColumn {
  void* values = nullptr;
  std::uint64_t* validity = nullptr;
};

/// `cell_count` is a multiple of kCellsPerValidityWord.
MutableColumn allocate_column(DataType type, std::int64_t cell_count, Arena& arena);

/// Owns the columns of the buffers that a source produces.
class BufferStorage {
 public:
  /// `cell_count` is the largest get_max_buffer_cells() of the source's regions.
  BufferStorage(const Schema& schema, std::int64_t cell_count);

  [[nodiscard]] static std::size_t get_memory_bytes(const Schema& schema, std::int64_t cell_count);

  /// Calls `exchange(Block&)`, which may replace the memory by another block of the same size.
  template <typename Exchange>
  void exchange_memory(const Exchange& exchange) {
    exchange(memory_);
    bind_columns();
  }

  /// One element per variable. `columns` refer to `values` and `validity`.
  std::vector<Column> columns;
  std::vector<std::byte*> values;
  std::vector<std::uint64_t*> validity;

 private:
  void bind_columns();

  std::int64_t cell_count_;
  Block memory_;
};

/// Calls `write(time_index, lat)` for each buffer of `region`, in stream order, until one fails.
template <typename Write>
[[nodiscard]] Status for_each_buffer(const Region& region, const Write& write) {
  const std::int64_t buffer_count =
      divide_rounding_up(region.lat.size(), get_max_buffer_rows(region));
  const std::int64_t row_count = divide_rounding_up(region.lat.size(), buffer_count);
  for (std::int64_t time_index = region.time.begin; time_index < region.time.end; ++time_index) {
    for (std::int64_t row = region.lat.begin; row < region.lat.end; row += row_count) {
      NEARCUT_RETURN_IF_ERROR(
          write(time_index, intersect_ranges({row, row + row_count}, region.lat)));
    }
  }
  return {};
}

}  // namespace nearcut
