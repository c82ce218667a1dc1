#include "gateway/search/dataset_overview.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/text.h"
#include "grid/geometry/native_grid.h"
#include "grid/swath/granule_page.h"

namespace nearcut {
namespace {

constexpr std::size_t kMaxTitleBytes = 500;

std::string collect_searched_text(const Dataset& dataset) {
  std::string text = dataset.name;
  const auto append_attributes = [&](const Attributes& attributes,
                                     std::initializer_list<const char*> names) {
    for (const char* name : names) {
      text += '\n' + get_attribute<std::string>(attributes, name);
    }
  };
  append_attributes(dataset.attributes, {"title", "keywords", "platform", "sensor", "instrument"});
  for (const DatasetVariable& variable : dataset.variables) {
    text += '\n' + variable.name;
    append_attributes(variable.attributes, {"long_name", "standard_name"});
  }
  return to_lower_case(text);
}

/// Returns the range of the centres of `axis`, or of its auxiliary coordinate `name`. A reduced
/// axis gives the range that it covers.
Interval find_centres(const Axis& axis, std::string_view name) {
  Interval centres;
  const auto include_values = [&](const std::vector<double>& values) {
    std::ranges::for_each(values, std::bind_front(&Interval::include_value, &centres));
  };
  if (axis.name == name && axis.is_dimension) {
    include_values(axis.values);
  } else if (axis.name == name) {
    include_values(axis.lower_bounds);
    include_values(axis.upper_bounds);
  }
  for (const AuxiliaryCoordinate& coordinate : axis.auxiliary_coordinates) {
    if (coordinate.name == name) {
      include_values(coordinate.values);
    }
  }
  return centres;
}

struct CoordinateRange {
  Interval centres;
  Interval cells;
};

CoordinateRange find_coordinate_range(const Grid& grid, std::string_view name) {
  CoordinateRange range;
  for (const Axis* axis : list_axes(grid)) {
    range.centres.include_interval(find_centres(*axis, name));
    if (axis->name == name && !axis->lower_bounds.empty()) {
      range.cells = {axis->lower_bounds.front(), axis->upper_bounds.back()};
    }
  }
  range.cells.include_interval(range.centres);
  return range;
}

/// A day that the Gregorian month lacks continues into the next month.
double convert_to_gregorian(Calendar calendar, double time_value) {
  const DateTime date = to_date_time(calendar, time_value);
  return to_time_value(Calendar::proleptic_gregorian, {date.year, date.month}) +
         (date.day - 1) * kSecondsPerDay + date.second_of_day;
}

}  // namespace

std::size_t DatasetOverview::estimate_bytes() const {
  constexpr std::size_t kFixedBytes = 512;
  return kFixedBytes + title.size() + searched_text.size();
}

GeographicExtent find_dataset_extent(const Dataset& dataset) {
  if (is_swath(dataset)) {
    std::vector<GeographicExtent> page_extents;
    for (const auto& page : dataset.granule_pages) {
      std::vector<GeographicExtent> extents;
      for (const Footprint& footprint : page->footprints) {
        extents.push_back(
            {footprint.lat.min, footprint.lat.max, footprint.lon.min, footprint.lon.max});
      }
      page_extents.push_back(unite_extents(std::move(extents)));
    }
    return unite_extents(std::move(page_extents));
  }
  if (has_geometry(dataset.grid)) {
    return find_centre_extent(dataset.grid);
  }
  const Interval lat = find_coordinate_range(dataset.grid, "lat").cells;
  const Interval lon = find_coordinate_range(dataset.grid, "lon").cells;
  if (lat.empty() || lon.empty()) {
    return {};
  }
  return {lat.min, lat.max, lon.min, std::min(lon.max, lon.min + kFullCircle)};
}

DatasetOverview create_overview(const Dataset& dataset) {
  DatasetOverview overview{
      .title = get_attribute<std::string>(dataset.attributes, "title").substr(0, kMaxTitleBytes),
      .searched_text = collect_searched_text(dataset),
      .extent = find_dataset_extent(dataset)};
  const Grid& grid = dataset.grid;
  const CoordinateRange time =
      is_swath(dataset) ? CoordinateRange{find_swath_time(dataset), find_swath_time(dataset)}
                        : find_coordinate_range(grid, "time");
  if (!time.centres.empty()) {
    overview.dates = {format_time_value(grid.calendar, time.centres.min),
                      format_time_value(grid.calendar, time.centres.max)};
    // The period ends at an upper bound, but after the last date.
    const double end = std::max(time.cells.max, time.centres.max + 1);
    overview.period = {convert_to_gregorian(grid.calendar, time.cells.min),
                       convert_to_gregorian(grid.calendar, end)};
  }
  const Axis& lat = *grid.lat;
  if (!is_swath(dataset) && is_dimension_of_kind(lat, AxisKind::lat) && lat.size() > 1) {
    overview.resolution_degrees =
        (lat.values.back() - lat.values.front()) / static_cast<double>(lat.size() - 1);
  }
  return overview;
}

bool matches_criteria(const DatasetOverview& overview, const SearchCriteria& criteria) {
  const auto has_word = [&](const std::string& word) {
    return overview.searched_text.find(word) != std::string::npos;
  };
  const auto overlaps_period = [&](const TimePeriod& period) {
    return !overview.dates.empty() && period.inclusive_min < overview.period.exclusive_max &&
           overview.period.inclusive_min < period.exclusive_max;
  };
  return std::ranges::all_of(criteria.words, has_word) &&
         (!criteria.period || overlaps_period(*criteria.period)) &&
         (!criteria.extent || overview.extent.overlaps_extent(*criteria.extent));
}

Json convert_overview_to_json(const DatasetOverview& overview) {
  const GeographicExtent& extent = overview.extent;
  return {{"title", overview.title},
          {"time", overview.dates.empty() ? Json() : Json(overview.dates)},
          {"lat", extent.empty() ? Json() : Json::array({extent.south, extent.north})},
          {"lon", extent.empty() ? Json() : Json::array({extent.west, extent.east})},
          {"resolution_degrees",
           overview.resolution_degrees ? Json(*overview.resolution_degrees) : Json()}};
}

}  // namespace nearcut
