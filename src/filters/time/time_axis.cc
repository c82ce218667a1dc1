#include "filters/time/time_axis.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "filters/time/periods.h"

namespace nearcut {
namespace {

double get_mean_days_per_year(Calendar calendar) {
  const bool has_fixed_years = calendar == Calendar::noleap || calendar == Calendar::all_leap ||
                               calendar == Calendar::day_360;
  return has_fixed_years ? get_cycle_length(calendar, PeriodUnit::day) : 365.25;
}

}  // namespace

Status check_time_axis(const Grid& grid, std::string_view user) {
  if (grid.time->name == "time" && grid.time->is_dimension) {
    return {};
  }
  return make_error(ErrorCode::invalid_argument,
                    "{} needs the dimension time, but the dataset has none, or an earlier filter "
                    "has reduced or replaced it",
                    user);
}

std::vector<double> compute_step_durations(const Grid& grid) {
  const Axis& time = *grid.time;
  const bool has_bounds = !time.lower_bounds.empty() &&
                          std::ranges::equal(time.lower_bounds, time.upper_bounds, std::less());
  const std::optional<PeriodUnit> unit = infer_step_unit(time);
  const auto get_seconds = [&](std::int64_t step) {
    if (has_bounds) {
      return time.upper_bounds[step] - time.lower_bounds[step];
    }
    if (unit) {
      const std::int64_t period = get_period_number(grid.calendar, *unit, time.values[step]);
      return get_period_start(grid.calendar, *unit, period + 1) -
             get_period_start(grid.calendar, *unit, period);
    }
    const std::int64_t previous = std::max<std::int64_t>(step - 1, 0);
    const std::int64_t next = std::min(step + 1, time.size() - 1);
    return (time.values[next] - time.values[previous]) / static_cast<double>(next - previous);
  };
  std::vector<double> durations(time.size());
  for (std::int64_t step = 0; step < time.size(); ++step) {
    durations[step] = get_seconds(step) / kSecondsPerDay;
  }
  return durations;
}

std::vector<double> compute_elapsed_years(const Grid& grid) {
  const double year_seconds = get_mean_days_per_year(grid.calendar) * kSecondsPerDay;
  std::vector<double> years(grid.time->size());
  for (std::int64_t step = 0; step < grid.time->size(); ++step) {
    years[step] =
        (get_step_midpoint(*grid.time, step) - get_step_midpoint(*grid.time, 0)) / year_seconds;
  }
  return years;
}

std::optional<DateBounds> read_date_bounds(JsonObjectReader& reader, std::string_view key) {
  const Json* member = reader.find_member(key);
  if (member == nullptr) {
    return std::nullopt;
  }
  std::vector<std::string> dates;
  for (const Json& element : member->is_array() ? *member : Json::array({*member})) {
    if (!element.is_string() && !element.is_number_integer()) {
      reader.record_error(fmt::format("'{}' holds {:.80}; expected a date such as \"2020-01-31\"",
                                      key, format_json(element)));
      return std::nullopt;
    }
    dates.push_back(element.is_string() ? element.get<std::string>() : format_json(element));
  }
  if (dates.empty() || dates.size() > 2) {
    reader.record_error(fmt::format("'{}' has {} bounds; expected 2", key, dates.size()));
    return std::nullopt;
  }
  return DateBounds{dates.front(), dates.back()};
}

Result<IndexRange> find_baseline_steps(const Grid& grid,
                                       const std::optional<DateBounds>& baseline) {
  const Result<Selection> selection = select_box(grid, {.time = baseline});
  if (!selection) {
    return make_error(selection.error().code, "invalid 'baseline': {}", selection.error().message);
  }
  return selection->time;
}

}  // namespace nearcut
