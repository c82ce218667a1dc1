#include "stream/materialized_region.h"

#include <algorithm>
#include <cstring>

namespace nearcut {

MaterializedRegion::MaterializedRegion(const Schema& schema,
                                       std::span<const std::size_t> column_indices,
                                       const Region& region, std::int64_t buffer_cell_count)
    : column_indices_(column_indices),
      region_(region),
      memory_(get_stored_bytes(schema, region)),
      output_(schema, buffer_cell_count) {
  Arena arena(memory_.get_bytes());
  stored_columns_ = allocate_columns(schema, region, arena);
}

std::size_t MaterializedRegion::get_memory_bytes(const Schema& schema, const Region& region,
                                                 std::int64_t buffer_cell_count) {
  return get_stored_bytes(schema, region) +
         BufferStorage::get_memory_bytes(schema, buffer_cell_count);
}

Status MaterializedRegion::write_buffer(const Buffer& buffer) {
  for (std::size_t index = 0; index < stored_columns_.size(); ++index) {
    const Column& column = buffer.columns[column_indices_[index]];
    const StoredColumn& stored = stored_columns_[index];
    const std::size_t element_bytes = get_element_bytes(column.type);
    stored.scales[buffer.time_index - region_.time.begin] = column.scale;
    stored.offsets[buffer.time_index - region_.time.begin] = column.offset;
    for (std::int64_t row = 0; row < buffer.lat.size(); ++row) {
      const std::int64_t source = row * buffer.get_row_stride();
      const std::int64_t target =
          get_cell_index(buffer.time_index, buffer.lat.begin + row, buffer.lon.begin);
      std::memcpy(&stored.values[target * element_bytes],
                  static_cast<const std::byte*>(column.values) + source * element_bytes,
                  buffer.lon.size() * element_bytes);
      for (std::int64_t x = 0; x < buffer.lon.size(); ++x) {
        stored.is_valid[target + x] = ((column.validity[(source + x) / 64] >> (x % 64)) & 1) != 0;
      }
    }
  }
  return {};
}

Status MaterializedRegion::stream_region(const Region& region, BufferSink& sink) {
  return for_each_buffer(region, [&](std::int64_t time_index, IndexRange lat) {
    const Buffer buffer{time_index, lat, region.lon, output_.columns};
    for (std::size_t index = 0; index < stored_columns_.size(); ++index) {
      load_column(index, buffer);
    }
    return sink.write_buffer(buffer);
  });
}

std::vector<MaterializedRegion::StoredColumn> MaterializedRegion::allocate_columns(
    const Schema& schema, const Region& region, Arena& arena) {
  std::vector<StoredColumn> columns;
  for (const StreamVariable& variable : schema.variables) {
    columns.push_back({arena.allocate_array<std::byte>(region.get_cell_count() *
                                                       get_element_bytes(variable.column_type)),
                       arena.allocate_array<bool>(region.get_cell_count()),
                       arena.allocate_array<double>(region.time.size()),
                       arena.allocate_array<double>(region.time.size())});
  }
  return columns;
}

std::size_t MaterializedRegion::get_stored_bytes(const Schema& schema, const Region& region) {
  Arena arena;
  allocate_columns(schema, region, arena);
  return get_block_capacity(arena.get_used_bytes());
}

std::int64_t MaterializedRegion::get_cell_index(std::int64_t time_index, std::int64_t lat_index,
                                                std::int64_t lon_index) const {
  const std::int64_t row =
      (time_index - region_.time.begin) * region_.lat.size() + lat_index - region_.lat.begin;
  return row * region_.lon.size() + lon_index - region_.lon.begin;
}

void MaterializedRegion::load_column(std::size_t index, const Buffer& buffer) {
  Column& column = output_.columns[index];
  const StoredColumn& stored = stored_columns_[index];
  const std::size_t element_bytes = get_element_bytes(column.type);
  column.scale = stored.scales[buffer.time_index - region_.time.begin];
  column.offset = stored.offsets[buffer.time_index - region_.time.begin];
  std::uint64_t* validity = output_.validity[index];
  std::fill_n(validity, buffer.get_padded_cell_count() / kCellsPerValidityWord, 0);
  for (std::int64_t row = 0; row < buffer.lat.size(); ++row) {
    const std::int64_t source =
        get_cell_index(buffer.time_index, buffer.lat.begin + row, buffer.lon.begin);
    const std::int64_t target = row * buffer.get_row_stride();
    std::memcpy(output_.values[index] + target * element_bytes,
                &stored.values[source * element_bytes], buffer.lon.size() * element_bytes);
    for (std::int64_t x = 0; x < buffer.lon.size(); ++x) {
      validity[(target + x) / 64] |= std::uint64_t{stored.is_valid[source + x]} << (x % 64);
    }
  }
}

}  // namespace nearcut
