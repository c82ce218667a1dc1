// The filter `reduce_regions`: statistics of each of many polygons, for each time step.

#include <algorithm>
#include <nlohmann/json.hpp>
#include <numeric>

#include "filters/common/axis_mapping.h"
#include "filters/registry.h"
#include "filters/select/geojson_features.h"
#include "filters/space/region_reducer.h"
#include "filters/statistics/statistic.h"
#include "grid/axis_factory.h"
#include "grid/axis_kind.h"
#include "grid/region_labels.h"
#include "stream/planning_monitor.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxRegionCount = 20000;
constexpr std::size_t kMaxSpanCount = 2'000'000;

struct RegionParameters {
  std::vector<Statistic> statistics;
  bool uses_area = true;
  Features features;
};

Status bind_reduce_regions(const RegionParameters& parameters, Schema& schema) {
  ReductionDescription description{"area"};
  if (parameters.uses_area) {
    description.weight_name = "area";
    description.weight_units = "km2";
  }
  std::erase_if(schema.variables,
                [](const StreamVariable& column) { return column.role != ColumnRole::value; });
  NEARCUT_ASSIGN_OR_RETURN(
      schema.variables, describe_statistics(schema.variables, parameters.statistics, description));
  return {};
}

Result<RegionCells> find_region_cells(const Features& features, const Grid& grid) {
  RegionCells cells;
  NEARCUT_RETURN_IF_ERROR(
      rasterize_regions(features.polygons, grid, [&](std::span<const RowSpan> spans) -> Status {
        if (cells.get_all_spans().size() + spans.size() > kMaxSpanCount) {
          return make_error(
              ErrorCode::invalid_argument,
              "the regions of filter 'reduce_regions' have more than {} runs of cells "
              "along rows; divide them between several queries",
              kMaxSpanCount);
        }
        std::int64_t cell_count = 0;
        for (const RowSpan& span : spans) {
          cell_count += span.end - span.begin;
        }
        if (cell_count > INT32_MAX) {
          return make_error(ErrorCode::invalid_argument,
                            "filter 'reduce_regions': a region has {} cells; the limit is {}",
                            cell_count, INT32_MAX);
        }
        // A growing vector briefly has three times its size.
        reserve_planning_table(3 * sizeof(RowSpan) * (cells.get_all_spans().size() + spans.size()));
        poll_planning_interruption();
        cells.append_region(spans);
        return {};
      }));
  if (cells.get_all_spans().empty()) {
    return make_error(
        ErrorCode::invalid_argument,
        "empty selection: no region of filter 'reduce_regions' contains the centre of "
        "a selected cell; positions are [longitude, latitude]");
  }
  cells.release_spare_capacity();
  return cells;
}

Axis make_region_axis(const Features& features) {
  Axis axis{.name = std::string(get_axis_name(AxisKind::region)),
            .values = std::vector<double>(features.polygons.size()),
            .attributes = {{"long_name", "region"}}};
  std::iota(axis.values.begin(), axis.values.end(), 0);
  if (!features.labels.empty()) {
    axis.attributes[kRegionLabelsAttribute] = format_json(features.labels);
  }
  return axis;
}

FilterPlanResult create_reduce_regions_plan(const RegionParameters& parameters,
                                            const FilterArguments& arguments) {
  const Schema& input = arguments.input_schema;
  NEARCUT_RETURN_IF_ERROR(check_horizontal_cells(input.grid, "reduce_regions"));
  Schema schema = input;
  NEARCUT_RETURN_IF_ERROR(bind_reduce_regions(parameters, schema));
  RegionReduction reduction{schema.variables.size() / parameters.statistics.size(),
                            list_moments(parameters.statistics),
                            {input, parameters.uses_area}};
  NEARCUT_ASSIGN_OR_RETURN(reduction.cells, find_region_cells(parameters.features, input.grid));
  schema.grid.lat = std::make_shared<Axis>(make_absent_axis("lat"));
  schema.grid.lon = std::make_shared<Axis>(make_region_axis(parameters.features));
  schema.lat_boundaries = {Boundary::none};
  schema.lon_boundaries.assign(schema.grid.lon->size(), Boundary::none);
  NormalForm& form = arguments.normal_form;
  write_statistics(parameters.statistics, form);
  form.add_values("area_weights", parameters.uses_area);
  form.add_list("labels",
                get_attribute<std::string>(schema.grid.lon->attributes, kRegionLabelsAttribute));
  std::vector<double> numbers;
  for (const std::vector<Polygon>& polygons : parameters.features.polygons) {
    numbers.push_back(-1);
    append_polygon_numbers(polygons, numbers);
  }
  form.add_list("geometry", numbers);
  return create_region_reducer_plan(input, std::move(schema), std::move(reduction));
}

Result<LogicalFilter> parse_reduce_regions(JsonObjectReader& reader) {
  RegionParameters parameters{read_statistics(reader, ReducedDomain::space),
                              reader.get_choice("weights", {"area", "equal"}) != "equal"};
  const auto label_property = reader.get_optional<std::string>("label");
  NEARCUT_ASSIGN_OR_RETURN(const GeometryMembers members, read_geometry_members(reader));
  NEARCUT_ASSIGN_OR_RETURN(parameters.features,
                           parse_geojson_features(*members.geometry, members.rule, label_property));
  if (const std::size_t count = parameters.features.polygons.size();
      count == 0 || count > kMaxRegionCount) {
    return make_error(ErrorCode::invalid_argument,
                      "filter 'reduce_regions': 'geometry' has {} features; expected 1 to {}",
                      count, kMaxRegionCount);
  }
  const FilterTraits traits{
      .selects_positions = true,
      .averages_values = std::ranges::any_of(parameters.statistics, &Statistic::is_average),
      .combines_cells = true,
      .weights_by_area = parameters.uses_area,
      .integrates_area = parameters.uses_area &&
                         std::ranges::any_of(parameters.statistics, &Statistic::is_integral)};
  return make_logical_filter({.traits = traits}, std::move(parameters), create_reduce_regions_plan,
                             bind_reduce_regions);
}

}  // namespace

FilterDefinition define_reduce_regions_filter() { return {"reduce_regions", parse_reduce_regions}; }

}  // namespace nearcut
