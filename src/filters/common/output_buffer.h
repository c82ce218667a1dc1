#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "filters/common/columns.h"
#include "stream/schema.h"

namespace nearcut {

/// The memory in which a filter assembles rows of all variables of its output.
class OutputBuffer {
 public:
  explicit OutputBuffer(const Schema& schema);

  /// Takes memory for the rows of one buffer of `region`.
  void allocate_rows(const Region& region, Arena& arena);

  [[nodiscard]] std::int64_t get_row_capacity() const { return get_max_buffer_rows(region_); }

  /// Returns the cells of a variable from row `first_row` of this memory on.
  [[nodiscard]] MutableColumn get_column(std::size_t variable_index,
                                         std::int64_t first_row = 0) const;

  /// Declares that a variable's values are packed like those of `source`.
  void copy_packing(std::size_t variable_index, const Column& source);

  /// Writes the first lat.size() rows to `sink`.
  [[nodiscard]] Status write_rows(std::int64_t time_index, IndexRange lat, BufferSink& sink);

  /// A filter that produces one row at a time fills the next row of each variable, and commits it.
  /// The commit writes to `sink` when the memory is full or the time step is complete.
  [[nodiscard]] MutableColumn get_next_row(std::size_t variable_index) const {
    return get_column(variable_index, committed_row_count_);
  }
  [[nodiscard]] Status commit_row(std::int64_t time_index, std::int64_t lat_index,
                                  BufferSink& sink);
  /// Writes the committed rows, which end at `lat_end`, so that their memory is reused while
  /// cached.
  [[nodiscard]] Status flush_rows(std::int64_t time_index, std::int64_t lat_end, BufferSink& sink);

 private:
  Region region_;
  std::int64_t committed_row_count_ = 0;
  std::vector<MutableColumn> memory_;
  std::vector<Column> columns_;
};

}  // namespace nearcut
