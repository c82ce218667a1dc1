#include "sources/cf/time_bounds.h"

#include <algorithm>
#include <cmath>
#include <regex>

#include "grid/metadata_corrections.h"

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

bool has_displaced_midpoints(Calendar calendar, const Axis& time) {
  const double year = (to_time_value(calendar, {2004}) - to_time_value(calendar, {2000})) / 4;
  for (std::size_t index = 0; index < time.lower_bounds.size(); ++index) {
    const double lower = time.lower_bounds[index];
    const double upper = time.upper_bounds[index];
    const double displacement = std::remainder(time.values[index] - (lower + upper) / 2, year);
    if (upper - lower >= year + 10 * kSecondsPerDay && std::abs(displacement) >= year / 3) {
      return true;
    }
  }
  return false;
}

bool has_climatology_history(const SourceAttributes& global_attributes) {
  static const std::regex kOperatorPattern(
      " -?y(?:hour|day|drun|mon|seas)(?:mean|avg|sum|min|max|range|std1?|var1?|pctl)[ ,]");
  static const std::regex kAnomalyPattern(" -?y(?:hour|day|mon|seas)(?:add|sub|mul|div)");
  static const std::regex kWindowPattern(
      " -?(?:run|tim|timsel)(?:mean|avg|sum|min|max|range|std1?|var1?|pctl)[ ,]");
  // CDO prepends each command, and a chain starts with its last operator.
  const std::string history(get_attribute_text(global_attributes, "history"));
  std::smatch match;
  if (!std::regex_search(history, match, kOperatorPattern)) {
    return false;
  }
  // Anomalies of windows, and windows of anomalies, have long bounds of their own.
  return !std::regex_search(history.begin(), match[0].first, kAnomalyPattern) ||
         !std::regex_search(history.begin(), match[0].first, kWindowPattern);
}

bool has_short_cdo_bounds(const SourceAttributes& global_attributes, Calendar calendar,
                          const Axis& time) {
  if (!global_attributes.contains("CDO") || time.lower_bounds.empty()) {
    return false;
  }
  Axis corrected = time;
  correct_time_axis(calendar, corrected);
  if (time.size() > 1) {
    return std::equal(corrected.lower_bounds.begin() + 1, corrected.lower_bounds.end(),
                      corrected.upper_bounds.begin(), std::greater());
  }
  const std::string_view frequency = get_attribute_text(global_attributes, "frequency");
  return (frequency == "day" || frequency == "mon" || frequency == "year") &&
         corrected.upper_bounds.front() <
             find_period(frequency, calendar, corrected.lower_bounds.front()).exclusive_max;
}

}  // namespace nearcut
