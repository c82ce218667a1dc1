#include "filters/geometry/cell_search.h"

#include <algorithm>
#include <numeric>

#include "stream/planning_monitor.h"

namespace nearcut {
namespace {

/// A position can lie in one cell and be nearer to the centre of a smaller one. The search reaches
/// this many times as far as a cell's corners.
constexpr double kReachFactor = 2;

bool is_in_triangle(const std::array<Vector3, 3>& corners, Vector3 position, double tolerance) {
  const double sign = compute_orientation(corners[0], corners[1], corners[2]) < 0 ? -1 : 1;
  for (std::size_t index = 0; index < corners.size(); ++index) {
    const Vector3 start = corners[index];
    const Vector3 end = corners[(index + 1) % corners.size()];
    if (sign * compute_orientation(start, end, position) <
        -tolerance * std::sqrt(compute_squared_distance(start, end))) {
      return false;
    }
  }
  return true;
}

}  // namespace

GeographicExtent get_search_extent(const Grid& grid, const TileWindow& window) {
  GeographicExtent extent = get_geometry(grid).get_cell_extent(window.tile_index);
  if (extent.empty()) {
    return extent;
  }
  const double polar_distance = 90 - std::max(extent.north, -extent.south);
  const double height = extent.north - extent.south;
  const double width =
      (extent.east - extent.west) * std::min(1.0, (polar_distance + height) * kRadiansPerDegree);
  const double margin =
      kReachFactor * (height + width) /
      static_cast<double>(std::max(window.tile_rows.size(), window.tile_columns.size()));
  const double lon_margin =
      polar_distance > margin ? std::min(180.0, margin * 90 / (polar_distance - margin)) : 180;
  const GeographicExtent widened = widen_extent(extent, lon_margin);
  return {extent.south - margin, extent.north + margin, widened.west, widened.east};
}

void TileSearch::load_tile(const Grid& grid, const TileWindow& window) {
  const HorizontalGeometry& geometry = get_geometry(grid);
  window_ = window;
  tolerance_ = geometry.get_header().tolerance * kRadiansPerDegree;
  shapes_.load_tile(grid, window);
  geometry.decode_cells(window.tile_index, GeometryField::lat, lat_);
  geometry.decode_cells(window.tile_index, GeometryField::lon, lon_);
  block_count_ = 0;
  for (std::int64_t row = window.tile_rows.begin; row < window.rows.end; row += kBlockSize) {
    for (std::int64_t column = window.tile_columns.begin; column < window.columns.end;
         column += kBlockSize) {
      add_block(intersect_ranges({row, row + kBlockSize}, window.rows),
                intersect_ranges({column, column + kBlockSize}, window.columns));
    }
  }
}

void TileSearch::add_block(IndexRange rows, IndexRange columns) {
  Vector3 sum;
  double max_squared_radius = -1;
  for (std::int64_t row = rows.begin; row < rows.end; ++row) {
    for (std::int64_t column = columns.begin; column < columns.end; ++column) {
      const std::int64_t cell = window_.get_cell_index(row, column);
      if (shapes_.is_excluded(row, column)) {
        centres_[cell] = {kNan, kNan, kNan};
        squared_radii_[cell] = 0;
        continue;
      }
      centres_[cell] = make_unit_vector(lat_[cell], lon_[cell]);
      sum = sum + centres_[cell];
      double squared_radius = 0;
      for (const Vector3 corner : shapes_.get_corners(row, column)) {
        squared_radius = std::max(squared_radius, compute_squared_distance(corner, centres_[cell]));
      }
      const double radius = std::sqrt(squared_radius) + tolerance_;
      squared_radii_[cell] = radius * radius;
      max_squared_radius = std::max(max_squared_radius, squared_radii_[cell]);
    }
  }
  if (max_squared_radius < 0) {
    return;
  }
  const Vector3 centre = 1 / static_cast<double>(rows.size() * columns.size()) * sum;
  double squared_distance = 0;
  for (std::int64_t row = rows.begin; row < rows.end; ++row) {
    for (std::int64_t column = columns.begin; column < columns.end; ++column) {
      squared_distance =
          std::max(squared_distance,
                   compute_squared_distance(centres_[window_.get_cell_index(row, column)], centre));
    }
  }
  const double radius = std::sqrt(squared_distance) + kReachFactor * std::sqrt(max_squared_radius);
  blocks_[block_count_++] = {rows, columns, centre, radius * radius};
}

bool TileSearch::contains_position(std::int64_t row, std::int64_t column, Vector3 position) const {
  const auto [first, second, third, fourth] = shapes_.get_corners(row, column);
  return is_in_triangle({first, second, third}, position, tolerance_) ||
         is_in_triangle({first, third, fourth}, position, tolerance_);
}

void TileSearch::update_nearest(Vector3 position, NearestCell& nearest) const {
  for (const Block& block : std::span(blocks_).first(block_count_)) {
    if (compute_squared_distance(position, block.centre) > block.squared_radius) {
      continue;
    }
    for (std::int64_t row = block.rows.begin; row < block.rows.end; ++row) {
      for (std::int64_t column = block.columns.begin; column < block.columns.end; ++column) {
        const std::int64_t cell = window_.get_cell_index(row, column);
        const double squared_distance = compute_squared_distance(position, centres_[cell]);
        if (squared_distance < nearest.squared_distance) {
          nearest = {squared_distance, static_cast<std::int32_t>(row),
                     static_cast<std::int32_t>(column), nearest.is_found};
        }
        if (squared_distance <= squared_radii_[cell] && !nearest.is_found) {
          nearest.is_found = contains_position(row, column, position);
        }
      }
    }
  }
}

std::vector<LocatedCell> locate_positions(const Grid& grid, std::span<const double> lat,
                                          std::span<const double> lon) {
  std::vector<std::uint32_t> order(lat.size());
  std::iota(order.begin(), order.end(), 0);
  std::erase_if(order, [&](std::uint32_t index) { return std::isnan(lat[index] + lon[index]); });
  const auto get_latitude = [&](std::uint32_t index) { return lat[index]; };
  std::ranges::sort(order, {}, get_latitude);
  std::vector<LocatedCell> cells(lat.size());
  const auto search = std::make_unique<TileSearch>();
  visit_tiles(grid, [&](const TileWindow& window) {
    poll_planning_interruption();
    const GeographicExtent extent = get_search_extent(grid, window);
    bool is_loaded = false;
    for (auto index = std::ranges::lower_bound(order, extent.south, {}, get_latitude);
         index != order.end() && lat[*index] <= extent.north; ++index) {
      if (!extent.contains_position(lat[*index], lon[*index])) {
        continue;
      }
      if (!std::exchange(is_loaded, true)) {
        search->load_tile(grid, window);
      }
      LocatedCell& located = cells[*index];
      const double previous_distance = located.cell.squared_distance;
      search->update_nearest(make_unit_vector(lat[*index], lon[*index]), located.cell);
      if (located.cell.squared_distance < previous_distance) {
        std::tie(located.lat, located.lon) = search->get_centre(located.cell);
      }
    }
  });
  return cells;
}

}  // namespace nearcut
