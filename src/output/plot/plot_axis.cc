#include "output/plot/plot_axis.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>

#include "filters/common/axis_mapping.h"
#include "filters/time/cadence.h"

namespace nearcut {
namespace {

std::string get_text(const ResultVariable& variable, std::string_view attribute_name) {
  return get_attribute<std::string>(variable.attributes, attribute_name);
}

const ResultCoordinate* find_coordinate(const ResultDescription& description,
                                        std::size_t axis_index, bool is_bounds) {
  for (const ResultCoordinate& coordinate : description.coordinates) {
    if (coordinate.axis_index == axis_index && coordinate.is_bounds == is_bounds) {
      return &coordinate;
    }
  }
  return nullptr;
}

TickStyle choose_tick_style(const ResultCoordinate& coordinate) {
  static const std::map<std::string, TickStyle> kStyles = {
      {"time", TickStyle::time}, {"lat", TickStyle::latitude}, {"lon", TickStyle::longitude}};
  if (kStyles.contains(coordinate.variable.name)) {
    return kStyles.at(coordinate.variable.name);
  }
  const auto is_integer = [](double value) { return value == std::trunc(value); };
  return std::ranges::all_of(coordinate.values, is_integer) ? TickStyle::integer
                                                            : TickStyle::number;
}

std::string format_axis_value(const ResultAxis& axis, Calendar calendar, double value) {
  if (axis.name != "time") {
    return fmt::format("{:.6g}", value);
  }
  const std::string text = format_time_value(calendar, value);
  return text.substr(0, text.find("T00:00:00"));
}

/// Returns the cells of `coordinate`. Groups of times, such as months, have no bounds, and get the
/// least distance between two as their width.
Axis make_cell_axis(const ResultDescription& description, const ResultCoordinate& coordinate) {
  Axis axis{.name = coordinate.variable.name, .values = coordinate.values};
  if (const ResultCoordinate* bounds = find_coordinate(description, coordinate.axis_index, true)) {
    for (std::size_t index = 0; index + 1 < bounds->values.size(); index += 2) {
      axis.lower_bounds.push_back(bounds->values[index]);
      axis.upper_bounds.push_back(bounds->values[index + 1]);
    }
  } else if (coordinate.axis_index == kTimeAxis && axis.name != "time") {
    double width = HUGE_VAL;
    for (std::int64_t index = 1; index < axis.size(); ++index) {
      width = std::min(width, axis.values[index] - axis.values[index - 1]);
    }
    for (const double value : axis.values) {
      axis.lower_bounds.push_back(value - width / 2);
      axis.upper_bounds.push_back(value + width / 2);
    }
  }
  return axis;
}

void add_time_gaps(Calendar calendar, const Axis& time, PlotAxis& axis) {
  const Cadence cadence(calendar, time, {0, time.size()});
  for (std::int64_t step = 1; step < time.size(); ++step) {
    if (cadence.count_intervals_before(step) > 1) {
      axis.gaps[step] = {time.values[step - 1] + cadence.get_duration(step - 1) / 2,
                         time.values[step] - cadence.get_duration(step) / 2};
    }
  }
}

void add_gaps_between_bounds(const Axis& cells, PlotAxis& axis) {
  for (std::int64_t index = 1; index < std::ssize(cells.lower_bounds); ++index) {
    if (!is_adjacent_to_next(cells, index - 1)) {
      axis.gaps[index] = {cells.upper_bounds[index - 1], cells.lower_bounds[index]};
    }
  }
}

}  // namespace

IndexRange PlotAxis::get_pixel_cells(int pixel_index, int pixel_count) const {
  const auto [min, max] = std::minmax({scale.get_value(1.0 * pixel_index / pixel_count),
                                       scale.get_value((pixel_index + 1.0) / pixel_count)});
  const std::int64_t begin = std::ranges::lower_bound(centers, min) - centers.begin();
  const std::int64_t end = std::ranges::lower_bound(centers, max) - centers.begin();
  if (begin < end) {
    return {begin, end};
  }
  if (const auto gap = gaps.find(begin); gap != gaps.end()) {
    const auto [gap_min, gap_max] = gap->second;
    const double center = std::midpoint(min, max);
    return {begin - (center <= gap_min ? 1 : 0), begin + (center >= gap_max ? 1 : 0)};
  }
  const bool is_previous_nearer = begin == std::ssize(centers) ||
                                  (begin > 0 && min - centers[begin - 1] < centers[begin] - max);
  return is_previous_nearer ? IndexRange{begin - 1, begin} : IndexRange{begin, begin + 1};
}

PlotAxis make_plot_axis(const ResultDescription& description, std::size_t axis_index) {
  PlotAxis axis{.axis_index = axis_index};
  std::vector<double>& centers = axis.centers;
  const ResultCoordinate* coordinate = find_coordinate(description, axis_index, false);
  if (coordinate != nullptr &&
      std::ranges::adjacent_find(coordinate->values, std::not_fn(std::less())) ==
          coordinate->values.end()) {
    centers = coordinate->values;
    const TickStyle style = choose_tick_style(*coordinate);
    const bool has_plain_ticks = style == TickStyle::number || style == TickStyle::integer;
    axis.scale = {.title = has_plain_ticks ? format_variable_label(coordinate->variable)
                                           : get_text(coordinate->variable, "standard_name"),
                  .tick_style = style,
                  .calendar = description.calendar,
                  .is_reversed = get_text(coordinate->variable, "positive") == "down"};
    if (style == TickStyle::time && axis_index == kTimeAxis) {
      add_time_gaps(description.calendar, make_cell_axis(description, *coordinate), axis);
    } else if (axis_index != kLevelAxis) {
      add_gaps_between_bounds(make_cell_axis(description, *coordinate), axis);
    }
  } else {
    centers.resize(description.axes[axis_index].size());
    std::iota(centers.begin(), centers.end(), 0);
    axis.scale = {.title = description.axes[axis_index].name + " index",
                  .tick_style = TickStyle::integer};
  }
  // An outer cell is symmetric about its centre.
  const auto get_inner_edges = [&](std::int64_t index) {
    const double midpoint = std::midpoint(centers[index - 1], centers[index]);
    return axis.gaps.contains(index) ? axis.gaps.at(index) : std::pair(midpoint, midpoint);
  };
  axis.scale.min = std::lerp(centers.front(), get_inner_edges(1).first, -1);
  axis.scale.max = std::lerp(centers.back(), get_inner_edges(std::ssize(centers) - 1).second, -1);
  return axis;
}

std::string format_variable_label(const ResultVariable& variable) {
  const std::string units = get_text(variable, "units");
  return units.empty() || units == "1" ? variable.name
                                       : fmt::format("{} ({})", variable.name, units);
}

std::string format_variable_title(const ResultVariable& variable) {
  const std::string long_name = get_text(variable, "long_name");
  const std::string cell_methods = get_text(variable, "cell_methods");
  return (long_name.empty() ? variable.name : long_name) +
         (cell_methods.empty() ? "" : fmt::format(" [{}]", cell_methods));
}

std::string format_plot_subtitle(const ResultDescription& description) {
  std::string subtitle = fmt::format("dataset {}, version {}", description.origin.dataset_name,
                                     description.origin.dataset_version);
  for (std::size_t axis_index = 0; axis_index < kResultAxisCount; ++axis_index) {
    const ResultAxis& axis = description.axes[axis_index];
    const ResultCoordinate* coordinate =
        find_coordinate(description, axis_index, /*is_bounds=*/!axis.is_dimension);
    if (axis.size() > 1 || coordinate == nullptr) {
      continue;
    }
    subtitle += fmt::format("; {} {}", axis.name,
                            format_axis_value(axis, description.calendar, coordinate->values[0]));
    if (coordinate->is_bounds) {
      subtitle += " to " + format_axis_value(axis, description.calendar, coordinate->values[1]);
    }
  }
  return subtitle;
}

}  // namespace nearcut
