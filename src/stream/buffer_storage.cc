#include "stream/buffer_storage.h"

namespace nearcut {

MutableColumn allocate_column(DataType type, std::int64_t cell_count, Arena& arena) {
  return {arena.allocate_array<std::byte>(cell_count * get_element_bytes(type)).data(),
          arena.allocate_array<std::uint64_t>(cell_count / kCellsPerValidityWord).data()};
}

BufferStorage::BufferStorage(const Schema& schema, std::int64_t cell_count)
    : values(schema.variables.size()),
      validity(schema.variables.size()),
      cell_count_(cell_count),
      memory_(get_memory_bytes(schema, cell_count)) {
  for (const StreamVariable& variable : schema.variables) {
    columns.push_back({.type = variable.column_type});
  }
  bind_columns();
}

void BufferStorage::bind_columns() {
  Arena arena(memory_.get_bytes());
  for (std::size_t index = 0; index < columns.size(); ++index) {
    const MutableColumn memory = allocate_column(columns[index].type, cell_count_, arena);
    columns[index].values = values[index] = static_cast<std::byte*>(memory.values);
    columns[index].validity = validity[index] = memory.validity;
  }
}

std::size_t BufferStorage::get_memory_bytes(const Schema& schema, std::int64_t cell_count) {
  Arena arena;
  for (const StreamVariable& variable : schema.variables) {
    allocate_column(variable.column_type, cell_count, arena);
  }
  return get_block_capacity(arena.get_used_bytes());
}

}  // namespace nearcut
