#include "filters/common/output_buffer.h"

#include <utility>

namespace nearcut {

OutputBuffer::OutputBuffer(const Schema& schema) : memory_(schema.variables.size()) {
  for (const StreamVariable& variable : schema.variables) {
    columns_.push_back({.type = variable.column_type});
  }
}

void OutputBuffer::allocate_rows(const Region& region, Arena& arena) {
  region_ = region;
  committed_row_count_ = 0;
  for (std::size_t index = 0; index < columns_.size(); ++index) {
    memory_[index] = allocate_column(columns_[index].type, get_max_buffer_cells(region), arena);
    columns_[index].values = memory_[index].values;
    columns_[index].validity = memory_[index].validity;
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
  return sink.write_buffer({time_index, lat, region_.lon, columns_});
}

Status OutputBuffer::commit_row(std::int64_t time_index, std::int64_t lat_index, BufferSink& sink) {
  const std::int64_t lat_end = lat_index + 1;
  if (++committed_row_count_ < get_row_capacity() && lat_end < region_.lat.end) {
    return {};
  }
  return flush_rows(time_index, lat_end, sink);
}

Status OutputBuffer::flush_rows(std::int64_t time_index, std::int64_t lat_end, BufferSink& sink) {
  if (committed_row_count_ == 0) {
    return {};
  }
  return write_rows(time_index, {lat_end - std::exchange(committed_row_count_, 0), lat_end}, sink);
}

}  // namespace nearcut
