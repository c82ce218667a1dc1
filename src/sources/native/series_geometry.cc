#include "sources/native/series_geometry.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "base/hash.h"
#include "base/text.h"
#include "grid/axis_factory.h"
#include "grid/geometry/native_grid.h"
#include "grid/units.h"
#include "sources/cf/axes.h"
#include "sources/native/native_axes.h"
#include "sources/native/projection_choice.h"
#include "sources/profile/profile_toml.h"

namespace nearcut {
namespace {

using AxisPair = std::array<const CfAxis*, 2>;

/// Tools round positions to float32, and some to four decimals.
constexpr double kMinPositionTolerance = 1e-4;

AxisPair get_axes(const CfFile& file) { return {&file.axes.lat, &file.axes.lon}; }

Status read_corners(const NativeArrays& arrays, CfFile& file, GeometrySources& sources) {
  if (!arrays.lat_bounds || !arrays.lon_bounds || !arrays.lat || !arrays.lon) {
    return {};
  }
  const auto read_bounds = [&](const SourceArray& bounds, const SourceArray& centres) {
    return CellArray::read(bounds, arrays.dimensions, get_axes(file), get_degrees_per_unit(centres),
                           kCornerCount);
  };
  Result<CellArray> lat = read_bounds(*arrays.lat_bounds, *arrays.lat);
  Result<CellArray> lon = read_bounds(*arrays.lon_bounds, *arrays.lon);
  if (lat && lon) {
    sources.lat_bounds = *std::move(lat);
    sources.lon_bounds = *std::move(lon);
    return {};
  }
  const Error& error = lat ? lon.error() : lat.error();
  if (error.code != ErrorCode::invalid_argument) {
    return tl::make_unexpected(error);
  }
  file.warnings.push_back("the corners of the cells are ignored: " + error.message);
  return {};
}

Status read_areas(const SourceArray& array, const std::array<std::string, 2>& dimensions,
                  const AxisPair& axes, GeometrySources& sources) {
  NEARCUT_ASSIGN_OR_RETURN(sources.areas, CellArray::read(array, dimensions, axes));
  sources.area_description = fmt::format("the area variable '{}'", array.name);
  if (const auto conversion =
          find_unit_conversion(get_attribute_text(array.attributes, "units"), "km2")) {
    sources.area_scale = conversion->scale;
  }
  return {};
}

/// Compares a sample of the positions of a file of areas with those of the grid.
Status check_area_positions(const NativeArrays& arrays, const AxisPair& axes,
                            const CellPositions& expected) {
  NEARCUT_ASSIGN_OR_RETURN(const CellPositions positions, CellPositions::read(arrays, axes));
  if (positions.lat.empty() || expected.lat.empty()) {
    return {};
  }
  for (const auto& [row, column] : list_sample_cells(expected.row_count, expected.column_count)) {
    const std::int64_t cell = row * expected.column_count + column;
    const double lat = positions.lat.get_value(cell);
    if (!std::isnan(lat + expected.lat.get_value(cell)) &&
        !are_positions_equal(expected.lat.get_value(cell), expected.lon.get_value(cell), lat,
                             positions.lon.get_value(cell), 100 * kMinPositionTolerance)) {
      return make_error(ErrorCode::invalid_argument,
                        "its cell in row {} and column {} is at lat {:.7g}, lon {:.7g}, expected "
                        "lat {:.7g}, lon {:.7g}",
                        row, column, lat, positions.lon.get_value(cell),
                        expected.lat.get_value(cell), expected.lon.get_value(cell));
    }
  }
  return {};
}

/// An array without coordinates has its cells in the order of those of `file`.
Status read_area_file(const std::string& path, const std::string& name, const CfFile& file,
                      GeometrySources& sources) {
  NEARCUT_ASSIGN_OR_RETURN(const ArraySource source, open_array_source(path));
  std::vector<std::string> names;
  std::ranges::transform(source.arrays, std::back_inserter(names), &SourceArray::name);
  const std::optional<std::size_t> index = find_name(names, name);
  if (!index || source.arrays[*index].shape.size() < 2) {
    return make_error(ErrorCode::invalid_argument,
                      "it has no variable '{}' with two dimensions; its variables: {}", name,
                      join_names(names));
  }
  const SourceArray& array = source.arrays[*index];
  const NativeArrays arrays = collect_native_arrays(source, array);
  std::vector<std::string> warnings;
  NEARCUT_ASSIGN_OR_RETURN(const auto own_axes, read_native_axes(source, array, arrays, warnings));
  AxisPair axes = get_axes(file);
  for (std::size_t axis = 0; axis < axes.size(); ++axis) {
    const Axis& own = own_axes[axis].axis;
    const Axis& expected = axes[axis]->axis;
    const bool has_coordinates = sources.projected_axes && !own_axes[axis].coordinate_name.empty();
    const double factor =
        find_unit_conversion(get_attribute<std::string>(own.attributes, "units"),
                             get_attribute<std::string>(expected.attributes, "units"))
            .value_or(UnitConversion())
            .scale;
    const auto is_near = [&](double value, double expected_value) {
      return std::abs(value * factor - expected_value) <=
             (expected.upper_bounds[0] - expected.lower_bounds[0]) / 20;
    };
    if (own.size() != expected.size() ||
        (has_coordinates && !std::ranges::equal(own.values, expected.values, is_near))) {
      return make_error(
          ErrorCode::invalid_argument,
          "its grid has {} {} values from {:g} to {:g}, expected {} from {:g} to {:g}", own.size(),
          expected.name, own.values.front(), own.values.back(), expected.size(),
          expected.values.front(), expected.values.back());
    }
    axes[axis] = has_coordinates ? &own_axes[axis] : axes[axis];
  }
  NEARCUT_RETURN_IF_ERROR(check_area_positions(arrays, axes, sources.positions));
  return read_areas(array, arrays.dimensions, axes, sources);
}

Status choose_areas(const std::string& option, const NativeArrays& arrays, CfFile& file,
                    GeometrySources& sources) {
  if (const std::size_t separator = option.rfind(':'); separator != std::string::npos) {
    return read_area_file(option.substr(0, separator), option.substr(separator + 1), file, sources)
        .map_error([&](Error error) {
          error.message = fmt::format("--cell-area {}: {}", option, error.message);
          return error;
        });
  }
  if (arrays.area) {
    return read_areas(*arrays.area, arrays.dimensions, get_axes(file), sources);
  }
  if (!arrays.area_name.empty()) {
    file.warnings.push_back(fmt::format(
        "it lacks the variable '{0}' that cell_measures names, so the areas are those of the {1}; "
        "to use that variable, pass --cell-area FILE:{0}",
        arrays.area_name, sources.projected_axes ? "projection" : "cells' corners"));
  }
  return {};
}

/// Readers recognize the axes of a projection by these attributes.
void label_projected_axes(const ProjectedAxes& axes, CfFile& file) {
  const bool is_rotated = is_rotated_pole(axes.parameters);
  for (Axis* axis : {&file.axes.lat.axis, &file.axes.lon.axis}) {
    const char* angle_name = axis->name == "y" ? "grid_latitude" : "grid_longitude";
    axis->attributes.try_emplace(
        "standard_name", is_rotated ? angle_name : "projection_" + axis->name + "_coordinate");
    if (axes.factor == 1) {
      axis->attributes["units"] = is_rotated ? "degrees" : "m";
    }
  }
}

/// Compares all positions that the file has, or a sample of those of its projection.
Status check_positions(const Grid& grid, const GeometrySources& sources) {
  const double tolerance =
      std::max(get_geometry(grid).get_header().tolerance, kMinPositionTolerance);
  const CellPositions& positions = sources.positions;
  std::optional<Projection> projection;
  if (positions.lat.empty() && sources.projected_axes) {
    NEARCUT_ASSIGN_OR_RETURN(projection, Projection::create(sources.projected_axes->parameters));
  }
  std::array<std::vector<double>, 2> expected;
  expected.fill(std::vector<double>(kGeometryTileCellCount));
  Status status;
  visit_tiles(grid, [&](const TileWindow& window) {
    get_geometry(grid).decode_cells(window.tile_index, GeometryField::lat, expected[0]);
    get_geometry(grid).decode_cells(window.tile_index, GeometryField::lon, expected[1]);
    const std::int64_t step = projection ? kGeometryTileSize / 2 : 1;
    for (std::int64_t row = window.rows.begin; status && row < window.rows.end; row += step) {
      for (std::int64_t column = window.columns.begin; status && column < window.columns.end;
           column += step) {
        const std::int64_t cell = row * positions.column_count + column;
        const auto [lat, lon] =
            projection && sources.projected_axes
                ? sources.projected_axes->locate_centre(*projection, row, column)
                : std::pair(positions.lat.get_value(cell), positions.lon.get_value(cell));
        const std::int64_t index = window.get_cell_index(row, column);
        if (!are_positions_equal(expected[0][index], expected[1][index], lat, lon, tolerance)) {
          status = make_error(
              ErrorCode::invalid_argument,
              "its cell in row {} and column {} is at lat {:.8g}, lon {:.8g}, expected lat {:.8g}, "
              "lon {:.8g}; if the files are granules of a swath, ingest them as a new dataset with "
              "--layout swath",
              row, column, lat, lon, expected[0][index], expected[1][index]);
        }
      }
    }
  });
  return status;
}

/// Is equal for two files with equal axes only if they state the same positions.
std::string compute_position_key(const NativeArrays& arrays, const CellPositions& positions) {
  if (!positions.lat.empty()) {
    return compute_sha256(positions.lat.get_bytes()) + compute_sha256(positions.lon.get_bytes());
  }
  std::string key;
  for (const auto* array : {&arrays.mapping, &arrays.coordinates[1]}) {
    for (const auto& [name, value] : array->value_or(SourceArray()).attributes) {
      key += fmt::format("{}={}{}\n", name, value.text, fmt::join(value.numbers, ","));
    }
  }
  return key;
}

}  // namespace

SeriesGeometry::SeriesGeometry(SourceProfile profile, const Dataset* existing)
    : profile_(std::move(profile)) {
  if (existing != nullptr) {
    stored_cell_area_ = parse_stored_profile(*existing).value_or(SourceProfile()).cell_area;
  }
}

Result<std::optional<OpenQuestion>> SeriesGeometry::attach_geometry(const Grid& grid,
                                                                    CfFile& file) {
  if (stored_cell_area_.value_or(profile_.cell_area) != profile_.cell_area) {
    return make_error(
        ErrorCode::invalid_argument,
        "the areas of its cells are stored with the dataset, so --cell-area {} cannot "
        "change them; omit it, or ingest all files with --replace",
        profile_.cell_area);
  }
  if (!file.native_arrays) {
    if (!profile_.cell_area.empty()) {
      return make_error(
          ErrorCode::invalid_argument,
          "--cell-area applies to projected, rotated and curvilinear grids, but these "
          "cells lie along latitude and longitude, and have the areas of their edges");
    }
    return std::nullopt;
  }
  const NativeArrays& arrays = *file.native_arrays;
  GeometrySources sources;
  NEARCUT_ASSIGN_OR_RETURN(sources.positions, CellPositions::read(arrays, get_axes(file)));
  ProjectionChoice choice;
  if (checked_keys_.insert(compute_position_key(arrays, sources.positions)).second) {
    NEARCUT_ASSIGN_OR_RETURN(
        choice, choose_projection(file, arrays, sources.positions, profile_.grid_mapping_source));
    sources.projected_axes = choice.axes;
    if (grid.lat && !choice.question) {
      NEARCUT_RETURN_IF_ERROR(check_positions(grid, sources));
    }
  }
  if (grid.lat) {
    file.axes.lat.axis = *grid.lat;
    file.axes.lon.axis = *grid.lon;
    return choice.question;
  }
  std::ranges::copy(choice.warnings, std::back_inserter(file.warnings));
  sources.grid_mapping = choice.grid_mapping;
  NEARCUT_RETURN_IF_ERROR(read_corners(arrays, file, sources));
  NEARCUT_RETURN_IF_ERROR(choose_areas(profile_.cell_area, arrays, file, sources));
  NEARCUT_ASSIGN_OR_RETURN(file.axes.lat.axis.geometry, build_geometry(sources));
  file.axes.lon.axis.geometry = file.axes.lat.axis.geometry;
  if (choice.axes) {
    label_projected_axes(*choice.axes, file);
  }
  return choice.question;
}

}  // namespace nearcut
