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

  /// Takes memory for the rows of one buffer of `region`, adjusted to a multiple of `row_multiple`.
  void allocate_rows(const Region& region, Arena& arena, std::int64_t row_multiple = 1);

  [[nodiscard]] std::int64_t get_row_capacity() const { return row_capacity_; }

  /// Returns the cells of a variable from row `first_row` of this memory on.
  [[nodiscard]] MutableColumn get_column(std::size_t variable_index,
                                         std::int64_t first_row = 0) const;

  /// Declares that a variable's values are packed like those of `source`.
  void copy_packing(std::size_t variable_index, const Column& source);

  /// Writes the first lat.size() rows to `sink`, in as many buffers as they need.
  [[nodiscard]] Status write_rows(std::int64_t time_index, IndexRange lat, BufferSink& sink);

 private:
  Region region_;
  std::int64_t row_capacity_ = 0;
  std::vector<MutableColumn> memory_;
  std::vector<Column> columns_;
};

}  // namespace nearcut
