#include "result/description.h"

#include <algorithm>
#include <numeric>
#include <set>
#include <utility>

#include "grid/axis_kind.h"
#include "grid/geometry/horizontal_geometry.h"
#include "grid/swath/granule_page.h"
#include "grid/time_units.h"
#include "result/chunk_sizes.h"
#include "result/native_coordinates.h"
#include "result/output_attributes.h"

namespace nearcut {
namespace {

ResultCoordinate make_coordinate(const AuxiliaryCoordinate& source, const Axis& axis,
                                 std::size_t axis_index, Calendar calendar) {
  Attributes attributes = source.attributes;
  attributes.erase("axis");
  if (source.name == "time") {
    attributes["standard_name"] = "time";
    attributes["units"] = kTimeUnits;
    attributes["calendar"] = std::string(get_calendar_name(calendar));
  }
  ResultVariable variable{.name = source.name,
                          .attributes = make_output_attributes(attributes, source.name)};
  if (axis.is_dimension) {
    variable.dimensions = {axis.name};
  }
  return {.variable = std::move(variable), .axis_index = axis_index, .values = source.values};
}

ResultCoordinate make_bounds(const Axis& axis, const ResultCoordinate& coordinate) {
  ResultCoordinate bounds{
      .variable = {.name = axis.name + "_bnds", .dimensions = coordinate.variable.dimensions},
      .axis_index = coordinate.axis_index,
      .is_bounds = true};
  bounds.variable.dimensions.emplace_back(kBoundsDimension);
  for (std::size_t index = 0; index < axis.values.size(); ++index) {
    bounds.values.push_back(axis.lower_bounds[index]);
    bounds.values.push_back(axis.upper_bounds[index]);
  }
  return bounds;
}

/// Keeps float32 where it is exact, so that labels such as 34.1 select as in the source files.
DataType choose_coordinate_type(const Axis& axis) {
  const bool is_float32 = axis.name != "time" && axis.stored_type == DataType::float32 &&
                          std::ranges::all_of(axis.values, [](double value) {
                            return static_cast<float>(value) == value;
                          });
  return is_float32 ? DataType::float32 : DataType::float64;
}

void add_axis_coordinate(const Axis& axis, std::size_t axis_index, ResultDescription& description) {
  static const std::map<std::string, std::string> kCfAxes = {
      {"time", "T"}, {"level", "Z"}, {"lat", "Y"}, {"lon", "X"}};
  ResultCoordinate coordinate = make_coordinate({axis.name, axis.values, axis.attributes}, axis,
                                                axis_index, description.calendar);
  coordinate.variable.type = choose_coordinate_type(axis);
  if (axis.is_dimension && kCfAxes.contains(axis.name)) {
    coordinate.variable.attributes["axis"] = kCfAxes.at(axis.name);
  }
  description.coordinates.push_back(std::move(coordinate));
  if (!axis.lower_bounds.empty()) {
    ResultCoordinate bounds = make_bounds(axis, description.coordinates.back());
    description.coordinates.back().variable.attributes["bounds"] = bounds.variable.name;
    description.coordinates.push_back(std::move(bounds));
  }
}

void add_coordinates(const Axis& axis, std::size_t axis_index, ResultDescription& description) {
  const bool is_absent =
      (!axis.is_dimension && axis.lower_bounds.empty()) || has_kind(axis, AxisKind::pixel);
  if (!is_absent) {
    add_axis_coordinate(axis, axis_index, description);
  }
  for (const AuxiliaryCoordinate& auxiliary : axis.auxiliary_coordinates) {
    description.coordinates.push_back(
        make_coordinate(auxiliary, axis, axis_index, description.calendar));
  }
}

/// Returns the value of the CF attribute "coordinates": the scalar and auxiliary coordinates.
std::string list_non_dimension_coordinates(const ResultDescription& description) {
  std::string names;
  for (const ResultCoordinate& coordinate : description.coordinates) {
    const ResultVariable& variable = coordinate.variable;
    if (!coordinate.is_bounds && variable.dimensions != std::vector{variable.name}) {
      names += (names.empty() ? "" : " ") + variable.name;
    }
  }
  if (description.native_grid) {
    names += names.empty() ? "lat lon" : " lat lon";
  }
  return names;
}

/// Files give `flag_masks` the variable's type, in which the highest bit is negative.
void wrap_sign_bit_masks(ResultVariable& variable) {
  const auto entry = variable.attributes.find("flag_masks");
  auto* masks = entry == variable.attributes.end()
                    ? nullptr
                    : std::get_if<std::vector<double>>(&entry->second);
  visit_data_type(variable.type, [&]<typename T>(T) {
    if (masks != nullptr && std::is_integral_v<T> && std::is_signed_v<T>) {
      const double modulus = -2.0 * static_cast<double>(std::numeric_limits<T>::lowest());
      for (double& mask : *masks) {
        mask -= mask >= modulus / 2 && mask < modulus ? modulus : 0;
      }
    }
  });
}

ResultVariable make_data_variable(const StreamVariable& source,
                                  const ResultDescription& description) {
  ResultVariable variable{
      .name = source.name,
      .type = source.output_type,
      .fill_value = is_floating_point(source.output_type) ? std::nullopt : source.fill_value,
      .attributes = make_output_attributes(source.attributes, source.name)};
  wrap_sign_bit_masks(variable);
  for (const ResultAxis& axis : description.axes) {
    if (axis.is_dimension) {
      variable.dimensions.push_back(axis.name);
    }
  }
  if (std::string names = list_non_dimension_coordinates(description); !names.empty()) {
    variable.attributes["coordinates"] = std::move(names);
  }
  // The positions of pixels are too many for the description, so they arrive as variables.
  if (description.axes[kLonAxis].name == get_axis_name(AxisKind::pixel) &&
      std::ranges::count(kPositionNames, source.name) == 0) {
    variable.attributes["coordinates"] = "time lat lon";
  }
  if (std::ranges::count(description.native_coordinates, kCellAreaName, &ResultVariable::name) >
      0) {
    variable.attributes["cell_measures"] = fmt::format("area: {}", kCellAreaName);
  }
  return variable;
}

/// Holds no date and no job id, so that two runs of a query give the same file.
Attributes make_global_attributes(const ResultOrigin& origin) {
  return {{"Conventions", "CF-1.9"},
          {"title", fmt::format("Query result from dataset {}", origin.dataset_name)},
          {"history", fmt::format("nearcut query on version {} of dataset {}",
                                  origin.dataset_version, origin.dataset_name)},
          {"nearcut_query", origin.query_text},
          {"nearcut_dataset", origin.dataset_name},
          {"nearcut_dataset_uuid", origin.dataset_uuid},
          {"nearcut_dataset_version", std::vector{static_cast<double>(origin.dataset_version)}},
          {"nearcut_computation_id", origin.computation_id}};
}

Status check_unique_names(const ResultDescription& description) {
  std::multiset<std::string_view> names = {kBoundsDimension};
  for (const ResultCoordinate& coordinate : description.coordinates) {
    names.insert(coordinate.variable.name);
  }
  for (const auto* variables : {&description.variables, &description.native_coordinates}) {
    for (const ResultVariable& variable : *variables) {
      names.insert(variable.name);
    }
  }
  if (const auto duplicate = std::ranges::adjacent_find(names); duplicate != names.end()) {
    return make_error(ErrorCode::invalid_argument,
                      "the result has two variables, coordinates or dimensions named '{}'",
                      *duplicate);
  }
  return {};
}

}  // namespace

std::int64_t ResultDescription::get_segment_count() const {
  std::int64_t segment_count = 1;
  for (const ResultAxis& axis : axes) {
    segment_count *= std::ssize(axis.edges) - 1;
  }
  return segment_count;
}

Region ResultDescription::get_segment_region(std::int64_t segment_id) const {
  std::array<IndexRange, kResultAxisCount> ranges;
  for (std::size_t axis_index = kResultAxisCount; axis_index-- > 0;) {
    const std::vector<std::int64_t>& edges = axes[axis_index].edges;
    const std::int64_t tile_count = std::ssize(edges) - 1;
    ranges[axis_index] = {edges[segment_id % tile_count], edges[segment_id % tile_count + 1]};
    segment_id /= tile_count;
  }
  return {ranges[kTimeAxis], ranges[kLevelAxis].begin, ranges[kLatAxis], ranges[kLonAxis]};
}

std::int64_t ResultDescription::get_cell_count() const {
  std::int64_t cell_count = 1;
  for (const ResultAxis& axis : axes) {
    cell_count *= axis.size();
  }
  return cell_count;
}

std::uint64_t ResultDescription::get_result_bytes() const {
  std::uint64_t cell_bytes = 0;
  for (const ResultVariable& variable : variables) {
    cell_bytes += get_element_bytes(variable.type);
  }
  return cell_bytes * get_cell_count();
}

std::vector<std::int64_t> ResultDescription::get_coordinate_shape(
    const ResultCoordinate& coordinate) const {
  const ResultAxis& axis = axes[coordinate.axis_index];
  const std::array<std::int64_t, 2> sizes = {axis.size(), 2};
  return {sizes.begin() + (axis.is_dimension ? 0 : 1),
          sizes.end() - (coordinate.is_bounds ? 0 : 1)};
}

Result<ResultDescription> describe_result(ResultOrigin origin, const Schema& schema,
                                          std::vector<std::int64_t> time_edges,
                                          std::vector<std::int64_t> lat_edges,
                                          std::vector<std::int64_t> lon_edges) {
  const Grid& grid = schema.grid;
  std::vector<std::int64_t> level_edges(grid.level->size() + 1);
  std::iota(level_edges.begin(), level_edges.end(), 0);
  const std::array axes = {grid.time.get(), grid.level.get(), grid.lat.get(), grid.lon.get()};
  const std::array edges = {&time_edges, &level_edges, &lat_edges, &lon_edges};

  ResultDescription description{.origin = std::move(origin), .calendar = grid.calendar};
  description.attributes = make_global_attributes(description.origin);
  for (std::size_t index = 0; index < kResultAxisCount; ++index) {
    const std::optional<Axis> renamed = axes[index]->geometry
                                            ? std::optional(name_native_axis(*axes[index], schema))
                                            : std::nullopt;
    const Axis& axis = renamed ? *renamed : *axes[index];
    description.axes[index] = {axis.name, axis.is_dimension, std::move(*edges[index])};
    add_coordinates(axis, index, description);
    if (renamed && !axis.geometry->get_grid_mapping().empty()) {
      description.coordinates[description.coordinates.size() - 2].variable.attributes["axis"] =
          index == kLatAxis ? "Y" : "X";
    }
  }
  if (has_geometry(grid)) {
    add_native_coordinates(schema, description);
  }
  choose_chunk_sizes(description.axes);
  for (const StreamVariable& variable : schema.variables) {
    description.variables.push_back(make_data_variable(variable, description));
  }
  NEARCUT_RETURN_IF_ERROR(check_unique_names(description));
  return description;
}

}  // namespace nearcut
