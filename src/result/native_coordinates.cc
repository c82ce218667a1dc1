#include "result/native_coordinates.h"

#include <algorithm>

#include "base/text.h"
#include "grid/geometry/native_grid.h"

namespace nearcut {
namespace {

/// Corners take 16 times the bytes of a float32 variable, so larger results omit them.
constexpr std::int64_t kMaxCellCountWithCorners = 2'000'000;

bool has_corners(const ResultVariable& coordinate) { return coordinate.name.ends_with("_bnds"); }

bool has_variable(const Schema& schema, std::string_view name) {
  return std::ranges::count(schema.variables, name, &StreamVariable::name) > 0;
}

void read_corners(const Grid& grid, bool is_latitude, IndexRange rows, IndexRange columns,
                  std::vector<double>& values) {
  const auto corners = std::make_unique<TileCorners>();
  visit_tiles(grid, rows, columns, [&](const TileWindow& window) {
    get_geometry(grid).decode_corners(window.tile_index, *corners);
    for (std::int64_t row = window.rows.begin; row < window.rows.end; ++row) {
      for (std::int64_t column = window.columns.begin; column < window.columns.end; ++column) {
        const std::int64_t cell = (row - rows.begin) * columns.size() + column - columns.begin;
        std::ranges::transform(corners->list_vertices(row - window.tile_rows.begin,
                                                      column - window.tile_columns.begin),
                               &values[cell * kCornerCount], [&](std::int64_t vertex) {
                                 return (is_latitude ? corners->lat : corners->lon)[vertex];
                               });
      }
    }
  });
}

}  // namespace

Axis name_native_axis(const Axis& axis, const Schema& schema) {
  const auto is_available = [&](const Axis& native) {
    const auto name = get_attribute<std::string>(native.attributes, kNativeDimensionAttribute);
    return check_portable_name(name, "dimension") && !has_variable(schema, name) &&
           !name.ends_with(kBoundsDimension) && name != kCornerDimension && name != kCellAreaName &&
           name != "crs" && (name == native.name || !find_axis_kind(name));
  };
  Axis result = axis;
  if (is_available(*schema.grid.lat) && is_available(*schema.grid.lon)) {
    result.name = get_attribute<std::string>(axis.attributes, kNativeDimensionAttribute);
  }
  result.attributes.erase(kNativeDimensionAttribute);
  if (axis.geometry->get_grid_mapping().empty()) {
    result.lower_bounds.clear();
    result.upper_bounds.clear();
  }
  return result;
}

void add_native_coordinates(const Schema& schema, ResultDescription& description) {
  const Grid& grid = schema.grid;
  const GeometryHeader& header = get_geometry(grid).get_header();
  description.native_grid = grid;
  const std::vector dimensions = {description.axes[kLatAxis].name, description.axes[kLonAxis].name};
  const DataType type = header.has_float32_centres != 0 ? DataType::float32 : DataType::float64;
  std::vector<ResultVariable>& coordinates = description.native_coordinates;
  coordinates = {
      {"lat", type, dimensions, {}, {{"standard_name", "latitude"}, {"units", "degrees_north"}}},
      {"lon", type, dimensions, {}, {{"standard_name", "longitude"}, {"units", "degrees_east"}}}};
  if (grid.lat->size() * grid.lon->size() <= kMaxCellCountWithCorners) {
    for (const std::size_t index : {0, 1}) {
      ResultVariable bounds{coordinates[index].name + "_bnds", type, dimensions};
      bounds.dimensions.emplace_back(kCornerDimension);
      coordinates[index].attributes["bounds"] = bounds.name;
      coordinates.push_back(std::move(bounds));
    }
  }
  if (header.has_areas != 0 && !has_variable(schema, kCellAreaName)) {
    coordinates.push_back(
        {std::string(kCellAreaName),
         DataType::float64,
         dimensions,
         {},
         {{"standard_name", "cell_area"}, {"units", "m2"}, {"coordinates", "lat lon"}}});
  }
}

bool is_native_coordinate(const ResultVariable& coordinate, const ResultDescription& description) {
  std::vector dimensions = {description.axes[kLatAxis].name, description.axes[kLonAxis].name};
  if (has_corners(coordinate)) {
    dimensions.emplace_back(kCornerDimension);
  }
  constexpr std::array<std::string_view, 5> kNames = {"lat", "lon", "lat_bnds", "lon_bnds",
                                                      kCellAreaName};
  return std::ranges::count(kNames, coordinate.name) > 0 && coordinate.dimensions == dimensions &&
         is_floating_point(coordinate.type);
}

std::vector<std::int64_t> get_native_shape(const ResultVariable& coordinate,
                                           const ResultDescription& description) {
  std::vector shape = {description.axes[kLatAxis].size(), description.axes[kLonAxis].size()};
  if (has_corners(coordinate)) {
    shape.push_back(kCornerCount);
  }
  return shape;
}

std::vector<double> read_native_coordinate(const ResultVariable& coordinate,
                                           const ResultDescription& description, IndexRange rows,
                                           IndexRange columns) {
  constexpr double kSquareMetresPerSquareKilometre = 1e6;
  const Grid grid = description.native_grid.value_or(Grid());
  const bool is_latitude = coordinate.name.starts_with("lat");
  std::vector<double> values(rows.size() * columns.size() *
                             (has_corners(coordinate) ? kCornerCount : 1));
  if (has_corners(coordinate)) {
    read_corners(grid, is_latitude, rows, columns, values);
  } else if (coordinate.name == kCellAreaName) {
    read_geometry_field(grid, GeometryField::area, rows, columns, columns.size(), values);
    for (double& area : values) {
      area *= kSquareMetresPerSquareKilometre;
    }
  } else {
    read_geometry_field(grid, is_latitude ? GeometryField::lat : GeometryField::lon, rows, columns,
                        columns.size(), values);
  }
  return values;
}

}  // namespace nearcut
