#pragma once

#include <span>
#include <vector>

#include "filters/geometry/cell_shapes.h"

// Finds the cell of a native grid whose centre is nearest to a position on the sphere.

namespace nearcut {

struct NearestCell {
  double squared_distance = kInfinity;
  std::int32_t row = 0;
  std::int32_t column = 0;
  /// True if the position lies in any cell. Otherwise it is outside the grid, and has no cell.
  bool is_found = false;
};

/// Returns the extent of the positions that TileSearch::update_nearest() can change for a tile.
[[nodiscard]] GeographicExtent get_search_extent(const Grid& grid, const TileWindow& window);

class TileSearch {
 public:
  void load_tile(const Grid& grid, const TileWindow& window);

  /// Of equally near cells, `nearest` keeps the first that it is given.
  void update_nearest(Vector3 position, NearestCell& nearest) const;

  /// Returns the latitude and the longitude of a cell of the tile.
  [[nodiscard]] std::pair<double, double> get_centre(const NearestCell& cell) const {
    const std::int64_t index = window_.get_cell_index(cell.row, cell.column);
    return {lat_[index], lon_[index]};
  }

 private:
  static constexpr std::int64_t kBlockSize = 8;

  struct Block {
    IndexRange rows;
    IndexRange columns;
    Vector3 centre;
    /// Reaches all positions whose nearest cell may be in the block.
    double squared_radius = 0;
  };

  void add_block(IndexRange rows, IndexRange columns);
  [[nodiscard]] bool contains_position(std::int64_t row, std::int64_t column,
                                       Vector3 position) const;

  TileWindow window_;
  /// In radians.
  double tolerance_ = 0;
  TileShapes shapes_;
  std::array<double, kGeometryTileCellCount> lat_;
  std::array<double, kGeometryTileCellCount> lon_;
  /// NaN for an excluded cell.
  std::array<Vector3, kGeometryTileCellCount> centres_;
  /// The distance to the farthest corner, squared.
  std::array<double, kGeometryTileCellCount> squared_radii_;
  std::array<Block, kGeometryTileCellCount / (kBlockSize * kBlockSize)> blocks_;
  std::size_t block_count_ = 0;
};

struct LocatedCell {
  NearestCell cell;
  /// Its centre.
  double lat = 0;
  double lon = 0;
};

/// `lat` and `lon` have the same size. For planning: it polls for interruption.
[[nodiscard]] std::vector<LocatedCell> locate_positions(const Grid& grid,
                                                        std::span<const double> lat,
                                                        std::span<const double> lon);

}  // namespace nearcut
