#include "filters/common/output_buffer.h"

#include <algorithm>

namespace nearcut {

OutputBuffer::OutputBuffer(const Schema& schema) : memory_(schema.variables.size()) {
  for (const StreamVariable& variable : schema.variables) {
    columns_.push_back({.type = variable.column_type});
  }
}

void OutputBuffer::allocate_rows(const Region& region, Arena& arena, std::int64_t row_multiple) {
  region_ = region;
  const std::int64_t max_rows = get_max_buffer_rows(region);
  row_capacity_ = max_rows == region.lat.size() || max_rows < row_multiple
                      ? round_up(max_rows, row_multiple)
                      : max_rows - max_rows % row_multiple;
  const std::int64_t cell_count = row_capacity_ * get_row_stride(region.lon.size());
  for (std::size_t index = 0; index < columns_.size(); ++index) {
    memory_[index] = allocate_column(columns_[index].type, cell_count, arena);
  }
}

MutableColumn OutputBuffer::get_column(std::size_t variable_index, std::int64_t first_row) const {
  const std::size_t first_cell = first_row * get_row_stride(region_.lon.size());
  const MutableColumn& memory = memory_[variable_index];
  return {static_cast<std::byte*>(memory.values) +
              first_cell * get_element_bytes(columns_[variable_index].type),
          memory.validity + first_cell / kCellsPerValidityWord};
}

void OutputBuffer::copy_packing(std::size_t variable_index, const Column& source) {
  columns_[variable_index].scale = source.scale;
  columns_[variable_index].offset = source.offset;
}

Status OutputBuffer::write_rows(std::int64_t time_index, IndexRange lat, BufferSink& sink) {
  const std::int64_t max_rows = get_max_buffer_rows(region_);
  for (std::int64_t row = lat.begin; row < lat.end; row += max_rows) {
    for (std::size_t index = 0; index < columns_.size(); ++index) {
      const MutableColumn rows = get_column(index, row - lat.begin);
      columns_[index].values = rows.values;
      columns_[index].validity = rows.validity;
    }
    NEARCUT_RETURN_IF_ERROR(sink.write_buffer(
        {time_index, {row, std::min(row + max_rows, lat.end)}, region_.lon, columns_}));
  }
  return {};
}

}  // namespace nearcut
