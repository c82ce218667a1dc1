#include "filters/time/cadence.h"

#include <algorithm>
#include <cmath>

#include "filters/time/periods.h"
#include "filters/time/time_axis.h"

namespace nearcut {
namespace {

/// As a fraction of the spacing. Covers unequal months and dekads, and varying overpass times.
constexpr double kMaxJitter = 0.25;
/// Allows for the short last composite of each year in an 8-day product.
constexpr double kMinMultipleFraction = 0.9;
/// This many single intervals establish a spacing, even if most steps are absent.
constexpr std::int64_t kSufficientIntervalCount = 8;

double get_mean_month_seconds(Calendar calendar) {
  return get_mean_days_per_year(calendar) * kSecondsPerDay / 12;
}

/// Rounds `spacing` to whole months or days if it is that close to them.
double round_spacing(Calendar calendar, double spacing) {
  for (const double unit : {get_mean_month_seconds(calendar), kSecondsPerDay}) {
    if (const double rounded = std::round(spacing / unit) * unit;
        rounded > 0 && std::abs(spacing - rounded) <= unit / 10) {
      return rounded;
    }
  }
  return spacing;
}

double count_intervals(double distance, double spacing) {
  return std::clamp(std::round(distance / spacing), 1.0, kMaxTimeValue);
}

bool is_regular_spacing(std::span<const double> distances, double spacing) {
  std::int64_t multiple_count = 0;
  std::int64_t single_count = 0;
  for (const double distance : distances) {
    const double interval_count = count_intervals(distance, spacing);
    if (std::abs(distance / spacing - interval_count) <= kMaxJitter) {
      ++multiple_count;
      single_count += interval_count == 1 ? 1 : 0;
    }
  }
  return static_cast<double>(multiple_count) >=
             kMinMultipleFraction * static_cast<double>(distances.size()) &&
         (2 * single_count >= std::ssize(distances) || single_count >= kSufficientIntervalCount);
}

}  // namespace

std::optional<double> infer_step_spacing(Calendar calendar, const Axis& time) {
  std::vector<double> distances;
  for (std::int64_t step = 0; step < time.size(); ++step) {
    if (step > 0) {
      distances.push_back(get_step_midpoint(time, step) - get_step_midpoint(time, step - 1));
    }
    // The distances between so few steps say less than their bounds.
    if (time.size() <= 2 && !time.lower_bounds.empty()) {
      distances.push_back(time.upper_bounds[step] - time.lower_bounds[step]);
    }
  }
  std::erase_if(distances, [](double distance) { return distance <= 0; });
  if (distances.empty()) {
    return std::nullopt;
  }
  std::ranges::sort(distances);
  // The candidates are the medians of all distances and of the shortest ones.
  const auto shortest_end = std::ranges::upper_bound(distances, 1.5 * distances.front());
  for (const auto end : {distances.end(), shortest_end}) {
    const double median = distances[(end - distances.begin() - 1) / 2];
    for (const double spacing : {round_spacing(calendar, median), median}) {
      if (is_regular_spacing(distances, spacing)) {
        return spacing;
      }
    }
  }
  return std::nullopt;
}

double AbsentSteps::count_steps_before(double time_value) const {
  return std::clamp(std::ceil((time_value - first_time) / spacing), 0.0, count);
}

Cadence::Cadence(const FilterArguments& arguments)
    : grid_(arguments.input_schema.grid),
      series_(arguments.dataset_time != nullptr ? *arguments.dataset_time : *grid_.time),
      spacing_(infer_step_spacing(grid_.calendar, series_)) {}

std::int64_t Cadence::count_intervals_before(std::int64_t step) const {
  const double distance =
      get_step_midpoint(*grid_.time, step) - get_step_midpoint(*grid_.time, step - 1);
  return spacing_ ? static_cast<std::int64_t>(count_intervals(distance, *spacing_)) : 1;
}

double Cadence::get_nominal_time(std::int64_t series_step) const {
  const double midpoint = get_step_midpoint(series_, series_step);
  const double month_seconds = get_mean_month_seconds(grid_.calendar);
  if (std::fmod(*spacing_, month_seconds) != 0) {
    return midpoint;
  }
  const std::int64_t month = get_period_number(grid_.calendar, PeriodUnit::month, midpoint);
  return get_period_start(grid_.calendar, PeriodUnit::month, month) + month_seconds / 2;
}

std::vector<AbsentSteps> Cadence::list_absent_steps(TimePeriod extent) const {
  std::vector<AbsentSteps> gaps;
  // Adds the times `first` to `last` spacings after `step`.
  const auto add_gap = [&](std::int64_t step, double first, double last) {
    const double origin = get_nominal_time(step);
    first = std::max(first, std::ceil((extent.inclusive_min - origin) / *spacing_));
    last = std::min(last, std::ceil((extent.exclusive_max - origin) / *spacing_) - 1);
    if (first <= last) {
      gaps.push_back({origin + first * *spacing_, *spacing_, last - first + 1});
    }
  };
  if (!spacing_) {
    return gaps;
  }
  add_gap(0, -HUGE_VAL, -1);
  for (std::int64_t step = 0; step + 1 < series_.size(); ++step) {
    const double distance = get_step_midpoint(series_, step + 1) - get_step_midpoint(series_, step);
    if (const double interval_count = count_intervals(distance, *spacing_); interval_count > 1) {
      add_gap(step, 1, interval_count - 1);
    }
  }
  add_gap(series_.size() - 1, 1, HUGE_VAL);
  return gaps;
}

}  // namespace nearcut
