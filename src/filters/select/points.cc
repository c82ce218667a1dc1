// The filters `point`, `points` and `track`: the cells that are nearest to given positions.

#include <algorithm>
#include <cmath>
#include <numeric>
#include <tuple>

#include "filters/common/gather.h"
#include "filters/geometry/cell_search.h"
#include "filters/registry.h"
#include "filters/regrid/axis_weights.h"
#include "filters/select/point_sampler.h"
#include "filters/select/position_arrays.h"
#include "filters/time/time_axis.h"
#include "grid/axis_factory.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxPointCount = 100000;
constexpr FilterTraits kTraits = {.selects_positions = true};

/// The cells of positions, and their centres. A position without a cell keeps its coordinates.
struct PointMatches {
  std::vector<std::optional<PointCell>> cells;
  std::vector<double> lat;
  std::vector<double> lon;
};

std::optional<PointCell> find_nearest_cell(const Grid& grid, double lat, double lon) {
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

PointMatches match_positions(const Grid& grid, const std::vector<double>& lat,
                             const std::vector<double>& lon) {
  PointMatches matches{std::vector<std::optional<PointCell>>(lat.size()), lat, lon};
  const std::vector<LocatedCell> native_cells =
      has_geometry(grid) ? locate_positions(grid, lat, lon) : std::vector<LocatedCell>();
  for (std::size_t point = 0; point < lat.size(); ++point) {
    std::optional<PointCell>& cell = matches.cells[point];
    if (!has_geometry(grid) && (cell = find_nearest_cell(grid, lat[point], lon[point]))) {
      matches.lat[point] = grid.lat->values[cell->lat_index];
      matches.lon[point] = grid.lon->values[cell->lon_index];
    } else if (has_geometry(grid) && native_cells[point].cell.is_found) {
      cell = PointCell{0, native_cells[point].cell.row, native_cells[point].cell.column};
      matches.lat[point] = native_cells[point].lat;
      matches.lon[point] = native_cells[point].lon;
    }
  }
  return matches;
}

/// Returns an error if no position has a cell.
Result<PointMatches> find_nearest_cells(const Grid& grid, std::string_view filter_name,
                                        const std::vector<double>& lat,
                                        const std::vector<double>& lon) {
  NEARCUT_RETURN_IF_ERROR(check_horizontal_cells(grid, filter_name));
  if (lat.size() != lon.size() || lat.empty() || lat.size() > kMaxPointCount) {
    return make_error(ErrorCode::invalid_argument,
                      "filter '{}': 'lat' has {} elements and 'lon' has {}; expected the same "
                      "number, from 1 to {}",
                      filter_name, lat.size(), lon.size(), kMaxPointCount);
  }
  for (std::size_t point = 0; point < lat.size(); ++point) {
    NEARCUT_RETURN_IF_ERROR(check_position(lat[point], lon[point]));
  }
  PointMatches matches = match_positions(grid, lat, lon);
  if (std::ranges::none_of(matches.cells, [](const auto& cell) { return cell.has_value(); })) {
    NEARCUT_ASSIGN_OR_RETURN(const Grid extent,
                             has_geometry(grid) ? make_enclosing_grid(grid, {}) : grid);
    return make_error(ErrorCode::invalid_argument,
                      "empty selection: no position of filter '{}' lies in a cell; the first is "
                      "lat={}, lon={}, and the cells cover lat {} to {}, lon {} to {}",
                      filter_name, lat[0], lon[0], extent.lat->lower_bounds.front(),
                      extent.lat->upper_bounds.back(), extent.lon->lower_bounds.front(),
                      extent.lon->upper_bounds.back());
  }
  return matches;
}

/// Returns the axes of latitude and longitude that describe the centres of the cells of `grid`. On
/// a native grid they have one cell, at the first of `matches`.
std::array<std::shared_ptr<const Axis>, 2> get_position_axes(const Grid& grid,
                                                             const PointMatches& matches) {
  if (!has_geometry(grid)) {
    return {grid.lat, grid.lon};
  }
  const auto make_cell = [](double value) {
    return Axis{.values = {value}, .lower_bounds = {value}, .upper_bounds = {value}};
  };
  return {std::make_shared<Axis>(make_latitude_axis(make_cell(matches.lat.front()))),
          std::make_shared<Axis>(make_longitude_axis(make_cell(matches.lon.front())))};
}

Axis make_point_axis(const Grid& grid, const PointMatches& matches) {
  const auto [lat, lon] = get_position_axes(grid, matches);
  Axis axis{.name = "point",
            .values = std::vector<double>(matches.cells.size()),
            .attributes = {{"long_name", "index of the position in the query"}},
            .auxiliary_coordinates = {{lat->name, matches.lat, lat->attributes},
                                      {lon->name, matches.lon, lon->attributes}}};
  std::iota(axis.values.begin(), axis.values.end(), 0);
  return axis;
}

/// Replaces `axis` by a scalar coordinate, which is from `position_axis` if that differs from it.
AxisMapping select_single_cell(std::shared_ptr<const Axis>& axis, std::int64_t index,
                               const std::shared_ptr<const Axis>& position_axis) {
  AxisMapping mapping(*axis);
  mapping.append_target(std::array{Tap{index}});
  Axis scalar_axis = position_axis == axis ? gather_axis(*axis, std::array{index}) : *position_axis;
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
  NEARCUT_ASSIGN_OR_RETURN(const PointMatches matches,
                           find_nearest_cells(schema.grid, "point", position.lat, position.lon));
  const auto [lat, lon] = get_position_axes(schema.grid, matches);
  HorizontalMapping mapping{select_single_cell(schema.grid.lat, matches.cells[0]->lat_index, lat),
                            select_single_cell(schema.grid.lon, matches.cells[0]->lon_index, lon)};
  return create_gather_plan(std::move(schema), {.horizontal = std::move(mapping)});
}

FilterPlanResult create_points_plan(const Positions& positions, const FilterArguments& arguments) {
  positions.write_normal_form(arguments.normal_form);
  const auto& [lat, lon] = positions;
  const Grid& grid = arguments.input_schema.grid;
  NEARCUT_ASSIGN_OR_RETURN(const PointMatches matches,
                           find_nearest_cells(grid, "points", lat, lon));
  return create_point_sampler_plan(arguments.input_schema, make_point_axis(grid, matches),
                                   matches.cells, /*is_track=*/false);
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
  NEARCUT_ASSIGN_OR_RETURN(PointMatches matches, find_nearest_cells(grid, "track", lat, lon));
  std::vector<std::optional<PointCell>>& cells = matches.cells;
  NEARCUT_RETURN_IF_ERROR(match_times(arguments, time_values, track.tolerance_hours, cells));
  track.positions.write_normal_form(arguments.normal_form);
  arguments.normal_form.add_list("time", time_values);
  arguments.normal_form.add_values("tolerance_hours", track.tolerance_hours.value_or(-1));
  std::vector<std::int32_t> steps(cells.size());
  std::ranges::transform(cells, steps.begin(),
                         [](const auto& cell) { return cell ? cell->time_index : -1; });
  arguments.selection_form.add_list("steps", steps);
  AuxiliaryCoordinate times{grid.time->name, time_values, grid.time->attributes};
  for (std::size_t point = 0; point < cells.size(); ++point) {
    if (const std::optional<PointCell>& cell = cells[point]) {
      times.values[point] = grid.time->values[cell->time_index];
    } else {
      matches.lat[point] = lat[point];
      matches.lon[point] = lon[point];
    }
  }
  Axis axis = make_point_axis(grid, matches);
  axis.auxiliary_coordinates.insert(axis.auxiliary_coordinates.begin(), std::move(times));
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
