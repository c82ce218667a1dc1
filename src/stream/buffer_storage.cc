#include "stream/buffer_storage.h"

namespace nearcut {

MutableColumn allocate_column(DataType type, std::int64_t cell_count, Arena& arena) {
  return {arena.allocate_array<std::byte>(cell_count * get_element_bytes(type)).data(),
          arena.allocate_array<std::uint64_t>(cell_count / kCellsPerValidityWord).data()};
}

BufferStorage::BufferStorage(const Schema& schema, std::int64_t cell_count)
    : memory_(get_memory_bytes(schema, cell_count)) {
  Arena arena(memory_.get_bytes());
  for (const StreamVariable& variable : schema.variables) {
    const MutableColumn memory = allocate_column(variable.column_type, cell_count, arena);
    values.push_back(static_cast<std::byte*>(memory.values));
    validity.push_back(memory.validity);
    columns.push_back(
        {.type = variable.column_type, .values = memory.values, .validity = memory.validity});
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
