#include "filters/geometry/cell_shapes.h"

#include <algorithm>

#include "grid/axis_factory.h"
#include "stream/planning_monitor.h"

namespace nearcut {
namespace {

/// Adds the northernmost or southernmost point of the edge, if it lies between the ends.
void add_edge_bulge(Vector3 start, Vector3 end, GeographicExtent& extent) {
  const Vector3 normal = compute_cross_product(start, end - start);
  const double start_slope = compute_cross_product(normal, start).z;
  if (start_slope * compute_cross_product(normal, end).z < 0) {
    const double lat = std::copysign(90 - std::abs(compute_latitude(normal)), start_slope);
    extent.south = std::min(extent.south, lat);
    extent.north = std::max(extent.north, lat);
  }
}

/// Returns the cells of `ranges` in `columns`.
std::vector<IndexRange> clip_ranges(const std::vector<IndexRange>& ranges, IndexRange columns) {
  std::vector<IndexRange> clipped;
  for (auto range = std::ranges::upper_bound(ranges, columns.begin, {}, &IndexRange::end);
       range != ranges.end() && range->begin < columns.end; ++range) {
    clipped.push_back(intersect_ranges(*range, columns));
  }
  return clipped;
}

/// Omits the excluded cells.
GeographicExtent find_cell_extent(const Grid& grid, const CellRanges& cells) {
  const HorizontalGeometry& geometry = get_geometry(grid);
  std::vector<GeographicExtent> extents;
  std::vector<TileWindow> partial_windows;
  visit_tiles(grid, [&](const TileWindow& window) {
    std::int64_t cell_count = 0;
    for (std::int64_t row = window.rows.begin; row < window.rows.end; ++row) {
      for (const IndexRange range : clip_ranges(cells[row], window.columns)) {
        cell_count += range.size();
      }
    }
    if (cell_count == window.tile_rows.size() * window.tile_columns.size()) {
      extents.push_back(geometry.get_cell_extent(window.tile_index));
    } else if (cell_count > 0) {
      partial_windows.push_back(window);
    }
  });
  const auto shapes = std::make_unique<TileShapes>();
  for (const TileWindow& window : partial_windows) {
    poll_planning_interruption();
    shapes->load_tile(grid, window);
    std::vector<GeographicExtent> cell_extents;
    for (std::int64_t row = window.rows.begin; row < window.rows.end; ++row) {
      for (const IndexRange range : clip_ranges(cells[row], window.columns)) {
        for (std::int64_t column = range.begin; column < range.end; ++column) {
          if (!shapes->is_excluded(row, column)) {
            cell_extents.push_back(compute_cell_extent(shapes->get_corners(row, column)));
          }
        }
      }
    }
    extents.push_back(unite_extents(std::move(cell_extents)));
  }
  return unite_extents(std::move(extents));
}

}  // namespace

void TileShapes::load_tile(const Grid& grid, const TileWindow& window) {
  const HorizontalGeometry& geometry = get_geometry(grid);
  window_ = window;
  has_areas_ = geometry.decode_cells(window.tile_index, GeometryField::area, areas_);
  has_excluded_cells_ =
      geometry.decode_cells(window.tile_index, GeometryField::is_excluded, is_excluded_);
  geometry.decode_corners(window.tile_index, corners_);
  const std::int64_t vertex_count = corners_.get_vertex_count();
  for (std::int64_t index = 0; index < vertex_count; ++index) {
    vertices_[index] = make_unit_vector(corners_.lat[index], corners_.lon[index]);
  }
}

Quadrilateral TileShapes::get_corners(std::int64_t row, std::int64_t column) const {
  const auto [first, second, third, fourth] = list_vertices(row, column);
  return {vertices_[first], vertices_[second], vertices_[third], vertices_[fourth]};
}

std::array<double, kCornerCount> TileShapes::get_corner_longitudes(std::int64_t row,
                                                                   std::int64_t column) const {
  const auto [first, second, third, fourth] = list_vertices(row, column);
  return {corners_.lon[first], corners_.lon[second], corners_.lon[third], corners_.lon[fourth]};
}

double TileShapes::get_area(std::int64_t row, std::int64_t column) const {
  return has_areas_ ? areas_[window_.get_cell_index(row, column)]
                    : kEarthRadiusKilometres * kEarthRadiusKilometres *
                          std::abs(compute_signed_area(get_corners(row, column)));
}

GeographicExtent compute_cell_extent(const Quadrilateral& corners) {
  GeographicExtent extent{.west = HUGE_VAL, .east = -HUGE_VAL};
  std::optional<double> first_lon;
  double lon = 0;
  for (std::size_t index = 0; index < corners.size(); ++index) {
    const double lat = compute_latitude(corners[index]);
    extent.south = std::min(extent.south, lat);
    extent.north = std::max(extent.north, lat);
    add_edge_bulge(corners[index], corners[(index + 1) % corners.size()], extent);
    if (!is_at_pole(corners[index])) {
      lon = wrap_longitude(compute_longitude(corners[index]), first_lon ? lon - 180 : -180);
      first_lon = first_lon.value_or(lon);
      extent.west = std::min(extent.west, lon);
      extent.east = std::max(extent.east, lon);
    }
  }
  // The longitudes wind around a pole, or jump at an edge that passes through it.
  if (!first_lon || extent.east - extent.west > 179) {
    (extent.north > -extent.south ? extent.north : extent.south) =
        extent.north > -extent.south ? 90 : -90;
    extent.west = -180;
    extent.east = 180;
  }
  return extent;
}

Result<Grid> make_enclosing_grid(const Grid& grid, const Box& box) {
  const GeometryHeader& header = get_geometry(grid).get_header();
  const GeographicExtent extent = find_cell_extent(grid, select_box_cells(grid, box));
  if (extent.empty()) {
    return make_error(ErrorCode::invalid_argument,
                      "empty selection: every selected cell repeats another cell of the grid");
  }
  const double width = extent.east - extent.west;
  const bool is_whole_circle = width >= kFullCircle - 2 * header.tolerance;
  const double first_longitude = box.lon ? box.lon->front() : header.first_longitude;
  // Cells extend beyond the bounds of their centres.
  const double inner_lon = extent.west + width * (box.lon ? 0.5 : 0.25);
  const double west =
      is_whole_circle
          ? first_longitude
          : extent.west - kFullCircle * std::floor((inner_lon - first_longitude) / kFullCircle);
  const auto make_cell = [](double lower, double upper) {
    return Axis{.values = {(lower + upper) / 2}, .lower_bounds = {lower}, .upper_bounds = {upper}};
  };
  Axis lon = make_longitude_axis(make_cell(west, west + (is_whole_circle ? kFullCircle : width)));
  lon.is_periodic = is_whole_circle;
  return Grid{grid.calendar, grid.time, grid.level,
              std::make_shared<Axis>(make_latitude_axis(make_cell(extent.south, extent.north))),
              std::make_shared<Axis>(std::move(lon))};
}

}  // namespace nearcut
