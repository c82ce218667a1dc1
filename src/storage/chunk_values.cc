#include "storage/chunk_values.h"

#include <cstring>

#include "storage/chunk_grid.h"

namespace nearcut {

void copy_cells(const ChunkValues& values, const Region& region, const Region& selection,
                std::byte* destination, std::int64_t row_stride) {
  const std::size_t element_bytes = values.element_bytes;
  const std::size_t row_bytes = selection.lon.size() * element_bytes;
  for (std::int64_t step = 0; step < selection.time.size(); ++step) {
    for (std::int64_t row = 0; row < selection.lat.size(); ++row) {
      const std::int64_t cell_index = get_first_cell_index(region, selection) +
                                      (step * region.lat.size() + row) * region.lon.size();
      if (values.layout == ValueLayout::plain) {
        std::memcpy(destination, &values.bytes[cell_index * element_bytes], row_bytes);
      } else {
        for (std::size_t index = 0; index < row_bytes; ++index) {
          destination[index] = values.bytes[index & (element_bytes - 1)];
        }
      }
      destination += row_stride * element_bytes;
    }
  }
}

}  // namespace nearcut
