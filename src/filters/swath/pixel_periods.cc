#include "filters/swath/pixel_periods.h"

#include <map>

#include "filters/time/periods.h"

namespace nearcut {
namespace {

constexpr double kSecondsPerHour = 3600;
constexpr std::size_t kMaxPeriodCount = 1'000'000;

/// Returns the period that holds `time_value`. `whole_time` is that of PixelPeriod::all.
TimePeriod find_period(Calendar calendar, PixelPeriod period, const TimePeriod& whole_time,
                       double time_value) {
  if (period == PixelPeriod::all) {
    return whole_time;
  }
  if (period == PixelPeriod::hour) {
    const double start = std::floor(std::floor(time_value) / kSecondsPerHour) * kSecondsPerHour;
    return {start, start + kSecondsPerHour};
  }
  constexpr std::array kUnits = {PeriodUnit::day, PeriodUnit::month, PeriodUnit::season,
                                 PeriodUnit::year};
  const PeriodUnit unit = kUnits[static_cast<int>(period) - static_cast<int>(PixelPeriod::day)];
  const std::int64_t number = get_period_number(calendar, unit, std::floor(time_value));
  return {get_period_start(calendar, unit, number), get_period_start(calendar, unit, number + 1)};
}

}  // namespace

std::optional<PixelPeriod> read_pixel_period(JsonObjectReader& parameters) {
  static const std::vector<std::string> names = {"hour", "day", "month", "season", "year", "all"};
  const auto name = parameters.get_choice("period", names);
  if (!name) {
    return std::nullopt;
  }
  return static_cast<PixelPeriod>(std::ranges::find(names, *name) - names.begin());
}

Result<PixelPeriods> list_pixel_periods(const PixelScope& scope, PixelPeriod period) {
  const auto get_selected_time = [&](std::int64_t step) {
    const Interval& time = scope.get_page(step).time;
    return Interval{std::max(time.min, scope.box.time.min), std::min(time.max, scope.box.time.max)};
  };
  Interval extent;
  for (std::int64_t step = 0; step < scope.steps.size(); ++step) {
    if (const Interval time = get_selected_time(step); !time.empty()) {
      extent.include_interval(time);
    }
  }
  const TimePeriod whole_time{std::floor(extent.min), std::floor(extent.max) + 1};
  // By the bounds of the periods.
  std::map<std::pair<double, double>, IndexRange> steps;
  for (std::int64_t step = 0; step < scope.steps.size(); ++step) {
    for (Interval time = get_selected_time(step); !time.empty();) {
      const auto [start, end] =
          find_period(scope.dataset->grid.calendar, period, whole_time, time.min);
      steps.try_emplace({start, end}, IndexRange{step}).first->second.end = step + 1;
      time.min = end;
      if (steps.size() > kMaxPeriodCount) {
        return make_error(ErrorCode::invalid_argument,
                          "the pixels span more than {} periods; choose a longer 'period'",
                          kMaxPeriodCount);
      }
    }
  }
  PixelPeriods periods{{.name = "time", .attributes = scope.dataset->grid.time->attributes}};
  for (const auto& [bounds, range] : steps) {
    periods.axis.lower_bounds.push_back(bounds.first);
    periods.axis.upper_bounds.push_back(bounds.second);
    periods.steps.push_back(range);
  }
  periods.axis.values = periods.axis.lower_bounds;
  return periods;
}

}  // namespace nearcut
