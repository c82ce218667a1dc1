// The filters `point`, `points` and `track`: the values at given positions.

#include <algorithm>
#include <cmath>
#include <numeric>

#include "filters/common/gather.h"
#include "filters/common/variables.h"
#include "filters/geometry/cell_search.h"
#include "filters/registry.h"
#include "filters/regrid/axis_weights.h"
#include "filters/select/point_sampler.h"
#include "filters/select/position_arrays.h"
#include "filters/select/stencil_sampler.h"
#include "filters/swath/match_pixels.h"
#include "filters/time/time_axis.h"
#include "grid/axis_factory.h"
#include "grid/axis_kind.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxPointCount = 100000;
constexpr std::int64_t kMaxWindowSize = 99;
constexpr FilterTraits kTraits = {.selects_positions = true};

Status check_position_count(std::string_view filter_name, const std::vector<double>& lat,
                            const std::vector<double>& lon) {
  if (lat.size() != lon.size() || lat.empty() || lat.size() > kMaxPointCount) {
    return make_error(
        ErrorCode::invalid_argument,
        "filter '{}': 'lat' has {} elements and 'lon' has {}; expected the same "
        "number, from 1 to {}{}",
        filter_name, lat.size(), lon.size(), kMaxPointCount,
        lat.size() > kMaxPointCount
            ? "; a client divides more among several queries if it downloads the result"
            : "");
  }
  return {};
}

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
      static_cast<std::int32_t>(rows[0].source_index),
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
      cell = PointCell{native_cells[point].cell.row, native_cells[point].cell.column};
      matches.lat[point] = native_cells[point].lat;
      matches.lon[point] = native_cells[point].lon;
    }
  }
  return matches;
}

/// Returns an error if no position has a cell, unless `allows_empty`.
Result<PointMatches> find_nearest_cells(const Grid& grid, std::string_view filter_name,
                                        const std::vector<double>& lat,
                                        const std::vector<double>& lon, bool allows_empty = false) {
  NEARCUT_RETURN_IF_ERROR(check_horizontal_cells(grid, filter_name));
  NEARCUT_RETURN_IF_ERROR(check_position_count(filter_name, lat, lon));
  for (std::size_t point = 0; point < lat.size(); ++point) {
    NEARCUT_RETURN_IF_ERROR(check_position(lat[point], lon[point]));
  }
  PointMatches matches = match_positions(grid, lat, lon);
  if (!allows_empty &&
      std::ranges::none_of(matches.cells, [](const auto& cell) { return cell.has_value(); })) {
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

struct MatchupParameters {
  bool is_track = false;
  Positions positions;
  /// Empty, or has one element per position.
  std::vector<double> levels;
  std::optional<double> tolerance_hours;
  bool is_linear = false;
  std::int32_t window_size = 1;
  /// Empty without a window.
  std::vector<Statistic> statistics;
  bool allows_empty = false;
  /// The dates can be read only in the calendar of the dataset.
  JsonObjectReader reader;
  std::optional<double> max_distance_km;

  [[nodiscard]] std::string_view get_name() const { return is_track ? "track" : "points"; }
};

Status bind_matchups(const MatchupParameters& parameters, Schema& schema) {
  if (!parameters.statistics.empty()) {
    NEARCUT_ASSIGN_OR_RETURN(
        schema.variables, describe_statistics(schema.variables, parameters.statistics, {"area"}));
  } else if (parameters.is_linear) {
    std::ranges::transform(schema.variables, schema.variables.begin(), make_averaged_variable);
  }
  return {};
}

std::vector<Stencil> find_horizontal_stencils(const MatchupParameters& parameters, const Grid& grid,
                                              const PointMatches& matches) {
  const auto find_cells = [&](const Axis& axis, std::int32_t index, double coordinate) {
    return parameters.is_linear ? find_linear_cells(axis, index, coordinate)
                                : find_window_cells(axis, index, parameters.window_size / 2);
  };
  std::vector<Stencil> stencils(matches.cells.size(), {.lat = kEmptyStencil});
  for (std::size_t point = 0; point < stencils.size(); ++point) {
    if (const std::optional<PointCell>& cell = matches.cells[point]) {
      stencils[point].lat = find_cells(*grid.lat, cell->lat_index, parameters.positions.lat[point]);
      stencils[point].lon = find_cells(*grid.lon, cell->lon_index, parameters.positions.lon[point]);
    }
  }
  return stencils;
}

Result<std::vector<double>> read_track_times(const MatchupParameters& parameters,
                                             Calendar calendar) {
  JsonObjectReader reader = parameters.reader;
  std::vector<double> time_values = read_time_array(reader, "time", calendar);
  if (const std::size_t count = parameters.positions.lat.size(); time_values.size() != count) {
    reader.record_error(
        fmt::format("'time' has {} elements and 'lat' has {}; expected the same number",
                    time_values.size(), count));
  }
  NEARCUT_RETURN_IF_ERROR(reader.check_members());
  return time_values;
}

/// Sets the time steps of `stencils`, and returns the times of the positions.
Result<std::vector<double>> match_times(const MatchupParameters& parameters,
                                        const FilterArguments& arguments,
                                        std::span<Stencil> stencils) {
  const Grid& grid = arguments.input_schema.grid;
  NEARCUT_ASSIGN_OR_RETURN(std::vector<double> time_values,
                           read_track_times(parameters, grid.calendar));
  NEARCUT_RETURN_IF_ERROR(check_time_axis(grid, "filter 'track'"));
  const Cadence cadence(arguments);
  std::vector<std::int32_t> steps;
  for (std::size_t point = 0; point < stencils.size(); ++point) {
    const AxisStencil& time = stencils[point].time =
        (parameters.is_linear ? find_linear_steps : find_nearest_step)(
            *grid.time, cadence, time_values[point], parameters.tolerance_hours);
    steps.push_back(time.count > 0 ? time.first_index : -1);
  }
  if (!parameters.allows_empty && std::ranges::all_of(stencils, &Stencil::is_empty)) {
    return make_error(ErrorCode::invalid_argument,
                      "empty selection: no position of filter 'track' is {}; the first time is "
                      "'{}', and the steps are from {} to {}",
                      parameters.is_linear ? "between time steps" : "near a time step",
                      format_time_value(grid.calendar, time_values.front()),
                      format_time_value(grid.calendar, grid.time->values.front()),
                      format_time_value(grid.calendar, grid.time->values.back()));
  }
  arguments.normal_form.add_list("time", time_values);
  arguments.normal_form.add_values("tolerance_hours", parameters.tolerance_hours.value_or(-1));
  arguments.selection_form.add_list("steps", steps);
  return time_values;
}

Status match_levels(const MatchupParameters& parameters, const Axis& level,
                    std::span<Stencil> stencils) {
  if (!is_dimension_of_kind(level, AxisKind::level)) {
    return make_error(ErrorCode::invalid_argument,
                      "filter '{}' has 'level', but its input has no such dimension",
                      parameters.get_name());
  }
  for (std::size_t point = 0; point < stencils.size(); ++point) {
    stencils[point].level = (parameters.is_linear ? find_linear_levels : find_nearest_level)(
        level, parameters.levels[point]);
  }
  if (!parameters.allows_empty && std::ranges::all_of(stencils, [](const Stencil& stencil) {
        return stencil.level.count == 0;
      })) {
    return make_error(ErrorCode::invalid_argument,
                      "empty selection: no 'level' of filter '{}' is within the levels from {} to "
                      "{}; the first is {}",
                      parameters.get_name(), level.values.front(), level.values.back(),
                      parameters.levels.front());
  }
  return {};
}

/// Puts the coordinates along `axis` first. Only a position that is matched to one cell has that
/// cell's coordinate instead of its own.
void add_point_coordinate(const Axis& axis, AxisStencil Stencil::* member, bool is_linear,
                          std::span<const Stencil> stencils, std::vector<double> values,
                          Axis& point_axis) {
  for (std::size_t point = 0; point < stencils.size() && !is_linear; ++point) {
    if (!stencils[point].is_empty()) {
      values[point] = axis.values[(stencils[point].*member).first_index];
    }
  }
  auto& coordinates = point_axis.auxiliary_coordinates;
  coordinates.insert(coordinates.begin(), {axis.name, std::move(values), axis.attributes});
}

FilterPlanResult create_matchup_plan(const MatchupParameters& parameters,
                                     const FilterArguments& arguments) {
  if (parameters.max_distance_km) {
    return make_error(ErrorCode::invalid_argument,
                      "filter 'track': 'max_distance_km' applies only to the pixels of a swath");
  }
  const Grid& grid = arguments.input_schema.grid;
  const auto& [lat, lon] = parameters.positions;
  NormalForm& form = arguments.normal_form;
  parameters.positions.write_normal_form(form);
  form.add_list("levels", parameters.levels);
  form.add_values("method", parameters.is_linear, parameters.window_size);
  write_statistics(parameters.statistics, form);
  if (parameters.is_linear) {
    NEARCUT_RETURN_IF_ERROR(
        check_horizontal_axes(grid, fmt::format("{}' with method 'linear", parameters.get_name())));
  }
  NEARCUT_ASSIGN_OR_RETURN(
      PointMatches matches,
      find_nearest_cells(grid, parameters.get_name(), lat, lon, parameters.allows_empty));
  StencilSampling sampling{.has_times = parameters.is_track,
                           .has_levels = !parameters.levels.empty(),
                           .statistics = parameters.statistics};
  if (!sampling.has_times && !sampling.has_levels && !parameters.is_linear &&
      sampling.statistics.empty()) {
    return create_point_sampler_plan(arguments.input_schema, make_point_axis(grid, matches),
                                     matches.cells);
  }
  std::vector<Stencil>& stencils = sampling.stencils =
      find_horizontal_stencils(parameters, grid, matches);
  if (sampling.has_levels) {
    NEARCUT_RETURN_IF_ERROR(match_levels(parameters, *grid.level, stencils));
  }
  std::vector<double> time_values;
  if (sampling.has_times) {
    NEARCUT_ASSIGN_OR_RETURN(time_values, match_times(parameters, arguments, stencils));
  }
  for (std::size_t point = 0; point < stencils.size(); ++point) {
    if (parameters.is_linear || stencils[point].is_empty()) {
      matches.lat[point] = lat[point];
      matches.lon[point] = lon[point];
    }
  }
  Axis axis = make_point_axis(grid, matches);
  if (sampling.has_levels) {
    add_point_coordinate(*grid.level, &Stencil::level, parameters.is_linear, stencils,
                         parameters.levels, axis);
  }
  if (sampling.has_times) {
    add_point_coordinate(*grid.time, &Stencil::time, parameters.is_linear, stencils,
                         std::move(time_values), axis);
  }
  Schema schema = arguments.input_schema;
  NEARCUT_RETURN_IF_ERROR(bind_matchups(parameters, schema));
  return create_stencil_sampler_plan(std::move(schema), std::move(axis), std::move(sampling));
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

/// A single level applies to all positions.
std::vector<double> read_levels(JsonObjectReader& reader, std::size_t position_count) {
  if (reader.find_member("level") == nullptr) {
    return {};
  }
  std::vector<double> levels = read_coordinate_array(reader, "level");
  if (levels.size() == 1) {
    levels.assign(position_count, double{levels.front()});
  }
  if (levels.size() != position_count ||
      !std::ranges::all_of(levels, [](double level) { return std::isfinite(level); })) {
    reader.record_error(
        fmt::format("'level' has {} elements and 'lat' has {}; expected one finite number, or one "
                    "for each position",
                    levels.size(), position_count));
  }
  return levels;
}

Result<LogicalFilter> make_pixel_track(const std::shared_ptr<const MatchupParameters>& parameters) {
  if (parameters->is_linear || !parameters->statistics.empty() || !parameters->levels.empty()) {
    return make_error(ErrorCode::invalid_argument,
                      "filter 'track' takes the nearest pixel of a swath, so it has no 'window', "
                      "'level' or other 'method'; for those, put 'regrid' before it");
  }
  const auto& [lat, lon] = parameters->positions;
  NEARCUT_RETURN_IF_ERROR(check_position_count(parameters->get_name(), lat, lon));
  return make_pixel_match_filter(
      {lat, lon,
       [parameters](Calendar calendar) { return read_track_times(*parameters, calendar); },
       parameters->tolerance_hours.value_or(kDefaultMatchHours),
       parameters->max_distance_km.value_or(kDefaultMatchKilometres)});
}

LogicalFilter parse_matchups(bool is_track, JsonObjectReader& reader) {
  if (is_track && reader.find_member("time") == nullptr) {
    reader.record_error("'time' is required");
  }
  Positions positions = read_positions(reader);
  std::vector<double> levels = read_levels(reader, positions.lat.size());
  const auto tolerance_hours =
      is_track ? reader.get_in_range<double>("tolerance_hours", 0, 1e9) : std::nullopt;
  const auto max_distance_km =
      is_track ? reader.get_in_range<double>("max_distance_km", 0, 1e5) : std::nullopt;
  const bool is_linear = reader.get_choice("method", {"nearest", "linear"}) == "linear";
  const auto window_size = reader.get_in_range<std::int64_t>("window", 1, kMaxWindowSize);
  std::vector<Statistic> statistics;
  if (window_size) {
    statistics = read_statistics(reader, ReducedDomain::window);
    if (*window_size % 2 == 0) {
      reader.record_error(fmt::format("'window' is {}; expected an odd number", *window_size));
    } else if (is_linear) {
      reader.record_error("'window' and method 'linear' exclude each other");
    }
  } else if (reader.find_member("statistics") != nullptr) {
    reader.record_error("'statistics' needs 'window'");
  }
  const bool allows_empty = reader.get_optional<bool>("allow_empty").value_or(false);
  FilterTraits traits = kTraits;
  traits.averages_values = is_linear || std::ranges::any_of(statistics, &Statistic::is_average);
  traits.combines_cells = is_linear || window_size.has_value();
  const auto parameters = std::make_shared<const MatchupParameters>(
      MatchupParameters{is_track, std::move(positions), std::move(levels), tolerance_hours,
                        is_linear, static_cast<std::int32_t>(window_size.value_or(1)),
                        std::move(statistics), allows_empty, reader, max_distance_km});
  LogicalFilter filter{
      .traits = traits,
      .bind_columns = [parameters](Schema& schema) { return bind_matchups(*parameters, schema); },
      .create_plan =
          [parameters](const FilterArguments& arguments) {
            return create_matchup_plan(*parameters, arguments);
          }};
  if (is_track) {
    filter.make_pixel_filter = std::bind_front(make_pixel_track, parameters);
  }
  return filter;
}

}  // namespace

FilterDefinition define_point_filter() { return {"point", parse_point}; }
FilterDefinition define_points_filter() {
  return {"points", std::bind_front(parse_matchups, /*is_track=*/false)};
}
FilterDefinition define_track_filter() {
  return {"track", std::bind_front(parse_matchups, /*is_track=*/true)};
}

}  // namespace nearcut
