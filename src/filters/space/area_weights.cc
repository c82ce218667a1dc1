#include "filters/space/area_weights.h"

#include "filters/space/cell_fields.h"
#include "stream/buffer.h"

namespace nearcut {

CellWeights::CellWeights(const Grid& grid, bool uses_area)
    : is_area(uses_area),
      lat(grid.lat->size(), 1),
      lon(grid.lon->size() + kCellsPerValidityWord, 1) {
  for (std::int64_t index = 0; is_area && index < grid.lat->size(); ++index) {
    lat[index] = compute_row_area_factor(*grid.lat, index);
  }
  for (std::int64_t index = 0; is_area && index < grid.lon->size(); ++index) {
    lon[index] = compute_column_area_factor(*grid.lon, index);
  }
}

}  // namespace nearcut
