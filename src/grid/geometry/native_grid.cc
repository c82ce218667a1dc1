#include "grid/geometry/native_grid.h"

#include <algorithm>
#include <numbers>

namespace nearcut {
namespace {

void append_range(IndexRange range, std::vector<IndexRange>& ranges) {
  if (ranges.empty() || ranges.back().end < range.begin) {
    ranges.push_back(range);
  }
  ranges.back().end = range.end;
}

void append_window(const TileWindow& window, CellRanges& cells) {
  for (std::int64_t row = window.rows.begin; row < window.rows.end; ++row) {
    append_range(window.columns, cells[row]);
  }
}

/// `is_selected` takes the result of TileWindow::get_cell_index().
template <typename Predicate>
void append_cells(const TileWindow& window, const Predicate& is_selected, CellRanges& cells) {
  for (std::int64_t row = window.rows.begin; row < window.rows.end; ++row) {
    for (std::int64_t column = window.columns.begin; column < window.columns.end; ++column) {
      if (is_selected(window.get_cell_index(row, column))) {
        append_range({column, column + 1}, cells[row]);
      }
    }
  }
}

bool have_same_tile(const Grid& expected, const TileWindow& window, const Grid& actual) {
  const auto get_cells = [](const Grid& grid) {
    const GeometryHeader& header = get_geometry(grid).get_header();
    return std::array{header.row_count, header.column_count, grid.lat->geometry_offset,
                      grid.lon->geometry_offset};
  };
  const auto get_positions = [&](const Grid& grid) {
    std::vector<ByteSpan> fields = get_geometry(grid).get_tile(window.tile_index).fields;
    fields.resize(2);
    return std::pair(as_string_view(fields[0]), as_string_view(fields[1]));
  };
  return get_cells(expected) == get_cells(actual) &&
         get_positions(expected) == get_positions(actual);
}

Status compare_positions(const Grid& expected, const TileWindow& window, const Grid& actual) {
  const auto read_field = [&](const Grid& grid, GeometryField field) {
    std::vector<double> values(window.rows.size() * window.columns.size());
    read_geometry_field(grid, field, window.rows, window.columns, window.columns.size(), values);
    return values;
  };
  const std::array lat = {read_field(expected, GeometryField::lat),
                          read_field(actual, GeometryField::lat)};
  const std::array lon = {read_field(expected, GeometryField::lon),
                          read_field(actual, GeometryField::lon)};
  const double tolerance = std::max(get_geometry(expected).get_header().tolerance,
                                    get_geometry(actual).get_header().tolerance);
  for (std::int64_t index = 0; index < std::ssize(lat[0]); ++index) {
    if (!are_positions_equal(lat[0][index], lon[0][index], lat[1][index], lon[1][index],
                             tolerance)) {
      return make_error(
          ErrorCode::invalid_argument,
          "the cell in row {} and column {} is at lat {:.7g}, lon {:.7g} and at lat {:.7g}, lon "
          "{:.7g}",
          window.rows.begin + index / window.columns.size(),
          window.columns.begin + index % window.columns.size(), lat[0][index], lon[0][index],
          lat[1][index], lon[1][index]);
    }
  }
  return {};
}

}  // namespace

void read_geometry_field(const Grid& grid, GeometryField field, IndexRange rows, IndexRange columns,
                         std::int64_t row_stride, std::span<double> values) {
  std::vector<double> tile_values(kGeometryTileCellCount);
  visit_tiles(grid, rows, columns, [&](const TileWindow& window) {
    if (!get_geometry(grid).decode_cells(window.tile_index, field, tile_values)) {
      std::ranges::fill(tile_values, 0);
    }
    for (std::int64_t row = window.rows.begin; row < window.rows.end; ++row) {
      std::copy_n(&tile_values[window.get_cell_index(row, window.columns.begin)],
                  window.columns.size(),
                  &values[(row - rows.begin) * row_stride + window.columns.begin - columns.begin]);
    }
  });
}

CellRanges select_cells(const Grid& grid,
                        const std::function<Containment(const GeographicExtent&)>& classify_extent,
                        const std::function<bool(double lat, double lon)>& contains_position) {
  const HorizontalGeometry& geometry = get_geometry(grid);
  CellRanges cells(grid.lat->size());
  std::vector<double> lat(kGeometryTileCellCount);
  std::vector<double> lon(kGeometryTileCellCount);
  visit_tiles(grid, [&](const TileWindow& window) {
    const GeometryTile tile = geometry.get_tile(window.tile_index);
    const Containment containment =
        tile.centres.empty() ? Containment::outside : classify_extent(tile.centres);
    if (containment == Containment::outside) {
      return;
    }
    const bool is_inside = containment == Containment::inside;
    if (is_inside && !geometry.decode_cells(window.tile_index, GeometryField::is_excluded, lat)) {
      append_window(window, cells);
      return;
    }
    geometry.decode_cells(window.tile_index, GeometryField::lat, lat);
    geometry.decode_cells(window.tile_index, GeometryField::lon, lon);
    const auto is_selected = [&](std::int64_t cell) {
      return !std::isnan(lat[cell]) && (is_inside || contains_position(lat[cell], lon[cell]));
    };
    append_cells(window, is_selected, cells);
  });
  return cells;
}

GeographicExtent get_box_extent(const Box& box) {
  GeographicExtent extent{-90, 90, -180, 180};
  if (box.lat) {
    std::tie(extent.south, extent.north) = std::minmax(box.lat->front(), box.lat->back());
  }
  if (box.lon) {
    const auto [west, east] = *box.lon;
    const bool is_whole_circle = east - west >= kFullCircle || west - east == kFullCircle;
    extent.west = west;
    extent.east = is_whole_circle ? west + kFullCircle : wrap_longitude(east, west);
  }
  return extent;
}

CellRanges select_box_cells(const Grid& grid, const Box& box) {
  const double tolerance = get_geometry(grid).get_header().tolerance;
  const GeographicExtent extent = widen_extent(get_box_extent(box), tolerance);
  // A pole has every longitude.
  const auto contains_pole = [&](double south, double north) {
    return (north >= 90 - tolerance && extent.north >= 90) ||
           (south <= tolerance - 90 && extent.south <= -90);
  };
  return select_cells(
      grid,
      [&](const GeographicExtent& centres) {
        if (extent.contains_extent(centres)) {
          return Containment::inside;
        }
        return extent.overlaps_extent(centres) || contains_pole(centres.south, centres.north)
                   ? Containment::partial
                   : Containment::outside;
      },
      [&](double lat, double lon) {
        return extent.contains_position(lat, lon) || contains_pole(lat, lat);
      });
}

CellRanges select_distinct_cells(const Grid& grid) {
  CellRanges cells(grid.lat->size());
  std::vector<double> is_excluded(kGeometryTileCellCount);
  visit_tiles(grid, [&](const TileWindow& window) {
    if (get_geometry(grid).decode_cells(window.tile_index, GeometryField::is_excluded,
                                        is_excluded)) {
      append_cells(window, [&](std::int64_t cell) { return is_excluded[cell] == 0; }, cells);
    } else {
      append_window(window, cells);
    }
  });
  return cells;
}

Region find_enclosing_rectangle(const CellRanges& cells) {
  std::optional<Region> rectangle;
  for (std::int64_t row = 0; row < std::ssize(cells); ++row) {
    if (!cells[row].empty()) {
      rectangle = extend_bounds(
          rectangle,
          {.lat = {row, row + 1}, .lon = {cells[row].front().begin, cells[row].back().end}});
    }
  }
  return rectangle.value_or(Region());
}

Result<Selection> select_rectangle(const Grid& grid, const Region& rectangle) {
  const auto get_bounds = [](const Axis& axis, IndexRange range) {
    return std::array{axis.values[range.begin], axis.values[range.end - 1]};
  };
  return select_box(grid, {.result_axes = {{AxisKind::y, get_bounds(*grid.lat, rectangle.lat)},
                                           {AxisKind::x, get_bounds(*grid.lon, rectangle.lon)}}});
}

GeographicExtent find_centre_extent(const Grid& grid) {
  std::vector<GeographicExtent> extents;
  visit_tiles(grid, [&](const TileWindow& window) {
    extents.push_back(get_geometry(grid).get_tile(window.tile_index).centres);
  });
  return unite_extents(std::move(extents));
}

std::string serialize_used_tiles(const Grid& grid, std::size_t spare_bytes) {
  const HorizontalGeometry& geometry = get_geometry(grid);
  std::vector<GeometryTile> tiles(
      divide_rounding_up(geometry.get_header().row_count, kGeometryTileSize) *
      geometry.get_tile_column_count());
  visit_tiles(grid, [&](const TileWindow& window) {
    tiles[window.tile_index] = geometry.get_tile(window.tile_index);
  });
  return serialize_geometry(geometry.get_header(), tiles, spare_bytes);
}

Status validate_geometry(const Grid& grid) {
  if (!has_geometry(grid) && !has_kind(*grid.lat, AxisKind::y) &&
      !has_kind(*grid.lon, AxisKind::x)) {
    return {};
  }
  const auto is_within = [](const Axis& axis, AxisKind kind, std::int64_t size) {
    return is_dimension_of_kind(axis, kind) && axis.geometry_offset >= 0 &&
           axis.geometry_offset <= size - axis.size();
  };
  if (!has_geometry(grid) ||
      !is_within(*grid.lat, AxisKind::y, get_geometry(grid).get_header().row_count) ||
      !is_within(*grid.lon, AxisKind::x, get_geometry(grid).get_header().column_count)) {
    return make_error(ErrorCode::invalid_argument,
                      "the axes '{}' and '{}' lack a geometry that has their {} x {} cells",
                      grid.lat->name, grid.lon->name, grid.lat->size(), grid.lon->size());
  }
  return {};
}

Status check_same_geometry(const Grid& expected, const Grid& actual) {
  if (!has_geometry(expected) && !has_geometry(actual)) {
    return {};
  }
  if (has_geometry(expected) != has_geometry(actual)) {
    return make_error(ErrorCode::invalid_argument, "the dimensions are {} and {}",
                      format_dimension_names(expected), format_dimension_names(actual));
  }
  if (expected.lat->size() != actual.lat->size() || expected.lon->size() != actual.lon->size()) {
    return make_error(ErrorCode::invalid_argument, "the grids have {} x {} and {} x {} cells",
                      expected.lat->size(), expected.lon->size(), actual.lat->size(),
                      actual.lon->size());
  }
  Status status;
  visit_tiles(expected, [&](const TileWindow& window) {
    if (status && !have_same_tile(expected, window, actual)) {
      status = compare_positions(expected, window, actual);
    }
  });
  return status;
}

bool are_positions_equal(double first_lat, double first_lon, double second_lat, double second_lon,
                         double tolerance) {
  if (std::isnan(first_lat) || std::isnan(second_lat)) {
    return std::isnan(first_lat) == std::isnan(second_lat);
  }
  // At least the cosine of the latitude, without a call of libm.
  const double lon_scale = std::min(1.0, (90 - std::abs(first_lat)) * std::numbers::pi / 180);
  return std::abs(first_lat - second_lat) <= tolerance &&
         std::abs(wrap_longitude(first_lon - second_lon, -180)) * lon_scale <= tolerance;
}

}  // namespace nearcut
