#pragma once

#include "filters/geometry/sphere.h"
#include "grid/geometry/native_grid.h"

namespace nearcut {

/// The decoded corners and areas of the cells of one tile. Its methods take indices of the grid.
class TileShapes {
 public:
  void load_tile(const Grid& grid, const TileWindow& window);

  [[nodiscard]] bool is_excluded(std::int64_t row, std::int64_t column) const {
    return has_excluded_cells_ && is_excluded_[window_.get_cell_index(row, column)] != 0;
  }
  [[nodiscard]] Quadrilateral get_corners(std::int64_t row, std::int64_t column) const;
  /// Returns the longitudes of get_corners(), in any convention.
  [[nodiscard]] std::array<double, kCornerCount> get_corner_longitudes(std::int64_t row,
                                                                       std::int64_t column) const;
  /// In km2. NaN for a cell without a position.
  [[nodiscard]] double get_area(std::int64_t row, std::int64_t column) const;

 private:
  [[nodiscard]] std::array<std::int64_t, kCornerCount> list_vertices(std::int64_t row,
                                                                     std::int64_t column) const {
    return corners_.list_vertices(row - window_.tile_rows.begin,
                                  column - window_.tile_columns.begin);
  }

  TileWindow window_;
  bool has_areas_ = false;
  bool has_excluded_cells_ = false;
  TileCorners corners_;
  std::array<Vector3, kCornerCount * kGeometryTileCellCount> vertices_;
  std::array<double, kGeometryTileCellCount> areas_;
  std::array<double, kGeometryTileCellCount> is_excluded_;
};

/// Returns the extent of a cell, with the bulges of its edges and any pole inside it.
[[nodiscard]] GeographicExtent compute_cell_extent(const Quadrilateral& corners);

/// Returns a latitude-longitude grid with one cell, which covers the cells of the native `grid`
/// inside `box`. Its longitudes have the convention of `box`, or else of `grid`.
[[nodiscard]] Result<Grid> make_enclosing_grid(const Grid& grid, const Box& box);

}  // namespace nearcut
