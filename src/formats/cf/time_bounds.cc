#include "formats/cf/time_bounds.h"

#include <algorithm>
#include <cmath>

namespace nearcut {
namespace {

double get_month_end(Calendar calendar, const DateTime& date) {
  return to_time_value(calendar, {date.year + date.month / 12, date.month % 12 + 1});
}

/// `frequency` is "day", "mon" or "year".
TimePeriod find_period(std::string_view frequency, Calendar calendar, double time_value) {
  const DateTime date = to_date_time(calendar, time_value);
  if (frequency == "day") {
    const double start = to_time_value(calendar, {date.year, date.month, date.day});
    return {start, start + kSecondsPerDay};
  }
  if (frequency == "mon") {
    return {to_time_value(calendar, {date.year, date.month}), get_month_end(calendar, date)};
  }
  return {to_time_value(calendar, {date.year}), to_time_value(calendar, {date.year + 1})};
}

}  // namespace

bool are_steps_near_bounds(const Axis& time) {
  for (std::size_t index = 0; index < time.values.size(); ++index) {
    const double duration = time.upper_bounds[index] - time.lower_bounds[index];
    if (time.values[index] < time.lower_bounds[index] - duration ||
        time.values[index] > time.upper_bounds[index] + duration) {
      return false;
    }
  }
  return true;
}

double compute_bounds_misfit(const Axis& time) {
  double misfit = 0;
  for (std::size_t index = 0; index < time.values.size(); ++index) {
    const double lower = time.lower_bounds[index] - time.values[index];
    const double upper = time.upper_bounds[index] - time.values[index];
    misfit += std::min({std::abs(lower), std::abs(upper), std::abs(lower + upper) / 2});
  }
  return misfit;
}

void convert_bounds_calendar(Calendar source, Calendar target, Axis& time) {
  for (std::vector<double>* bounds : {&time.lower_bounds, &time.upper_bounds}) {
    for (double& bound : *bounds) {
      const DateTime date = to_date_time(source, bound);
      bound = std::min(to_time_value(target, {date.year, date.month}) +
                           (date.day - 1) * kSecondsPerDay + date.second_of_day,
                       get_month_end(target, date));
    }
  }
}

bool is_displaced_climatology(Calendar calendar, const Axis& time) {
  const double year = (to_time_value(calendar, {2004}) - to_time_value(calendar, {2000})) / 4;
  // The first step may be 29 February of an earlier year.
  const bool is_annual_cycle = time.size() > 2 && time.values.back() - time.values[1] < year;
  for (std::size_t index = 0; index < time.lower_bounds.size(); ++index) {
    const double lower = time.lower_bounds[index];
    const double upper = time.upper_bounds[index];
    const double displacement = std::remainder(time.values[index] - (lower + upper) / 2, year);
    if (upper - lower < year + 10 * kSecondsPerDay || std::abs(displacement) < year / 3) {
      continue;
    }
    const DateTime first = to_date_time(calendar, lower);
    const DateTime last = to_date_time(calendar, upper - 1);
    if (is_annual_cycle || (first.month == last.month && last.day - first.day >= 26)) {
      return true;
    }
  }
  return false;
}

void extend_cdo_bounds(const SourceAttributes& global_attributes, Calendar calendar, Axis& time) {
  const std::string_view frequency = get_attribute_text(global_attributes, "frequency");
  // Bounds that lack more than this may be those of selected hours, days or months.
  const double max_input_step_days = frequency == "day" ? 0.25 : frequency == "mon" ? 1 : 31;
  if (!global_attributes.contains("CDO") ||
      (frequency != "day" && frequency != "mon" && frequency != "year")) {
    return;
  }
  Axis extended = time;
  for (std::size_t index = 0; index < time.lower_bounds.size(); ++index) {
    const auto [start, end] = find_period(frequency, calendar, time.lower_bounds[index]);
    if (time.upper_bounds[index] >= end) {
      // The input had bounds, or `frequency` describes an earlier processing step.
      return;
    }
    if (time.lower_bounds[index] - start + end - time.upper_bounds[index] <=
        max_input_step_days * kSecondsPerDay) {
      extended.lower_bounds[index] = start;
      extended.upper_bounds[index] = end;
    }
  }
  time = std::move(extended);
}

}  // namespace nearcut
