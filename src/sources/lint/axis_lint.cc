#include "sources/lint/axis_lint.h"

#include <algorithm>
#include <cmath>

#include "grid/axis_factory.h"
#include "sources/cf/cell_edges.h"

namespace nearcut {
namespace {

/// A climatology and a trailing mean both have bounds of over a year, whose midpoint is in another
/// season than their step.
bool has_displaced_midpoint(Calendar calendar, const Axis& time, std::size_t index) {
  const double year = (to_time_value(calendar, {2004}) - to_time_value(calendar, {2000})) / 4;
  const double lower = time.lower_bounds[index];
  const double upper = time.upper_bounds[index];
  const double displacement = std::remainder(time.values[index] - (lower + upper) / 2, year);
  return upper - lower >= year + 10 * kSecondsPerDay && std::abs(displacement) >= year / 3;
}

/// Some products stamp a step shortly after its period, or at the start of the day on which it
/// begins.
bool is_outside_bounds(const Axis& time, std::size_t index) {
  const double lower = time.lower_bounds[index];
  const double upper = time.upper_bounds[index];
  const double value = time.values[index];
  const auto get_day = [](double time_value) { return std::floor(time_value / kSecondsPerDay); };
  return std::max(lower - value, value - upper) > (upper - lower) / 4 &&
         get_day(value) != get_day((lower + upper) / 2);
}

/// Coordinates that were rounded, such as 0, 1, 2, 4, 5, 6, 7, 9, have recurring double distances.
bool is_rounded_regular_axis(const std::vector<double>& values,
                             const std::vector<std::size_t>& gaps) {
  constexpr double kMaxRoundedRatio = 2.1;
  const double spacing = (values.back() - values.front()) / static_cast<double>(values.size() - 1);
  for (std::size_t index = 0; index < values.size(); ++index) {
    if (std::abs(values[index] - values.front() - static_cast<double>(index) * spacing) > spacing) {
      return false;
    }
  }
  return gaps.size() > 1 && std::ranges::all_of(gaps, [&](std::size_t index) {
           return index > 0 && values[index + 1] - values[index] <
                                   kMaxRoundedRatio * (values[index] - values[index - 1]);
         });
}

/// `axis` has no bounds for CellEdges::midpoints.
std::string describe_coverage(Axis axis) {
  axis = axis.name == "lat" ? make_latitude_axis(axis) : make_longitude_axis(axis);
  double degrees = 0;
  for (std::size_t index = 0; index < axis.values.size(); ++index) {
    degrees += axis.upper_bounds[index] - axis.lower_bounds[index];
  }
  return fmt::format("the cells cover {:.6g} degrees", degrees);
}

}  // namespace

std::optional<OpenQuestion> check_time_bounds(Calendar calendar, const CfAxis& time) {
  const Axis& axis = time.axis;
  const std::string& name = time.coordinate_name;
  for (std::size_t index = 0; time.has_stated_bounds && index < axis.values.size(); ++index) {
    const bool is_outside = is_outside_bounds(axis, index);
    if (!is_outside && !has_displaced_midpoint(calendar, axis, index)) {
      continue;
    }
    const auto format_time = [&](const std::vector<double>& times) {
      return format_time_value(calendar, times[index]);
    };
    return OpenQuestion{
        name,
        fmt::format("the bounds of '{}' {}", name,
                    is_outside ? "do not contain its values"
                               : "span over a year, and are centred in another season than its "
                                 "values"),
        {{is_outside ? "the bounds are left from before a shift" : "the steps are a climatology",
          {{"--attribute", name + ":bounds="}},
          fmt::format("step {} is at {}", index, format_time(axis.values))},
         {"each step covers its bounds",
          {{"--step-period", "bounds"}},
          fmt::format("it lasts from {} to {}", format_time(axis.lower_bounds),
                      format_time(axis.upper_bounds))}}};
  }
  return std::nullopt;
}

std::optional<OpenQuestion> check_cell_edges(const CfAxis& horizontal) {
  const Axis& axis = horizontal.axis;
  const std::string& name = horizontal.coordinate_name;
  const auto make_reading = [&](const char* condition, const char* edges, const Axis& cells) {
    return Reading{
        condition, {{"--cell-edges", axis.name + "=" + edges}}, describe_coverage(cells)};
  };
  Axis unbounded{.name = axis.name, .values = axis.values};
  if (horizontal.has_stated_bounds) {
    // A selection of a few bands leaves few gaps.
    const std::int64_t detached_count = count_detached_cells(axis);
    if (detached_count < 2 || 10 * detached_count < axis.size()) {
      return std::nullopt;
    }
    return OpenQuestion{
        name,
        fmt::format("by the bounds of '{}', {} of its {} cells do not adjoin the next one", name,
                    detached_count, axis.size()),
        {make_reading("the cells were selected", "bounds", axis),
         make_reading("the bounds are those of a former resolution", "midpoints", unbounded)}};
  }
  const std::vector<std::size_t> gaps = list_spacing_gaps(axis.values);
  if (gaps.empty() || is_rounded_regular_axis(axis.values, gaps)) {
    return std::nullopt;
  }
  derive_bounds_from_spacing(unbounded);
  return OpenQuestion{name,
                      fmt::format("'{}' has no bounds and a gap from {:g} to {:g}", name,
                                  axis.values[gaps.front()], axis.values[gaps.front() + 1]),
                      {make_reading("cells were dropped", "spacing", unbounded),
                       make_reading("the adjacent cells cover the gap", "midpoints", axis)}};
}

}  // namespace nearcut
