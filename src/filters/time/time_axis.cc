#include "filters/time/time_axis.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "filters/time/periods.h"

namespace nearcut {

double get_mean_days_per_year(Calendar calendar) {
  const bool has_fixed_years = calendar == Calendar::noleap || calendar == Calendar::all_leap ||
                               calendar == Calendar::day_360;
  return has_fixed_years ? get_cycle_length(calendar, PeriodUnit::day) : 365.25;
}

Status check_time_axis(const Grid& grid, std::string_view user) {
  if (grid.time->name == "time" && grid.time->is_dimension) {
    return {};
  }
  return make_error(ErrorCode::invalid_argument,
                    "{} needs the dimension time, but the dataset has none, or an earlier filter "
                    "has reduced or replaced it",
                    user);
}

std::vector<double> compute_step_durations(const Grid& grid, const Cadence& cadence) {
  const Axis& time = *grid.time;
  const bool has_bounds = !time.lower_bounds.empty() &&
                          std::ranges::equal(time.lower_bounds, time.upper_bounds, std::less());
  const std::optional<PeriodUnit> unit = infer_step_unit(cadence.get_series());
  const auto get_seconds = [&](std::int64_t step) {
    if (has_bounds) {
      return time.upper_bounds[step] - time.lower_bounds[step];
    }
    if (unit) {
      const std::int64_t period = get_period_number(grid.calendar, *unit, time.values[step]);
      return get_period_start(grid.calendar, *unit, period + 1) -
             get_period_start(grid.calendar, *unit, period);
    }
    if (time.size() == 1) {
      return infer_step_spacing(grid.calendar, cadence.get_series()).value_or(kSecondsPerDay);
    }
    const auto get_interval = [&](std::int64_t end_step) {
      end_step = std::clamp<std::int64_t>(end_step, 1, time.size() - 1);
      return (time.values[end_step] - time.values[end_step - 1]) /
             static_cast<double>(cadence.count_intervals_before(end_step));
    };
    return (get_interval(step) + get_interval(step + 1)) / 2;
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

Status check_baseline_extent(const Grid& dataset_grid, const DateBounds& baseline) {
  const Calendar calendar = dataset_grid.calendar;
  const Axis& time = *dataset_grid.time;
  const double first = get_step_midpoint(time, 0);
  const double last = get_step_midpoint(time, time.size() - 1);
  const double spacing = infer_step_spacing(calendar, time)
                             .value_or((last - first) / static_cast<double>(time.size()));
  NEARCUT_ASSIGN_OR_RETURN(const TimePeriod start,
                           parse_time_bounds(calendar, {baseline[0], baseline[0]}));
  NEARCUT_ASSIGN_OR_RETURN(const TimePeriod end,
                           parse_time_bounds(calendar, {baseline[1], baseline[1]}));
  // A date as long as a step must hold one. A shorter one may lie within a step's period.
  const auto get_tolerance = [&](TimePeriod period) {
    return period.exclusive_max - period.inclusive_min > 0.9 * spacing ? 0 : 1.1 * spacing;
  };
  if (start.exclusive_max + get_tolerance(start) > first &&
      end.inclusive_min - get_tolerance(end) <= last) {
    return {};
  }
  return make_error(ErrorCode::invalid_argument,
                    "invalid 'baseline': [{}, {}] reaches beyond the data; the dataset's extent is "
                    "time {} to {}, so choose a baseline within it",
                    baseline[0], baseline[1], format_time_value(calendar, first),
                    format_time_value(calendar, last));
}

}  // namespace nearcut
