// The filters `point`, `points` and `track`: the cells that are nearest to given positions.

#include <algorithm>
#include <cmath>
#include <numeric>
#include <tuple>

#include "filters/common/gather.h"
#include "filters/registry.h"
#include "filters/regrid/axis_weights.h"
#include "filters/select/point_sampler.h"
#include "filters/select/position_arrays.h"
#include "filters/time/time_axis.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxPointCount = 100000;
constexpr FilterTraits kTraits = {.selects_positions = true};

Result<std::optional<PointCell>> find_nearest_cell(const Grid& grid, double lat, double lon) {
  NEARCUT_RETURN_IF_ERROR(check_position(lat, lon));
  const double shift = kFullCircle * std::round((grid.lon->values.front() - lon) / kFullCircle);
  const auto rows = SourceAxis(*grid.lat, grid.lat->overlap_tolerance, /*is_repeated=*/false)
                        .compute_nearest_taps(lat);
  const auto columns = SourceAxis(*grid.lon, grid.lon->overlap_tolerance, /*is_repeated=*/true)
                           .compute_nearest_taps(lon + shift);
  if (rows.empty() || columns.empty()) {
    return std::nullopt;
  }
  return PointCell{
      0, static_cast<std::int32_t>(rows[0].source_index),
      static_cast<std::int32_t>(wrap_index(columns[0].source_index, grid.lon->size()))};
}

/// Returns an error if no position has a cell.
Result<std::vector<std::optional<PointCell>>> find_nearest_cells(const Grid& grid,
                                                                 std::string_view filter_name,
                                                                 const std::vector<double>& lat,
                                                                 const std::vector<double>& lon) {
  NEARCUT_RETURN_IF_ERROR(check_horizontal_axes(grid, filter_name));
  if (lat.size() != lon.size() || lat.empty() || lat.size() > kMaxPointCount) {
    return make_error(ErrorCode::invalid_argument,
                      "filter '{}': 'lat' has {} elements and 'lon' has {}; expected the same "
                      "number, from 1 to {}",
                      filter_name, lat.size(), lon.size(), kMaxPointCount);
  }
  std::vector<std::optional<PointCell>> cells(lat.size());
  for (std::size_t point = 0; point < cells.size(); ++point) {
    NEARCUT_ASSIGN_OR_RETURN(cells[point], find_nearest_cell(grid, lat[point], lon[point]));
  }
  if (std::ranges::none_of(cells, [](const auto& cell) { return cell.has_value(); })) {
    return make_error(ErrorCode::invalid_argument,
                      "empty selection: no position of filter '{}' lies in a cell; the first is "
                      "lat={}, lon={}, and the cells cover lat {} to {}, lon {} to {}",
                      filter_name, lat[0], lon[0], grid.lat->lower_bounds.front(),
                      grid.lat->upper_bounds.back(), grid.lon->lower_bounds.front(),
                      grid.lon->upper_bounds.back());
  }
  return cells;
}

/// Returns the coordinates of `cells` along `axis`. A point without a cell keeps its own.
AuxiliaryCoordinate make_point_coordinate(const Axis& axis, std::int32_t PointCell::* index,
                                          std::span<const std::optional<PointCell>> cells,
                                          std::vector<double> values) {
  for (std::size_t point = 0; point < cells.size(); ++point) {
    values[point] = cells[point] ? axis.values[(*cells[point]).*index] : values[point];
  }
  return {axis.name, std::move(values), axis.attributes};
}

Axis make_point_axis(const Grid& grid, std::span<const std::optional<PointCell>> cells,
                     const std::vector<double>& lat, const std::vector<double>& lon) {
  Axis axis{.name = "point",
            .values = std::vector<double>(cells.size()),
            .attributes = {{"long_name", "index of the position in the query"}},
            .auxiliary_coordinates = {
                make_point_coordinate(*grid.lat, &PointCell::lat_index, cells, lat),
                make_point_coordinate(*grid.lon, &PointCell::lon_index, cells, lon)}};
  std::iota(axis.values.begin(), axis.values.end(), 0);
  return axis;
}

/// Replaces `axis` by a scalar coordinate.
AxisMapping select_single_cell(std::shared_ptr<const Axis>& axis, std::int64_t index) {
  AxisMapping mapping(*axis);
  mapping.append_target(std::array{Tap{index}});
  Axis scalar_axis = gather_axis(*axis, std::array{index});
  scalar_axis.is_dimension = scalar_axis.is_periodic = false;
  axis = std::make_shared<Axis>(std::move(scalar_axis));
  return mapping;
}

struct Positions {
  std::vector<double> lat;
  std::vector<double> lon;

  void write_normal_form(NormalForm& form) const {
    form.add_list("lat", lat);
    form.add_list("lon", lon);
  }
};

FilterPlanResult create_point_plan(const Positions& position, const FilterArguments& arguments) {
  position.write_normal_form(arguments.normal_form);
  Schema schema = arguments.input_schema;
  NEARCUT_ASSIGN_OR_RETURN(const auto cells,
                           find_nearest_cells(schema.grid, "point", position.lat, position.lon));
  HorizontalMapping mapping{select_single_cell(schema.grid.lat, cells[0]->lat_index),
                            select_single_cell(schema.grid.lon, cells[0]->lon_index)};
  return create_gather_plan(std::move(schema), {.horizontal = std::move(mapping)});
}

FilterPlanResult create_points_plan(const Positions& positions, const FilterArguments& arguments) {
  positions.write_normal_form(arguments.normal_form);
  const auto& [lat, lon] = positions;
  const Grid& grid = arguments.input_schema.grid;
  NEARCUT_ASSIGN_OR_RETURN(const auto cells, find_nearest_cells(grid, "points", lat, lon));
  return create_point_sampler_plan(arguments.input_schema, make_point_axis(grid, cells, lat, lon),
                                   cells, /*is_track=*/false);
}

/// Prefers a step whose bounds hold `time_value`, then the nearer step, then the later one.
std::optional<std::int64_t> find_nearest_step(const Axis& time, const Cadence& cadence,
                                              double time_value,
                                              std::optional<double> tolerance_hours) {
  const auto get_cost = [&](std::int64_t step) {
    const bool is_outside = time.lower_bounds.empty() || time_value < time.lower_bounds[step] ||
                            time_value >= time.upper_bounds[step];
    const double centre =
        is_outside && !tolerance_hours ? get_step_midpoint(time, step) : time.values[step];
    return std::tuple(is_outside, std::abs(centre - time_value), -step);
  };
  // A coordinate may lie outside its bounds, and bounds may overlap.
  const std::int64_t next_by_midpoint = count_steps_before(time, time_value);
  const std::int64_t next_by_coordinate =
      std::ranges::upper_bound(time.values, time_value) - time.values.begin();
  std::array<std::int64_t, 4> candidates = {next_by_midpoint - 1, next_by_midpoint,
                                            next_by_coordinate - 1, next_by_coordinate};
  for (std::int64_t& candidate : candidates) {
    candidate = std::clamp<std::int64_t>(candidate, 0, time.size() - 1);
  }
  const std::int64_t step = std::ranges::min(candidates, {}, get_cost);
  const auto [is_outside, distance, order] = get_cost(step);
  const bool is_match =
      !is_outside || (tolerance_hours ? distance <= *tolerance_hours * 3600
                                      : cadence.is_nearest_step(step, time_value));
  return is_match ? std::optional(step) : std::nullopt;
}

/// Sets the time step of each of `cells`, or clears the cell.
Status match_times(const FilterArguments& arguments, std::span<const double> time_values,
                   std::optional<double> tolerance_hours,
                   std::span<std::optional<PointCell>> cells) {
  const Grid& grid = arguments.input_schema.grid;
  const Cadence cadence(arguments);
  for (std::size_t point = 0; point < cells.size(); ++point) {
    std::optional<PointCell>& cell = cells[point];
    if (const auto step =
            find_nearest_step(*grid.time, cadence, time_values[point], tolerance_hours);
        step && cell) {
      cell->time_index = static_cast<std::int32_t>(*step);
    } else {
      cell.reset();
    }
  }
  if (std::ranges::none_of(cells, [](const auto& cell) { return cell.has_value(); })) {
    return make_error(ErrorCode::invalid_argument,
                      "empty selection: no position of filter 'track' is near a time step; the "
                      "first time is '{}', and the steps are from {} to {}",
                      format_time_value(grid.calendar, time_values.front()),
                      format_time_value(grid.calendar, grid.time->values.front()),
                      format_time_value(grid.calendar, grid.time->values.back()));
  }
  return {};
}

struct TrackParameters {
  Positions positions;
  std::optional<double> tolerance_hours;
  /// The dates can be read only in the calendar of the dataset.
  JsonObjectReader reader;
};

FilterPlanResult create_track_plan(const TrackParameters& track, const FilterArguments& arguments) {
  JsonObjectReader parameters = track.reader;
  const Grid& grid = arguments.input_schema.grid;
  const auto time_values = read_time_array(parameters, "time", grid.calendar);
  const auto& [lat, lon] = track.positions;
  if (time_values.size() != lat.size()) {
    parameters.record_error(
        fmt::format("'time' has {} elements and 'lat' has {}; expected the same number",
                    time_values.size(), lat.size()));
  }
  NEARCUT_RETURN_IF_ERROR(parameters.check_members());
  NEARCUT_RETURN_IF_ERROR(check_time_axis(grid, "filter 'track'"));
  NEARCUT_ASSIGN_OR_RETURN(auto cells, find_nearest_cells(grid, "track", lat, lon));
  NEARCUT_RETURN_IF_ERROR(match_times(arguments, time_values, track.tolerance_hours, cells));
  track.positions.write_normal_form(arguments.normal_form);
  arguments.normal_form.add_list("time", time_values);
  arguments.normal_form.add_values("tolerance_hours", track.tolerance_hours.value_or(-1));
  std::vector<std::int32_t> steps(cells.size());
  std::ranges::transform(cells, steps.begin(),
                         [](const auto& cell) { return cell ? cell->time_index : -1; });
  arguments.selection_form.add_list("steps", steps);
  Axis axis = make_point_axis(grid, cells, lat, lon);
  axis.auxiliary_coordinates.insert(
      axis.auxiliary_coordinates.begin(),
      make_point_coordinate(*grid.time, &PointCell::time_index, cells, time_values));
  return create_point_sampler_plan(arguments.input_schema, std::move(axis), std::move(cells),
                                   /*is_track=*/true);
}

LogicalFilter parse_point(JsonObjectReader& reader) {
  return make_logical_filter(
      {kTraits},
      Positions{{reader.get_required<double>("lat")}, {reader.get_required<double>("lon")}},
      create_point_plan);
}

Positions read_positions(JsonObjectReader& reader) {
  return {read_coordinate_array(reader, "lat"), read_coordinate_array(reader, "lon")};
}

LogicalFilter parse_points(JsonObjectReader& reader) {
  return make_logical_filter({kTraits}, read_positions(reader), create_points_plan);
}

LogicalFilter parse_track(JsonObjectReader& reader) {
  if (reader.find_member("time") == nullptr) {
    reader.record_error("'time' is required");
  }
  TrackParameters track{read_positions(reader),
                        reader.get_in_range<double>("tolerance_hours", 0, 1e9), reader};
  return make_logical_filter({kTraits}, std::move(track), create_track_plan);
}

}  // namespace

FilterDefinition define_point_filter() { return {"point", parse_point}; }
FilterDefinition define_points_filter() { return {"points", parse_points}; }
FilterDefinition define_track_filter() { return {"track", parse_track}; }

}  // namespace nearcut
