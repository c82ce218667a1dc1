#pragma once

#include <cstdint>
#include <span>

#include "grid/grid.h"
#include "grid/region.h"

// The positions and areas of the cells of any grid.

namespace nearcut {

enum class CellField : std::uint8_t {
  /// Of the centre, in degrees.
  lat,
  lon,
  /// In km2.
  area,
};

/// A list of positions has no areas, and a reduced axis no coordinate.
[[nodiscard]] bool has_cell_field(const Grid& grid, CellField field);

/// Writes the rows of `region`, get_row_stride(region.lon.size()) elements apart, with 0 as
/// padding. A cell of a native grid that has no position gets NaN. On a native grid this costs up
/// to 100 ns per cell of each tile that the region touches, and takes 1 MB of heap for the call.
void write_cell_field(const Grid& grid, CellField field, const Region& region,
                      std::span<double> values);

/// Returns the area of a cell of a latitude-longitude grid, in km2, as the product of a factor of
/// its row and one of its column.
[[nodiscard]] double compute_row_area_factor(const Axis& lat, std::int64_t index);
[[nodiscard]] double compute_column_area_factor(const Axis& lon, std::int64_t index);

}  // namespace nearcut
