// The filter `polygon`: crops the grid to a GeoJSON geometry, and masks the cells outside it.

#include <algorithm>

#include "filters/common/axis_mapping.h"
#include "filters/common/column_kernels.h"
#include "filters/common/variables.h"
#include "filters/registry.h"
#include "filters/select/polygon_raster.h"
#include "grid/box.h"

namespace nearcut {
namespace {

struct PolygonMask {
  /// In input indices.
  std::vector<RowRanges> rows;
  std::int64_t input_width = 0;
  /// The input indices of the output's first cell.
  std::int64_t lat_offset = 0;
  std::int64_t lon_offset = 0;
  /// The variables that are missing outside the polygon.
  std::vector<std::size_t> variable_indices;

  [[nodiscard]] Region get_input_region(const Region& region) const {
    return {region.time, region.level_index, shift_range(region.lat, lat_offset),
            shift_range(region.lon, lon_offset)};
  }
};

class PolygonFilter final : public Filter {
 public:
  explicit PolygonFilter(const PolygonMask& mask)
      : mask_(mask), bitmaps_(mask.variable_indices.size()) {}

  void allocate_scratch(const Region& output_region, Arena& arena) override {
    input_region_ = mask_.get_input_region(output_region);
    inside_cells_ = arena.allocate_array<std::uint64_t>(get_first_word(input_region_.lat.end));
    for (std::span<std::uint64_t>& bitmap : bitmaps_) {
      bitmap = allocate_bitmap(output_region, arena);
    }
  }

  Status init(const Region&) override {
    std::ranges::fill(inside_cells_, 0);
    for (std::int64_t row = input_region_.lat.begin; row < input_region_.lat.end; ++row) {
      mark_row(mask_.rows[row], &inside_cells_[get_first_word(row)]);
    }
    return {};
  }

  Status process(std::size_t, const Buffer& input, BufferSink& output) override {
    columns_.assign(input.columns.begin(), input.columns.end());
    for (std::size_t index = 0; index < bitmaps_.size(); ++index) {
      Column& column = columns_[mask_.variable_indices[index]];
      intersect_bitmaps(column.validity, &inside_cells_[get_first_word(input.lat.begin)],
                        bitmaps_[index].first(get_word_count(input)));
      column.validity = bitmaps_[index].data();
    }
    return output.write_buffer({input.time_index, shift_range(input.lat, -mask_.lat_offset),
                                shift_range(input.lon, -mask_.lon_offset), columns_});
  }

 private:
  std::int64_t get_first_word(std::int64_t row) const {
    return (row - input_region_.lat.begin) * get_row_word_count(input_region_.lon.size());
  }

  /// The region may extend past either end of a periodic axis.
  void mark_row(const RowRanges& ranges, std::uint64_t* bitmap) const {
    const IndexRange columns{0, input_region_.lon.size()};
    for (std::int64_t shift = -wrap_index(input_region_.lon.begin, mask_.input_width);
         shift < columns.end; shift += mask_.input_width) {
      for (const IndexRange range : ranges) {
        const IndexRange cells = intersect_ranges(shift_range(range, shift), columns);
        for (std::int64_t x = cells.begin; x < cells.end; ++x) {
          set_bit_if(true, bitmap, x);
        }
      }
    }
  }

  const PolygonMask& mask_;
  Region input_region_;
  std::span<std::uint64_t> inside_cells_;
  std::vector<std::span<std::uint64_t>> bitmaps_;
  std::vector<Column> columns_;
};

class PolygonPlan final : public FilterPlan {
 public:
  PolygonPlan(Schema output_schema, PolygonMask mask)
      : FilterPlan(std::move(output_schema)), mask_(std::move(mask)) {}

  std::vector<Region> get_input_regions(const Region& output_region) const override {
    return {mask_.get_input_region(output_region)};
  }

  std::unique_ptr<Filter> create_filter() const override {
    return std::make_unique<PolygonFilter>(mask_);
  }

  double get_nanoseconds_per_input_cell() const override { return 0.01; }

 private:
  PolygonMask mask_;
};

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
    return make_error(ErrorCode::invalid_argument,
                      "empty selection: the geometry of filter 'polygon' contains no cell centre; "
                      "positions are [longitude, latitude], and the cells are at lat {} to {}, lon "
                      "{} to {}",
                      grid.lat->values.front(), grid.lat->values.back(), grid.lon->values.front(),
                      grid.lon->values.back());
  }
  return select_box(grid,
                    {.lat = {{latitudes.front(), latitudes.back()}},
                     .lon = find_longitude_bounds(*grid.lon, unite_ranges(std::move(columns)))});
}

Result<std::vector<Polygon>> read_polygons(JsonObjectReader& parameters) {
  const Json* geometry = parameters.find_member("geometry");
  if (geometry == nullptr) {
    parameters.record_error("'geometry' is required");
  }
  LongEdgeRule rule = LongEdgeRule::refuse;
  if (const auto name = parameters.get_choice("long_edges", {"wrap", "straight"})) {
    rule = name == "wrap" ? LongEdgeRule::wrap : LongEdgeRule::straight;
  }
  NEARCUT_RETURN_IF_ERROR(parameters.check_members());
  return parse_geojson_polygons(*geometry, rule);
}

Result<std::vector<RowRanges>> find_inside_cells(const std::vector<Polygon>& polygons,
                                                 const Grid& grid, NormalForm& form) {
  NEARCUT_RETURN_IF_ERROR(check_horizontal_axes(grid, "polygon"));
  std::vector<double> numbers;
  for (const Polygon& polygon : polygons) {
    numbers.push_back(static_cast<double>(polygon.size()));
    for (const Ring& ring : polygon) {
      numbers.push_back(static_cast<double>(ring.size()));
      for (const Vertex vertex : ring) {
        numbers.insert(numbers.end(), {vertex.lon, vertex.lat});
      }
    }
  }
  form.add_list("geometry", numbers);
  return rasterize_polygons(polygons, grid);
}

FilterPlanResult create_polygon_plan(const std::vector<Polygon>& polygons,
                                     const FilterArguments& arguments) {
  Schema schema = arguments.input_schema;
  NEARCUT_ASSIGN_OR_RETURN(auto rows,
                           find_inside_cells(polygons, schema.grid, arguments.normal_form));
  NEARCUT_ASSIGN_OR_RETURN(const Selection selection, select_enclosing_box(schema.grid, rows));
  PolygonMask mask{std::move(rows), schema.grid.lon->size(), selection.lat.begin,
                   selection.lon.begin};

  const auto crop_boundaries = [](std::vector<Boundary>& boundaries, IndexRange range) {
    std::ranges::rotate(boundaries, boundaries.begin() + range.begin);
    boundaries.resize(range.size());
  };
  schema.grid = selection.grid;
  crop_boundaries(schema.lat_boundaries, selection.lat);
  crop_boundaries(schema.lon_boundaries, selection.lon);
  for (std::size_t index = 0; index < schema.variables.size(); ++index) {
    ensure_fill_value(schema.variables[index]);
    mask.variable_indices.push_back(index);
  }
  return std::make_unique<PolygonPlan>(std::move(schema), std::move(mask));
}

FilterPlanResult create_polygon_mask_plan(const std::vector<Polygon>& polygons,
                                          const FilterArguments& arguments,
                                          std::span<const ColumnId> column_ids,
                                          const Grid* polygon_grid) {
  Schema schema = arguments.input_schema;
  PolygonMask mask{.input_width = schema.grid.lon->size()};
  for (std::size_t index = 0; index < schema.variables.size(); ++index) {
    if (std::ranges::count(column_ids, schema.variables[index].id) != 0) {
      ensure_fill_value(schema.variables[index]);
      mask.variable_indices.push_back(index);
    }
  }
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
  return std::make_unique<PolygonPlan>(std::move(schema), std::move(mask));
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
          }};
}

}  // namespace

FilterDefinition define_polygon_filter() { return {"polygon", parse_polygon}; }

}  // namespace nearcut
