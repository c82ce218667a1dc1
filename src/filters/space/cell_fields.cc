#include "filters/space/cell_fields.h"

#include <algorithm>

#include "filters/geometry/cell_shapes.h"
#include "filters/regrid/axis_weights.h"
#include "stream/buffer.h"

namespace nearcut {
namespace {

/// Returns the values of the axis `kind`, or of the coordinate of that name along a list of
/// positions.
const std::vector<double>* find_coordinates(const Grid& grid, AxisKind kind) {
  if (const Axis& axis = kind == AxisKind::lat ? *grid.lat : *grid.lon;
      is_dimension_of_kind(axis, kind)) {
    return &axis.values;
  }
  const auto& coordinates = grid.lon->auxiliary_coordinates;
  const auto entry =
      std::ranges::find(coordinates, get_axis_name(kind), &AuxiliaryCoordinate::name);
  return entry == coordinates.end() ? nullptr : &entry->values;
}

void write_corner_areas(const Grid& grid, const Region& region, std::span<double> values) {
  const auto shapes = std::make_unique_for_overwrite<TileShapes>();
  const std::int64_t stride = get_row_stride(region.lon.size());
  visit_tiles(grid, region.lat, region.lon, [&](const TileWindow& window) {
    shapes->load_tile(grid, window);
    for (std::int64_t row = window.rows.begin; row < window.rows.end; ++row) {
      for (std::int64_t column = window.columns.begin; column < window.columns.end; ++column) {
        values[(row - region.lat.begin) * stride + column - region.lon.begin] =
            shapes->get_area(row, column);
      }
    }
  });
}

void write_row(const Grid& grid, CellField field, std::int64_t row, IndexRange columns,
               std::span<double> values) {
  if (field == CellField::lat && grid.lat->is_dimension) {
    std::fill_n(values.begin(), columns.size(), grid.lat->values[row]);
    return;
  }
  const std::vector<double>* coordinates =
      find_coordinates(grid, field == CellField::lat ? AxisKind::lat : AxisKind::lon);
  const double row_factor = field == CellField::area ? compute_row_area_factor(*grid.lat, row) : 0;
  for (std::int64_t offset = 0; offset < columns.size(); ++offset) {
    const std::int64_t column = wrap_index(columns.begin + offset, grid.lon->size());
    values[offset] = field == CellField::area
                         ? row_factor * compute_column_area_factor(*grid.lon, column)
                         : (*coordinates)[column];
  }
}

}  // namespace

bool has_cell_field(const Grid& grid, CellField field) {
  if (field == CellField::area) {
    return has_geometry(grid) || (is_dimension_of_kind(*grid.lat, AxisKind::lat) &&
                                  is_dimension_of_kind(*grid.lon, AxisKind::lon));
  }
  return has_geometry(grid) ||
         find_coordinates(grid, field == CellField::lat ? AxisKind::lat : AxisKind::lon) != nullptr;
}

void write_cell_field(const Grid& grid, CellField field, const Region& region,
                      std::span<double> values) {
  const std::int64_t stride = get_row_stride(region.lon.size());
  std::fill_n(values.begin(), region.lat.size() * stride, 0);
  if (!has_geometry(grid)) {
    for (std::int64_t row = region.lat.begin; row < region.lat.end; ++row) {
      write_row(grid, field, row, region.lon, values.subspan((row - region.lat.begin) * stride));
    }
  } else if (field == CellField::area && get_geometry(grid).get_header().has_areas == 0) {
    write_corner_areas(grid, region, values);
  } else {
    constexpr std::array kStoredFields = {GeometryField::lat, GeometryField::lon,
                                          GeometryField::area};
    read_geometry_field(grid, kStoredFields[static_cast<std::size_t>(field)], region.lat,
                        region.lon, stride, values);
  }
}

double compute_row_area_factor(const Axis& lat, std::int64_t index) {
  return kEarthRadiusKilometres * kEarthRadiusKilometres * kRadiansPerDegree *
         compute_interval_weight(lat, lat.lower_bounds[index], lat.upper_bounds[index]);
}

double compute_column_area_factor(const Axis& lon, std::int64_t index) {
  return compute_interval_weight(lon, lon.lower_bounds[index], lon.upper_bounds[index]);
}

}  // namespace nearcut
