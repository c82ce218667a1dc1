#include "sources/cf/time_bounds.h"

#include <algorithm>
#include <cmath>

namespace nearcut {
namespace {

double get_month_end(Calendar calendar, const DateTime& date) {
  return to_time_value(calendar, {date.year + date.month / 12, date.month % 12 + 1});
}

/// `period` is a day, a month or a year.
TimePeriod find_period(StepPeriod period, Calendar calendar, double time_value) {
  const DateTime date = to_date_time(calendar, time_value);
  if (period == StepPeriod::day) {
    const double start = to_time_value(calendar, {date.year, date.month, date.day});
    return {start, start + kSecondsPerDay};
  }
  if (period == StepPeriod::month) {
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
  const auto convert_bound = [&](double bound) {
    const DateTime date = to_date_time(source, bound);
    return std::min(to_time_value(target, {date.year, date.month}) +
                        (date.day - 1) * kSecondsPerDay + date.second_of_day,
                    get_month_end(target, date));
  };
  for (std::size_t index = 0; index < time.lower_bounds.size(); ++index) {
    double& lower = time.lower_bounds[index];
    double& upper = time.upper_bounds[index];
    const double duration = upper - lower;
    lower = convert_bound(lower);
    upper = convert_bound(upper);
    if (duration <= kSecondsPerDay) {
      upper = std::min(upper, lower + duration);
    }
  }
}

void apply_step_period(StepPeriod period, Calendar calendar, Axis& time) {
  if (period == StepPeriod::bounds || !time.is_dimension) {
    return;
  }
  const std::vector<double> lower_bounds = std::exchange(time.lower_bounds, {});
  const std::vector<double> upper_bounds = std::exchange(time.upper_bounds, {});
  for (std::size_t index = 0; period != StepPeriod::spacing && index < time.values.size();
       ++index) {
    TimePeriod bounds = find_period(period, calendar, time.values[index]);
    // A step may be stamped at the end of its period, which is the start of the next one.
    if (!lower_bounds.empty() && time.values[index] == upper_bounds[index]) {
      const TimePeriod earlier = find_period(period, calendar, lower_bounds[index]);
      bounds = earlier.exclusive_max == upper_bounds[index] ? earlier : bounds;
    }
    time.lower_bounds.push_back(bounds.inclusive_min);
    time.upper_bounds.push_back(bounds.exclusive_max);
  }
}

bool has_isolated_bounds(Calendar calendar, const Axis& time, std::size_t index) {
  const double lower = time.lower_bounds[index];
  const double upper = time.upper_bounds[index];
  const auto is_whole = [&](StepPeriod period) {
    const TimePeriod whole = find_period(period, calendar, lower);
    return whole.inclusive_min == lower && whole.exclusive_max == upper;
  };
  return lower < upper && !(index > 0 && time.upper_bounds[index - 1] >= lower) &&
         !(index + 1 < time.values.size() && time.lower_bounds[index + 1] <= upper) &&
         std::ranges::none_of(std::array{StepPeriod::day, StepPeriod::month, StepPeriod::year},
                              is_whole);
}

}  // namespace nearcut
