// The filter `polygon`: crops the grid to a GeoJSON geometry, and masks the cells outside it.

#include <algorithm>

#include "filters/common/axis_mapping.h"
#include "filters/registry.h"
#include "filters/select/cell_mask.h"
#include "filters/select/polygon_raster.h"
#include "filters/swath/pixel_polygon.h"
#include "grid/geometry/native_grid.h"

namespace nearcut {
namespace {

/// Returns the longitude bounds of `columns`. On a periodic axis they leave out the widest gap.
std::array<double, 2> find_longitude_bounds(const Axis& axis, const RowRanges& columns) {
  std::array bounds = {axis.values[columns.front().begin], axis.values[columns.back().end - 1]};
  std::int64_t widest_gap = columns.front().begin + axis.size() - columns.back().end;
  for (std::size_t index = 1; index < columns.size() && axis.is_periodic; ++index) {
    if (const std::int64_t gap = columns[index].begin - columns[index - 1].end; gap > widest_gap) {
      widest_gap = gap;
      const double west = axis.values[columns[index].begin];
      bounds = {west >= 180 ? west - kFullCircle : west, axis.values[columns[index - 1].end - 1]};
    }
  }
  return bounds;
}

Result<Selection> select_enclosing_box(const Grid& grid, const std::vector<RowRanges>& rows) {
  std::vector<IndexRange> columns;
  std::vector<double> latitudes;
  for (std::size_t row = 0; row < rows.size(); ++row) {
    if (!rows[row].empty()) {
      latitudes.push_back(grid.lat->values[row]);
      std::ranges::copy(rows[row], std::back_inserter(columns));
    }
  }
  if (columns.empty()) {
    const GeographicExtent extent =
        has_geometry(grid) ? find_centre_extent(grid)
                           : GeographicExtent{grid.lat->values.front(), grid.lat->values.back(),
                                              grid.lon->values.front(), grid.lon->values.back()};
    return make_error(ErrorCode::invalid_argument,
                      "empty selection: the geometry of filter 'polygon' contains no cell centre; "
                      "positions are [longitude, latitude], and the cells are at lat {} to {}, lon "
                      "{} to {}",
                      extent.south, extent.north, extent.west, extent.east);
  }
  if (has_geometry(grid)) {
    return select_rectangle(grid, find_enclosing_rectangle(rows));
  }
  return select_box(grid,
                    {.lat = {{latitudes.front(), latitudes.back()}},
                     .lon = find_longitude_bounds(*grid.lon, unite_ranges(std::move(columns)))});
}

Result<std::vector<Polygon>> read_polygons(JsonObjectReader& parameters) {
  NEARCUT_ASSIGN_OR_RETURN(const auto members, read_geometry_members(parameters));
  return parse_geojson_polygons(*members.geometry, members.rule);
}

Result<std::vector<RowRanges>> find_inside_cells(const std::vector<Polygon>& polygons,
                                                 const Grid& grid, NormalForm& form) {
  NEARCUT_RETURN_IF_ERROR(check_horizontal_cells(grid, "polygon"));
  std::vector<double> numbers;
  append_polygon_numbers(polygons, numbers);
  form.add_list("geometry", numbers);
  return rasterize_polygons(polygons, grid);
}

FilterPlanResult create_polygon_plan(const std::vector<Polygon>& polygons,
                                     const FilterArguments& arguments) {
  Schema schema = arguments.input_schema;
  NEARCUT_ASSIGN_OR_RETURN(auto rows,
                           find_inside_cells(polygons, schema.grid, arguments.normal_form));
  NEARCUT_ASSIGN_OR_RETURN(const Selection selection, select_enclosing_box(schema.grid, rows));
  CellMask mask{std::move(rows), schema.grid.lon->size(), selection.lat.begin, selection.lon.begin};

  const auto crop_boundaries = [](std::vector<Boundary>& boundaries, IndexRange range) {
    std::ranges::rotate(boundaries, boundaries.begin() + range.begin);
    boundaries.resize(range.size());
  };
  schema.grid = selection.grid;
  crop_boundaries(schema.lat_boundaries, selection.lat);
  crop_boundaries(schema.lon_boundaries, selection.lon);
  mask.variable_indices = prepare_masked_variables(schema);
  return create_cell_mask_plan(std::move(schema), std::move(mask));
}

FilterPlanResult create_polygon_mask_plan(const std::vector<Polygon>& polygons,
                                          const FilterArguments& arguments,
                                          std::span<const ColumnId> column_ids,
                                          const Grid* polygon_grid) {
  Schema schema = arguments.input_schema;
  CellMask mask{.input_width = schema.grid.lon->size(),
                .variable_indices = prepare_masked_variables(schema, column_ids)};
  if (mask.variable_indices.empty()) {
    return nullptr;
  }
  NEARCUT_ASSIGN_OR_RETURN(
      mask.rows, find_inside_cells(polygons, polygon_grid != nullptr ? *polygon_grid : schema.grid,
                                   arguments.normal_form));
  if (polygon_grid != nullptr) {
    mask.rows = find_overlapping_cells(mask.rows, *polygon_grid, schema.grid);
  }
  // A coarser grid may have no cell centre in the polygon.
  NEARCUT_RETURN_IF_ERROR(select_enclosing_box(schema.grid, mask.rows));
  arguments.normal_form.add_list("variables", mask.variable_indices);
  arguments.normal_form.add_values("overlap", polygon_grid != nullptr);
  return create_cell_mask_plan(std::move(schema), std::move(mask));
}

Result<LogicalFilter> parse_polygon(JsonObjectReader& parameters) {
  NEARCUT_ASSIGN_OR_RETURN(auto parsed_polygons, read_polygons(parameters));
  const auto polygons = std::make_shared<const std::vector<Polygon>>(std::move(parsed_polygons));
  return LogicalFilter{
      .traits = {.is_cellwise = true,
                 .selects_positions = true,
                 .removes_cells = true,
                 .preserves_coverage = true},
      .create_plan =
          [polygons](const FilterArguments& arguments) {
            return create_polygon_plan(*polygons, arguments);
          },
      .create_region_mask_plan =
          [polygons](const FilterArguments& arguments, std::span<const ColumnId> column_ids,
                     const Grid* polygon_grid) {
            return create_polygon_mask_plan(*polygons, arguments, column_ids, polygon_grid);
          },
      .make_pixel_filter = [polygons] { return make_pixel_polygon_filter(polygons); }};
}

}  // namespace

FilterDefinition define_polygon_filter() { return {"polygon", parse_polygon}; }

}  // namespace nearcut
