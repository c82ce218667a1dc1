#pragma once

#include <functional>
#include <vector>

#include "grid/box.h"
#include "grid/geometry/horizontal_geometry.h"

// A native grid is a Grid with the axes y and x, whose cells are a rectangle of those of a
// HorizontalGeometry. All indices here are those of the axes.

namespace nearcut {

/// The attribute of an axis y or x that holds the name of its dimension in the source files.
inline constexpr const char* kNativeDimensionAttribute = "source_dimension";

/// The cells of one tile that lie in a rectangle of a native grid.
struct TileWindow {
  std::int64_t tile_index = 0;
  IndexRange rows;
  IndexRange columns;
  /// All cells of the tile.
  IndexRange tile_rows;
  IndexRange tile_columns;

  [[nodiscard]] bool is_whole_tile() const { return rows == tile_rows && columns == tile_columns; }
  /// Returns the index of a cell among the tile's decoded values.
  [[nodiscard]] std::int64_t get_cell_index(std::int64_t row, std::int64_t column) const {
    return (row - tile_rows.begin) * tile_columns.size() + column - tile_columns.begin;
  }
};

/// Requires has_geometry(grid).
[[nodiscard]] inline const HorizontalGeometry& get_geometry(const Grid& grid) {
  return *grid.lat->geometry;
}

/// Calls `visitor(const TileWindow&)` for the tiles of the rectangle, in row-major order.
template <typename Visitor>
void visit_tiles(const Grid& grid, IndexRange rows, IndexRange columns, const Visitor& visitor) {
  const GeometryHeader& header = get_geometry(grid).get_header();
  const std::int64_t tile_column_count = get_geometry(grid).get_tile_column_count();
  const auto find_tile = [](const Axis& axis, std::int64_t size, std::int64_t index) {
    const std::int64_t number = (index + axis.geometry_offset) / kGeometryTileSize;
    const IndexRange cells{number * kGeometryTileSize,
                           std::min((number + 1) * kGeometryTileSize, size)};
    return std::pair(number, shift_range(cells, -axis.geometry_offset));
  };
  for (std::int64_t row = rows.begin; row < rows.end;) {
    const auto [tile_row, tile_rows] = find_tile(*grid.lat, header.row_count, row);
    for (std::int64_t column = columns.begin; column < columns.end;) {
      const auto [tile_column, tile_columns] = find_tile(*grid.lon, header.column_count, column);
      visitor(TileWindow{tile_row * tile_column_count + tile_column,
                         intersect_ranges(rows, tile_rows), intersect_ranges(columns, tile_columns),
                         tile_rows, tile_columns});
      column = tile_columns.end;
    }
    row = tile_rows.end;
  }
}

template <typename Visitor>
void visit_tiles(const Grid& grid, const Visitor& visitor) {
  visit_tiles(grid, {0, grid.lat->size()}, {0, grid.lon->size()}, visitor);
}

/// Writes a stored field of the cells of a rectangle, with rows `row_stride` elements apart.
void read_geometry_field(const Grid& grid, GeometryField field, IndexRange rows, IndexRange columns,
                         std::int64_t row_stride, std::span<double> values);

/// For each row, disjoint ranges of columns in ascending order.
using CellRanges = std::vector<std::vector<IndexRange>>;

enum class Containment : std::uint8_t { outside, partial, inside };

/// Returns the cells whose centre satisfies `contains_position(lat, lon)`. That is called only for
/// the tiles whose centres `classify_extent` has just found to be Containment::partial.
[[nodiscard]] CellRanges select_cells(
    const Grid& grid, const std::function<Containment(const GeographicExtent&)>& classify_extent,
    const std::function<bool(double lat, double lon)>& contains_position);

/// Returns the bounds `lat` and `lon` of `box`, without any tolerance.
[[nodiscard]] GeographicExtent get_box_extent(const Box& box);

/// Returns the cells whose centre lies within the bounds `lat` and `lon` of `box`.
[[nodiscard]] CellRanges select_box_cells(const Grid& grid, const Box& box);

/// Returns the cells without GeometryField::is_excluded.
[[nodiscard]] CellRanges select_distinct_cells(const Grid& grid);

/// Returns the smallest rectangle that contains `cells`. Its `time` is empty.
[[nodiscard]] Region find_enclosing_rectangle(const CellRanges& cells);

/// Selects the rows and columns of `rectangle`, with all steps and levels.
[[nodiscard]] Result<Selection> select_rectangle(const Grid& grid, const Region& rectangle);

/// Returns an extent that contains the centres of all cells, to the precision of a tile.
[[nodiscard]] GeographicExtent find_centre_extent(const Grid& grid);

/// Returns HorizontalGeometry::get_bytes(), without the tiles that `grid` does not use.
[[nodiscard]] std::string serialize_used_tiles(const Grid& grid, std::size_t spare_bytes = 0);

/// Returns ErrorCode::invalid_argument unless the axes y and x come together, and lie within a
/// geometry.
[[nodiscard]] Status validate_geometry(const Grid& grid);

/// Returns ErrorCode::invalid_argument if only one grid is native, or if their cells have other
/// positions.
[[nodiscard]] Status check_same_geometry(const Grid& expected, const Grid& actual);

/// Returns whether two positions differ by at most `tolerance` degrees of arc, or are both absent.
[[nodiscard]] bool are_positions_equal(double first_lat, double first_lon, double second_lat,
                                       double second_lon, double tolerance);

}  // namespace nearcut
