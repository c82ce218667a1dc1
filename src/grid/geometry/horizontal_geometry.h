#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "grid/geometry/extent.h"
#include "grid/geometry/field_codec.h"
#include "grid/grid.h"
#include "grid/region.h"

namespace nearcut {

/// The rows and the columns of a tile.
inline constexpr std::int64_t kGeometryTileSize = 64;
inline constexpr std::size_t kGeometryTileCellCount = kGeometryTileSize * kGeometryTileSize;
inline constexpr std::size_t kCornerCount = 4;
inline constexpr std::size_t kGeometryTileEntryBytes = 120;
/// Leaves room for the rest of a dataset's header in one blob.
inline constexpr std::size_t kMaxGeometryBytes = 12 * kMebibyte;

/// The fields of a tile that have one value per cell, in their stored order.
enum class GeometryField : std::uint8_t {
  /// Of the centre, in degrees. Both are NaN for a cell without a position.
  lat,
  lon,
  /// In km2. Absent unless GeometryHeader::has_areas.
  area,
  /// 1 for a cell that no spatial statistic may count, because it repeats another one or has no
  /// position. Absent from a tile without such cells.
  is_excluded,
};
inline constexpr std::size_t kGeometryFieldCount = 4;

struct GeometryHeader {
  std::int64_t row_count = 0;
  std::int64_t column_count = 0;
  /// The distance in degrees below which two latitudes or longitudes are equal.
  double tolerance = 0;
  /// The start of the convention of the centres' longitudes: -180 or 0.
  double first_longitude = 0;
  /// The unit of the stored areas, in km2.
  double area_scale = 1;
  /// These are 0 or 1. Without stored areas, a cell has that of its corners on the sphere.
  std::uint8_t has_areas = 0;
  std::uint8_t has_excluded_cells = 0;
  std::uint8_t has_float32_centres = 0;
  std::array<std::uint8_t, 5> reserved = {};
};

struct GeometryTile {
  GeographicExtent centres;
  /// Of the cells that are not excluded.
  GeographicExtent cells;
  /// The encoded GeometryFields, and then the latitudes and longitudes of either the vertices that
  /// the cells share, or of each of their four corners. An absent field is empty.
  std::vector<ByteSpan> fields;
};

/// The corners of the cells of a tile, in degrees.
struct TileCorners {
  FieldShape shape;
  bool has_shared_vertices = false;
  std::array<double, kCornerCount * kGeometryTileCellCount> lat;
  std::array<double, kCornerCount * kGeometryTileCellCount> lon;

  [[nodiscard]] std::int64_t get_vertex_count() const;
  /// Returns the indices in `lat` and `lon`, in their order around the cell.
  [[nodiscard]] std::array<std::int64_t, kCornerCount> list_vertices(std::int64_t row,
                                                                     std::int64_t column) const;
};

/// The positions, corners and areas of the cells of a projected, rotated or curvilinear grid, in
/// compressed tiles (docs/internals/grid-geometry.md). Immutable.
class HorizontalGeometry {
 public:
  /// Returns ErrorCode::invalid_argument if `bytes` is no result of serialize_geometry().
  [[nodiscard]] static Result<std::shared_ptr<const HorizontalGeometry>> parse(
      std::string bytes, Attributes grid_mapping);

  [[nodiscard]] const GeometryHeader& get_header() const { return header_; }
  [[nodiscard]] const std::string& get_bytes() const { return bytes_; }
  /// Returns the attributes of the CF grid mapping, or none for a curvilinear grid.
  [[nodiscard]] const Attributes& get_grid_mapping() const { return grid_mapping_; }

  /// Tiles are numbered in row-major order.
  [[nodiscard]] std::int64_t get_tile_column_count() const;
  [[nodiscard]] FieldShape get_tile_shape(std::int64_t tile_index) const;
  [[nodiscard]] GeometryTile get_tile(std::int64_t tile_index) const;
  [[nodiscard]] GeographicExtent get_cell_extent(std::int64_t tile_index) const;

  /// Writes the tile's cells in row-major order. Returns false if the field is absent.
  bool decode_cells(std::int64_t tile_index, GeometryField field, std::span<double> values) const;
  void decode_corners(std::int64_t tile_index, TileCorners& corners) const;

 private:
  GeometryHeader header_;
  std::string bytes_;
  Attributes grid_mapping_;
};

/// `tiles` has one element per tile. One without fields stands for cells that are not needed. The
/// result has capacity for `spare_bytes` more.
[[nodiscard]] std::string serialize_geometry(const GeometryHeader& header,
                                             std::span<const GeometryTile> tiles,
                                             std::size_t spare_bytes = 0);

}  // namespace nearcut
