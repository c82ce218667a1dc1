#include "stream/column_window.h"

#include <cstring>

namespace nearcut {
namespace {

/// Copies the bits `selection` of the bitmap `source` to the start of `destination`, and clears the
/// rest of the last word.
void copy_bits(std::span<const std::uint64_t> source, IndexRange selection,
               std::uint64_t* destination) {
  const std::size_t word_count = divide_rounding_up(selection.size(), kCellsPerValidityWord);
  const std::size_t shift = selection.begin % kCellsPerValidityWord;
  source = source.subspan(selection.begin / kCellsPerValidityWord);
  for (std::size_t index = 0; index < word_count; ++index) {
    const std::uint64_t next_word = index + 1 < source.size() ? source[index + 1] : 0;
    destination[index] = source[index] >> shift | next_word << 1U << (63 - shift);
  }
  destination[word_count - 1] &=
      ~std::uint64_t{0} >> (get_row_stride(selection.size()) - selection.size());
}

}  // namespace

void skip_column_cells(std::span<Column> columns, std::int64_t cell_count) {
  for (Column& column : columns) {
    if (column.values != nullptr) {
      column.values = static_cast<const std::byte*>(column.values) +
                      cell_count * get_element_bytes(column.type);
    }
    if (column.validity != nullptr) {
      column.validity += cell_count / kCellsPerValidityWord;
    }
  }
}

Column copy_window(Column column, std::int64_t source_stride, IndexRange rows, IndexRange selection,
                   Arena& arena) {
  const std::int64_t stride = get_row_stride(selection.size());
  const std::size_t element_bytes = column.values != nullptr ? get_element_bytes(column.type) : 0;
  const auto values = arena.allocate_array<std::byte>(rows.size() * stride * element_bytes);
  const auto validity =
      arena.allocate_array<std::uint64_t>(rows.size() * stride / kCellsPerValidityWord);
  for (std::int64_t row = 0; row < rows.size() && !arena.is_measuring(); ++row) {
    const std::size_t first_cell = (rows.begin + row) * source_stride;
    copy_bits({column.validity + first_cell / kCellsPerValidityWord,
               static_cast<std::size_t>(source_stride / kCellsPerValidityWord)},
              selection, &validity[row * stride / kCellsPerValidityWord]);
    if (column.values != nullptr) {
      std::memcpy(&values[row * stride * element_bytes],
                  static_cast<const std::byte*>(column.values) +
                      (first_cell + selection.begin) * element_bytes,
                  selection.size() * element_bytes);
    }
  }
  column.values = column.values != nullptr ? values.data() : nullptr;
  column.validity = validity.data();
  return column;
}

}  // namespace nearcut
