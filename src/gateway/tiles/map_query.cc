#include "gateway/tiles/map_query.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <numbers>
#include <set>

#include "base/text.h"
#include "filters/space/cell_fields.h"
#include "gateway/search/dataset_overview.h"
#include "grid/box.h"
#include "grid/date_text.h"
#include "grid/geometry/native_grid.h"
#include "grid/swath/granule_page.h"
#include "service/path_parameters.h"
#include "stream/buffer.h"

namespace nearcut {
namespace {

constexpr std::string_view kLatestTime = "latest";
constexpr double kPoleLatitude = 90;
constexpr double kKilometresPerDegree = 111.195;
constexpr double kRadiansPerDegree = std::numbers::pi / 180;

/// The target resolutions of a map.
constexpr auto kResolutions =
    std::to_array({0.25, 0.1, 0.05, 0.02, 0.01, 0.005, 0.002, 0.001, 5e-4, 2e-4, 1e-4, 5e-5, 1e-5});
/// A regrid by less than this costs more than it saves.
constexpr double kMinRegridFactor = 1.5;
constexpr std::int64_t kMaxStoredCellCount = kMaxMapResultBytes / sizeof(double);
/// The outlines of the cells of a native grid are drawn with this many steps.
constexpr double kStepsPerNativeCell = 16;
/// The footprint of a track is much larger than its pixels.
constexpr double kMaxBinDegrees = 0.5;
constexpr std::int64_t kMaxListedStepCount = 20000;

double get_pixel_degrees(const GeographicExtent& extent) {
  return std::max(extent.east - extent.west, extent.north - extent.south) / kRasterSize;
}

double compute_mean_width(const Axis& axis) {
  return (axis.upper_bounds.back() - axis.lower_bounds.front()) / static_cast<double>(axis.size());
}

double find_max_width(const Axis& axis) {
  double width = 0;
  for (std::int64_t index = 0; index < axis.size(); ++index) {
    width = std::max(width, axis.upper_bounds[index] - axis.lower_bounds[index]);
  }
  return width;
}

/// The rectangles of footprints are larger than their pixels, so bins of this size have few gaps.
double estimate_pixel_degrees(const Dataset& dataset) {
  std::vector<double> sizes;
  for (const Footprint& footprint : dataset.granule_pages.front()->footprints) {
    const double area =
        (footprint.lat.max - footprint.lat.min) * (footprint.lon.max - footprint.lon.min);
    sizes.push_back(std::sqrt(area / static_cast<double>(footprint.pixel_count)));
  }
  std::ranges::sort(sizes);
  return sizes.empty() ? 0 : sizes[sizes.size() / 2];
}

/// Returns the side of the largest cell on the diagonal's quarters.
double estimate_native_cell_degrees(const Grid& grid) {
  double max_area = 0;
  std::vector<double> area(get_row_stride(1));
  for (const std::int64_t quarter : {1, 2, 3}) {
    const std::int64_t row = grid.lat->size() * quarter / 4;
    const std::int64_t column = grid.lon->size() * quarter / 4;
    write_cell_field(grid, CellField::area, {{0, 1}, 0, {row, row + 1}, {column, column + 1}},
                     area);
    max_area = std::fmax(max_area, area.front());
  }
  return max_area > 0 ? std::sqrt(max_area) / kKilometresPerDegree : 1;
}

double estimate_cell_degrees(const Dataset& dataset) {
  const Grid& grid = dataset.grid;
  if (is_swath(grid)) {
    return estimate_pixel_degrees(dataset);
  }
  return has_geometry(grid)
             ? estimate_native_cell_degrees(grid)
             : std::min(compute_mean_width(*grid.lat), compute_mean_width(*grid.lon));
}

/// Returns the coarsest resolution that is at most `max_degrees`, but not below `min_degrees`.
double choose_resolution(double max_degrees, double min_degrees) {
  if (min_degrees > kResolutions.front()) {
    return kMaxBinDegrees;
  }
  double resolution = kResolutions.front();
  for (const double finer : kResolutions) {
    resolution = resolution > max_degrees && finer >= min_degrees ? finer : resolution;
  }
  return resolution;
}

/// Widens `extent` by the margins, and then to multiples of `step` unless that is 0.
Box make_box(const GeographicExtent& extent, double lat_margin, double lon_margin, double step) {
  const auto widen = [step](double lower, double upper) {
    return step == 0 ? std::array{lower, upper}
                     : std::array{std::floor(lower / step) * step, std::ceil(upper / step) * step};
  };
  const auto [south, north] = widen(extent.south - lat_margin, extent.north + lat_margin);
  const auto [west, east] = widen(extent.west - lon_margin, extent.east + lon_margin);
  const double first = widen(extent.west, extent.east).front();
  return {.lat = std::array{std::max(south, -kPoleLatitude), std::min(north, kPoleLatitude)},
          .lon = east - west < kFullCircle ? std::array{west, east}
                                           : std::array{first, first + kFullCircle}};
}

struct HorizontalPlan {
  Box box;
  /// 0 if the stored cells are read.
  double resolution = 0;
  bool is_nearest = false;
};

/// Returns nothing if no cell lies in `extent`.
std::optional<HorizontalPlan> plan_cells(const Dataset& dataset, const GeographicExtent& extent,
                                         bool may_average) {
  const Grid& grid = dataset.grid;
  const double pixel_degrees = get_pixel_degrees(extent);
  const double cell_degrees = estimate_cell_degrees(dataset);
  if (is_swath(grid)) {
    const double resolution = choose_resolution(pixel_degrees, cell_degrees);
    return HorizontalPlan{make_box(extent, 0, 0, resolution), resolution};
  }
  if (has_geometry(grid)) {
    const double resolution = choose_resolution(
        pixel_degrees, std::min(cell_degrees / kStepsPerNativeCell, kResolutions.front()));
    const double max_lat = std::min(std::max(-extent.south, extent.north), 85.0);
    const Box box = make_box(extent, cell_degrees,
                             cell_degrees / std::cos(max_lat * kRadiansPerDegree), resolution);
    if (!find_centre_extent(grid).overlaps_extent(get_box_extent(box))) {
      return std::nullopt;
    }
    return HorizontalPlan{box, resolution,
                          !may_average || resolution < kMinRegridFactor * cell_degrees};
  }
  // A box selects by centres, which may lie anywhere in their cells.
  const Box stored_box = make_box(extent, find_max_width(*grid.lat), find_max_width(*grid.lon), 0);
  const Result<Selection> stored = select_box(grid, stored_box);
  if (!stored) {
    return std::nullopt;
  }
  const double resolution = choose_resolution(pixel_degrees, 0);
  if (resolution < kMinRegridFactor * cell_degrees &&
      stored->lat.size() * stored->lon.size() <= kMaxStoredCellCount) {
    return HorizontalPlan{stored_box};
  }
  return HorizontalPlan{make_box(extent, 0, 0, resolution), resolution, !may_average};
}

std::string format_day(Calendar calendar, double time_value) {
  const std::string text = format_time_value(calendar, time_value);
  return text.substr(0, text.find('T'));
}

/// Returns a bound that selects only that step.
std::string format_step_time(const Grid& grid, std::int64_t index) {
  constexpr std::string_view kWholeSecond = ".000000";
  const double value = grid.time->values[index];
  if (!has_kind(*grid.time, AxisKind::time)) {
    return fmt::format("{}", value);
  }
  std::string text = format_time_bound(grid.calendar, value);
  text.resize(text.size() - (text.ends_with(kWholeSecond) ? kWholeSecond.size() : 0));
  return text;
}

/// Sets the member of `box`, and returns whether it may select several steps.
Result<bool> select_time(const Dataset& dataset, std::string time, Json& box) {
  const Grid& grid = dataset.grid;
  if (!grid.time->is_dimension) {
    if (time != kLatestTime) {
      return make_error(ErrorCode::invalid_argument,
                        "dataset '{}' has no time axis, so TIME must be '{}' instead of '{}'",
                        dataset.name, kLatestTime, time);
    }
    return false;
  }
  if (time == kLatestTime) {
    time = is_swath(grid) ? format_day(grid.calendar, find_swath_time(dataset).max)
                          : format_step_time(grid, grid.time->size() - 1);
  }
  if (!has_kind(*grid.time, AxisKind::time)) {
    NEARCUT_ASSIGN_OR_RETURN(const double value, parse_number_parameter(grid.time->name, time));
    NEARCUT_RETURN_IF_ERROR(
        select_box(grid, {.result_axes = {{*find_axis_kind(grid.time->name), {value, value}}}}));
    box[grid.time->name] = value;
    return false;
  }
  box["time"] = time;
  if (is_swath(grid)) {
    NEARCUT_ASSIGN_OR_RETURN(const TimePeriod period, parse_time_period(grid.calendar, time));
    return period.exclusive_max - period.inclusive_min > kSecondsPerDay;
  }
  NEARCUT_ASSIGN_OR_RETURN(const Selection steps, select_box(grid, {.time = {{time, time}}}));
  return steps.time.size() > 1;
}

Status select_level(const Grid& grid, std::optional<double> level, Json& box) {
  if (level) {
    NEARCUT_RETURN_IF_ERROR(select_box(grid, {.level = {{*level, *level}}}));
  }
  if (grid.level->is_dimension) {
    box[grid.level->name] = level.value_or(grid.level->values.front());
  }
  return {};
}

Result<const DatasetVariable*> find_variable(const Dataset& dataset, const std::string& name) {
  std::vector<std::string> names;
  std::ranges::transform(dataset.variables, std::back_inserter(names), &DatasetVariable::name);
  if (const auto index = find_name(names, name)) {
    return &dataset.variables[*index];
  }
  return make_error(ErrorCode::invalid_argument, "unknown variable '{}'; valid variables: {}", name,
                    join_names(names));
}

std::vector<std::string> list_times(const Dataset& dataset) {
  const Grid& grid = dataset.grid;
  std::vector<std::string> times;
  if (is_swath(grid)) {
    std::set<double> days;
    for (const auto& page : dataset.granule_pages) {
      days.insert({std::floor(page->time.min / kSecondsPerDay),
                   std::floor(page->time.max / kSecondsPerDay)});
    }
    std::ranges::transform(days, std::back_inserter(times), [&](double day) {
      return format_day(grid.calendar, day * kSecondsPerDay);
    });
  } else if (grid.time->is_dimension) {
    const std::int64_t stride = divide_rounding_up(grid.time->size(), kMaxListedStepCount);
    for (std::int64_t index = (grid.time->size() - 1) % stride; index < grid.time->size();
         index += stride) {
      times.push_back(format_step_time(grid, index));
    }
  }
  return times;
}

}  // namespace

bool has_coarse_pixels(const PixelEdges& edges) {
  return get_pixel_degrees(edges.get_extent()) >= kResolutions.front();
}

PixelEdges get_world_edges() {
  return divide_extent({-kPoleLatitude, kPoleLatitude, -kFullCircle / 2, kFullCircle / 2});
}

Status check_map_axes(const Dataset& dataset) {
  const Grid& grid = dataset.grid;
  if (is_swath(grid) || has_geometry(grid) ||
      (is_dimension_of_kind(*grid.lat, AxisKind::lat) &&
       is_dimension_of_kind(*grid.lon, AxisKind::lon))) {
    return {};
  }
  return make_error(ErrorCode::invalid_argument,
                    "dataset '{}' has no map, because its dimensions are {}", dataset.name,
                    format_dimension_names(grid));
}

Result<MapQuery> make_map_query(const Dataset& dataset, const MapSelection& selection,
                                const PixelEdges& edges) {
  NEARCUT_ASSIGN_OR_RETURN(const DatasetVariable* variable,
                           find_variable(dataset, selection.variable_name));
  const bool may_average =
      variable->kind != VariableKind::flag && variable->kind != VariableKind::direction;
  Json box = Json::object();
  NEARCUT_ASSIGN_OR_RETURN(const bool has_several_steps, select_time(dataset, selection.time, box));
  NEARCUT_RETURN_IF_ERROR(select_level(dataset.grid, selection.level, box));
  const std::optional<HorizontalPlan> plan = plan_cells(dataset, edges.get_extent(), may_average);
  if (!plan) {
    return MapQuery{};
  }
  box["lat"] = *plan->box.lat;
  box["lon"] = *plan->box.lon;
  Json filters = Json::array();
  if (!selection.mask.empty()) {
    filters.push_back({{"name", "mask"}, {"keep", selection.mask}});
  }
  if (plan->resolution > 0) {
    filters.push_back({{"name", "regrid"}, {"resolution", plan->resolution}});
    if (plan->is_nearest) {
      filters.back()["method"] = "nearest";
    }
  }
  if (has_several_steps) {
    filters.push_back({{"name", "reduce_time"}});
  }
  Json query = {{"dataset", dataset.name},
                {"version", dataset.version},
                {"variables", Json::array({variable->name})},
                {"box", std::move(box)},
                {"filters", std::move(filters)},
                {"dtype", "float32"}};
  if (!selection.may_reuse_work) {
    query["cache"] = false;
  }
  return MapQuery{format_json(query), may_average};
}

Json describe_map_axes(const Dataset& dataset) {
  const GeographicExtent extent = find_dataset_extent(dataset);
  const double zoom = std::log2(kFullCircle / kRasterSize / estimate_cell_degrees(dataset));
  const Axis& level = *dataset.grid.level;
  return {{"version", dataset.version},
          {"bounds", {extent.west, extent.south, extent.east, extent.north}},
          {"native_zoom", static_cast<int>(std::clamp<double>(std::ceil(zoom), 0, kMaxZoom))},
          {"times", list_times(dataset)},
          {"levels", level.is_dimension ? Json(level.values) : Json::array()}};
}

std::size_t estimate_map_axes_bytes(const Dataset& dataset) {
  constexpr std::size_t kBytesPerListedValue = 256;
  return kBytesPerListedValue *
         (std::min(dataset.grid.time->size(), kMaxListedStepCount) + dataset.grid.level->size());
}

}  // namespace nearcut
