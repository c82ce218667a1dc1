// The filter `regrid`: its parameters and its output schema.

#include <algorithm>
#include <cmath>

#include "filters/common/gather.h"
#include "filters/common/variables.h"
#include "filters/geometry/cell_shapes.h"
#include "filters/registry.h"
#include "filters/regrid/axis_weights.h"
#include "filters/regrid/block_sums.h"
#include "filters/regrid/coverage.h"
#include "filters/regrid/native_regrid.h"
#include "filters/regrid/target_grid.h"
#include "filters/regrid/weighted_mean.h"
#include "filters/swath/bin_pixels.h"
#include "grid/axis_factory.h"

namespace nearcut {
namespace {

constexpr double kValidFractionTolerance = 1e-9;

struct RegridParameters {
  RegridMethod method = RegridMethod::conservative;
  /// Exactly one of these two is set.
  std::optional<double> resolution;
  std::optional<std::string> dataset_name;
  bool is_cropped = false;
  double min_valid_fraction = 0;
  bool has_default_fraction = true;
  /// These two apply only to pixels.
  std::optional<PixelPeriod> period;
  bool has_counts = false;
};

RegridParameters read_parameters(JsonObjectReader& reader) {
  RegridParameters parameters;
  const auto method = reader.get_choice("method", {"conservative", "bilinear", "nearest"});
  if (method == "bilinear") {
    parameters.method = RegridMethod::bilinear;
  } else if (method == "nearest") {
    parameters.method = RegridMethod::nearest;
  }
  parameters.resolution = reader.get_optional<double>("resolution");
  parameters.dataset_name = reader.get_optional<std::string>("grid");
  parameters.is_cropped = reader.get_optional<bool>("crop").value_or(false);
  const auto min_valid_fraction = reader.get_optional<double>("min_valid_fraction");
  parameters.min_valid_fraction = min_valid_fraction.value_or(method == "bilinear" ? 1 : 0);
  parameters.has_default_fraction = !min_valid_fraction;
  parameters.period = read_pixel_period(reader);
  parameters.has_counts = reader.get_optional<bool>("count").value_or(false);
  if (parameters.resolution.has_value() == parameters.dataset_name.has_value()) {
    reader.record_error("exactly one of 'resolution' and 'grid' is required");
  }
  if (!(parameters.min_valid_fraction >= 0 && parameters.min_valid_fraction <= 1)) {
    reader.record_error(fmt::format("min_valid_fraction={} must be between 0 and 1",
                                    parameters.min_valid_fraction));
  }
  return parameters;
}

/// Returns whether target longitudes are compared with the source's modulo 360.
bool has_modular_longitudes(const RegridParameters& parameters) {
  return !parameters.resolution || is_divisor_of_circle(*parameters.resolution);
}

/// Returns the grid that decides the target cells.
Result<Grid> make_source_grid(Grid grid, const Box& box, const RegridParameters& parameters) {
  if (has_geometry(grid)) {
    return make_enclosing_grid(grid, box);
  }
  NEARCUT_RETURN_IF_ERROR(check_horizontal_axes(grid, "regrid"));
  NEARCUT_RETURN_IF_ERROR(check_cell_bounds(*grid.lat));
  NEARCUT_RETURN_IF_ERROR(check_cell_bounds(*grid.lon));
  if (!has_modular_longitudes(parameters) && has_gaps(*grid.lon)) {
    // A regional dataset accepts any resolution, also in a box that joins its ends.
    Axis lon = *grid.lon;
    lon.is_periodic = false;
    grid.lon = std::make_shared<Axis>(std::move(lon));
  }
  return grid;
}

Result<Grid> make_target_grid(const Grid& source, const Box& box,
                              const RegridParameters& parameters,
                              const DatasetResolver& resolve_dataset) {
  if (parameters.resolution) {
    return make_regular_target_grid(source, box, *parameters.resolution);
  }
  NEARCUT_ASSIGN_OR_RETURN(const auto dataset, resolve_dataset(*parameters.dataset_name));
  if (has_geometry(dataset->grid)) {
    return make_error(ErrorCode::invalid_argument,
                      "filter 'regrid': the grid of dataset '{}' is projected, rotated or "
                      "curvilinear, but a target needs cells along latitude and longitude; regrid "
                      "that dataset instead",
                      dataset->name);
  }
  NEARCUT_RETURN_IF_ERROR(check_horizontal_axes(dataset->grid, "regrid"));
  NEARCUT_RETURN_IF_ERROR(check_cell_bounds(*dataset->grid.lat));
  NEARCUT_RETURN_IF_ERROR(check_cell_bounds(*dataset->grid.lon));
  return make_dataset_target_grid(source, box, dataset->grid, parameters.is_cropped);
}

/// If `extent` or a crop excludes cells of `whole_target` that overlap `source`, adds them to
/// `target` as filters/regrid/coverage.h describes, and makes `extent` infinite.
void add_cells_beyond_box(const Axis& source, const Axis& whole_target, bool is_modular,
                          std::shared_ptr<const Axis>& target, BoxExtent& extent) {
  const auto map_to_whole_target = [&](const Axis& axis, const BoxExtent& limit) {
    return compute_axis_weights(axis, whole_target, limit, RegridMethod::conservative, is_modular);
  };
  const AxisMapping source_overlaps = map_to_whole_target(source, {});
  const AxisMapping box_overlaps = map_to_whole_target(source, extent);
  const AxisMapping target_cells =
      compute_axis_weights(*target, whole_target, {}, RegridMethod::nearest, is_modular);
  std::vector<std::int64_t> indices;
  AuxiliaryCoordinate in_box{std::string(kInBoxCoordinateName)};
  for (std::int64_t index = 0; index < whole_target.size(); ++index) {
    const bool is_target = !target_cells.get_taps(index).empty();
    const bool is_beyond_box = !source_overlaps.get_taps(index).empty() &&
                               (!is_target || box_overlaps.get_taps(index).empty());
    if (is_target || is_beyond_box) {
      indices.push_back(index);
      in_box.values.push_back(is_beyond_box ? 0 : 1);
    }
  }
  if (std::ranges::count(in_box.values, 0) != 0) {
    Axis axis = gather_axis(whole_target, indices);
    axis.is_periodic = false;
    axis.auxiliary_coordinates.push_back(std::move(in_box));
    target = std::make_shared<Axis>(std::move(axis));
    extent = {};
  }
}

/// Returns `fraction` of the weight that each target cell has when valid input covers it.
std::vector<double> compute_cell_weights(const Axis& target, RegridMethod method, double fraction) {
  std::vector<double> weights(target.size(), fraction);
  for (std::size_t index = 0; index < weights.size() && method == RegridMethod::conservative;
       ++index) {
    weights[index] *=
        compute_interval_weight(target, target.lower_bounds[index], target.upper_bounds[index]);
  }
  return weights;
}

/// Returns the fraction of each target cell that its conservative taps cover.
std::vector<double> compute_coverages(const Axis& target, const AxisMapping& mapping) {
  std::vector<double> coverages = compute_cell_weights(target, RegridMethod::conservative, 1);
  for (std::int64_t index = 0; index < target.size(); ++index) {
    double weight = 0;
    for (const Tap& tap : mapping.get_taps(index)) {
      weight += tap.weight;
    }
    coverages[index] = weight / coverages[index];
  }
  return coverages;
}

/// Lets a target cell count as whole if it lacks only overlaps below the coordinate tolerance.
void exclude_ignored_overlaps(const Axis& source, const Axis& target, const AxisMapping& mapping,
                              std::vector<double>& threshold_factors) {
  const double tolerance = std::max(get_coordinate_tolerance(source), target.overlap_tolerance);
  const std::vector<double> coverages = compute_coverages(target, mapping);
  for (std::int64_t index = 0; index < target.size(); ++index) {
    const double width = target.upper_bounds[index] - target.lower_bounds[index];
    if ((1 - coverages[index]) * width <= 2 * tolerance) {
      threshold_factors[index] *= std::min(coverages[index], 1.0);
    }
  }
}

/// Returns the rounding noise of the coordinates in degrees: half their largest third difference
/// that is within the coordinate tolerance. An even or smoothly stretched axis has none.
double measure_coordinate_noise(const Axis& axis) {
  const std::vector<double>& values = axis.values;
  const double max_noise = 2 * get_coordinate_tolerance(axis);
  double noise = values.size() > 3 ? 0 : axis.overlap_tolerance / 2;
  for (std::size_t index = 3; index < values.size(); ++index) {
    const double difference =
        std::abs(values[index] - values[index - 3] - 3 * (values[index - 1] - values[index - 2])) /
        2;
    noise = difference <= max_noise ? std::max(noise, difference) : noise;
  }
  return noise;
}

/// Lowers the thresholds by the weight that coordinate noise can move between the valid and the
/// missing part of a target cell, so that a fraction of exactly `min_valid_fraction` is enough.
void allow_coordinate_noise(const Axis& source, const Axis& target, const AxisMapping& mapping,
                            const RegridParameters& parameters,
                            std::vector<double>& threshold_factors) {
  const bool is_conservative = parameters.method == RegridMethod::conservative;
  if (is_conservative) {
    exclude_ignored_overlaps(source, target, mapping, threshold_factors);
  }
  const double noise =
      measure_coordinate_noise(source) * std::min(1.0, 1 / parameters.min_valid_fraction - 1);
  for (std::int64_t index = 0; index < target.size(); ++index) {
    if (const std::span<const Tap> taps = mapping.get_taps(index); !taps.empty()) {
      const double width = is_conservative
                               ? target.upper_bounds[index] - target.lower_bounds[index]
                               : get_distance_to_next(source, taps.front().source_index);
      threshold_factors[index] *=
          std::max(0.0, 1 - noise * static_cast<double>(taps.size()) / width);
    }
  }
}

void add_coverage_columns(Schema& output) {
  const std::size_t variable_count = output.variables.size();
  for (std::size_t index = 0; index < variable_count; ++index) {
    output.variables[index].lineage.coverage_key = index;
    output.variables.push_back({.name = "coverage of " + output.variables[index].name,
                                .is_output = false,
                                .role = ColumnRole::coverage,
                                .lineage = {.coverage_key = index}});
  }
}

Status bind_regrid(const RegridParameters& parameters, Schema& schema) {
  if (parameters.period || parameters.has_counts) {
    return make_error(
        ErrorCode::invalid_argument,
        "filter 'regrid': 'period' and 'count' apply only to the pixels of a swath; on "
        "a grid, use 'reduce_time' with 'resample' or the statistic 'count'");
  }
  for (StreamVariable& variable : schema.variables) {
    if (parameters.method == RegridMethod::nearest) {
      ensure_fill_value(variable);
      continue;
    }
    variable = make_averaged_variable(variable);
    if (parameters.method == RegridMethod::conservative &&
        !get_text_attribute(variable, "cell_methods").ends_with("area: mean")) {
      append_cell_method(variable, "area: mean");
    }
  }
  return {};
}

Status write_normal_forms(const RegridParameters& parameters, const FilterArguments& arguments) {
  NormalForm& form = arguments.normal_form;
  form.add_values("method", parameters.method);
  if (parameters.resolution) {
    form.add_values("resolution", *parameters.resolution);
  } else {
    NEARCUT_ASSIGN_OR_RETURN(const auto dataset,
                             arguments.resolve_dataset(*parameters.dataset_name));
    for (const auto& axis : {dataset->grid.lat, dataset->grid.lon}) {
      form.add_values("target", axis->stored_type, axis->overlap_tolerance, axis->is_periodic);
      for (const auto* values : {&axis->values, &axis->lower_bounds, &axis->upper_bounds}) {
        form.add_list("target", *values);
      }
    }
    form.add_values("crop", parameters.is_cropped);
  }
  if (parameters.method != RegridMethod::nearest) {
    form.add_values("min_valid_fraction", parameters.min_valid_fraction);
  }
  form.add_values("coverage", arguments.integrated_axes.lat, arguments.integrated_axes.lon);
  for (const auto& bounds : {arguments.box.lat, arguments.box.lon}) {
    arguments.selection_form.add_list("box", bounds ? *bounds : std::span<const double>());
  }
  return {};
}

FilterPlanResult create_native_plan(const RegridParameters& parameters,
                                    const FilterArguments& arguments, Schema schema,
                                    NativeRegrid regrid) {
  if (parameters.method == RegridMethod::bilinear) {
    return make_error(ErrorCode::invalid_argument,
                      "filter 'regrid': method 'bilinear' needs cells along latitude and "
                      "longitude, but the grid is projected, rotated or curvilinear; use the "
                      "method 'conservative' or 'nearest'");
  }
  std::ranges::for_each(schema.variables, relabel_grid_component);
  schema.lat_boundaries.assign(schema.grid.lat->size(), Boundary::none);
  schema.lon_boundaries.assign(schema.grid.lon->size(), Boundary::none);
  if (parameters.method == RegridMethod::nearest) {
    return create_native_nearest_plan(std::move(schema), std::move(regrid));
  }
  if (arguments.integrated_axes.any()) {
    add_coverage_columns(schema);
  }
  return create_native_mean_plan(std::move(schema), std::move(regrid),
                                 parameters.min_valid_fraction);
}

FilterPlanResult create_regrid_plan(const RegridParameters& parameters,
                                    const FilterArguments& arguments) {
  const RegridMethod method = parameters.method;
  NEARCUT_ASSIGN_OR_RETURN(
      const Grid source, make_source_grid(arguments.input_schema.grid, arguments.box, parameters));
  Schema schema = arguments.input_schema;
  NEARCUT_ASSIGN_OR_RETURN(
      schema.grid, make_target_grid(source, arguments.box, parameters, arguments.resolve_dataset));
  const bool is_modular = has_modular_longitudes(parameters);
  BoxExtent lat_extent = find_box_extent(*source.lat, arguments.box);
  BoxExtent lon_extent = find_box_extent(*source.lon, arguments.box);
  if (arguments.integrated_axes.any()) {
    RegridParameters uncropped = parameters;
    uncropped.is_cropped = false;
    NEARCUT_ASSIGN_OR_RETURN(const Grid whole,
                             make_target_grid(source, {}, uncropped, arguments.resolve_dataset));
    if (arguments.integrated_axes.lat) {
      add_cells_beyond_box(*source.lat, *whole.lat, /*is_modular=*/false, schema.grid.lat,
                           lat_extent);
    }
    if (arguments.integrated_axes.lon) {
      add_cells_beyond_box(*source.lon, *whole.lon, is_modular, schema.grid.lon, lon_extent);
    }
  }
  NEARCUT_RETURN_IF_ERROR(bind_regrid(parameters, schema));
  NEARCUT_RETURN_IF_ERROR(write_normal_forms(parameters, arguments));
  if (has_geometry(arguments.input_schema.grid)) {
    NativeRegrid regrid{arguments.input_schema.grid, schema.grid, lat_extent, lon_extent};
    return create_native_plan(parameters, arguments, std::move(schema), std::move(regrid));
  }
  HorizontalMapping mapping{
      compute_axis_weights(*source.lat, *schema.grid.lat, lat_extent, method,
                           /*is_modular=*/false),
      compute_axis_weights(*source.lon, *schema.grid.lon, lon_extent, method, is_modular)};
  if (method == RegridMethod::nearest) {
    return create_gather_plan(std::move(schema), {.horizontal = std::move(mapping)});
  }
  const double min_fraction =
      std::max(parameters.min_valid_fraction - kValidFractionTolerance, 0.0);
  RegridWeights weights{std::move(mapping),
                        compute_cell_weights(*schema.grid.lat, method, min_fraction),
                        compute_cell_weights(*schema.grid.lon, method, 1)};
  if (parameters.min_valid_fraction > kValidFractionTolerance) {
    allow_coordinate_noise(*source.lat, *schema.grid.lat, weights.mapping.lat, parameters,
                           weights.row_threshold_factors);
    allow_coordinate_noise(*source.lon, *schema.grid.lon, weights.mapping.lon, parameters,
                           weights.column_threshold_factors);
  }
  if (arguments.integrated_axes.any()) {
    weights.row_coverages = compute_coverages(*schema.grid.lat, weights.mapping.lat);
    weights.column_coverages = compute_coverages(*schema.grid.lon, weights.mapping.lon);
    add_coverage_columns(schema);
  } else if (method == RegridMethod::conservative && parameters.resolution &&
             arguments.whole_longitudes != nullptr) {
    weights.block_size = find_block_size(*arguments.whole_longitudes, *parameters.resolution);
    weights.block_column_weight =
        *parameters.resolution / static_cast<double>(std::max<std::int64_t>(weights.block_size, 1));
  }
  arguments.normal_form.add_values("block_size", weights.block_size);
  return create_weighted_mean_plan(arguments.input_schema, std::move(schema), std::move(weights));
}

Result<LogicalFilter> make_pixel_regrid(const RegridParameters& parameters) {
  if (parameters.method != RegridMethod::conservative || !parameters.has_default_fraction) {
    return make_error(ErrorCode::invalid_argument,
                      "filter 'regrid' averages the pixels of a swath that are centred in each "
                      "cell, so it takes no other 'method' and no 'min_valid_fraction'; to require "
                      "a number of pixels, set 'count' and 'mask' the result");
  }
  const auto make_grid = [parameters](const Grid& source,
                                      const FilterArguments& arguments) -> Result<Grid> {
    NEARCUT_RETURN_IF_ERROR(write_normal_forms(parameters, arguments));
    return make_target_grid(source, arguments.box, parameters, arguments.resolve_dataset);
  };
  return make_binning_filter(
      {parameters.period.value_or(PixelPeriod::day), parameters.has_counts, make_grid});
}

LogicalFilter parse_regrid(JsonObjectReader& reader) {
  const RegridParameters parameters = read_parameters(reader);
  const bool is_average = parameters.method != RegridMethod::nearest;
  return make_logical_filter(
      {.traits = {.averages_values = is_average,
                  .combines_cells = true,
                  .resamples_cells = true,
                  .fills_partial_cells = is_average && parameters.min_valid_fraction == 0,
                  .erodes_valid_area = parameters.method == RegridMethod::bilinear &&
                                       parameters.has_default_fraction,
                  .measures_coverage = parameters.method == RegridMethod::conservative},
       .make_pixel_filter = std::bind_front(make_pixel_regrid, parameters)},
      parameters, create_regrid_plan, bind_regrid);
}

}  // namespace

FilterDefinition define_regrid_filter() { return {"regrid", parse_regrid}; }

}  // namespace nearcut
