#include "filters/time/periods.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <numeric>
#include <set>

#include "base/text.h"
#include "filters/time/time_axis.h"
#include "grid/axis_kind.h"

namespace nearcut {
namespace {

constexpr int kMonthsPerYear = 12;
/// A leap year in every calendar that has them.
constexpr int kLongestYear = 2000;
constexpr int kMaxPeriodDayCount = 183;
constexpr std::int64_t kMaxEmptyPeriodCount = 100000;

std::int64_t divide_rounding_down(std::int64_t dividend, std::int64_t divisor) {
  return (dividend - wrap_index(dividend, divisor)) / divisor;
}

/// Period n starts n * month_count + first_month months after January of the year 0.
struct MonthSpan {
  int month_count = 1;
  int first_month = 0;
};

MonthSpan get_month_span(PeriodUnit unit) {
  if (unit == PeriodUnit::season) {
    return {3, -1};
  }
  return {unit == PeriodUnit::year ? kMonthsPerYear : 1, 0};
}

int count_days_from_longest_year(Calendar calendar, const DateTime& date) {
  return static_cast<int>(
      (to_time_value(calendar, date) - to_time_value(calendar, {kLongestYear})) / kSecondsPerDay);
}

std::int64_t count_year_parts(Calendar calendar, int day_count) {
  return divide_rounding_up(static_cast<std::int64_t>(get_mean_days_per_year(calendar)), day_count);
}

/// Parses a text such as "8 days".
std::optional<PeriodLength> parse_day_count(std::string_view text) {
  int day_count = 0;
  const char* end = std::from_chars(text.data(), text.data() + text.size(), day_count).ptr;
  const std::string_view word = trim_whitespace(text.substr(end - text.data()));
  if (day_count < 1 || day_count > kMaxPeriodDayCount || (word != "days" && word != "day")) {
    return std::nullopt;
  }
  return PeriodLength(PeriodUnit::day, day_count);
}

/// `numbers` are phases, counted from 1.
Axis make_phase_axis(Calendar calendar, PeriodUnit unit, const std::vector<double>& numbers) {
  const Attributes month_attributes = {{"long_name", "month of the year"}};
  if (unit == PeriodUnit::month) {
    return {.name = "month", .values = numbers, .attributes = month_attributes};
  }
  if (unit == PeriodUnit::season) {
    return {.name = "season",
            .values = numbers,
            .attributes = {{"long_name", "season (1 DJF, 2 MAM, 3 JJA, 4 SON)"}}};
  }
  AuxiliaryCoordinate months{.name = "month", .attributes = month_attributes};
  AuxiliaryCoordinate days{.name = "day", .attributes = {{"long_name", "day of the month"}}};
  for (const double number : numbers) {
    const DateTime date = to_date_time(
        calendar, to_time_value(calendar, {kLongestYear}) + (number - 1) * kSecondsPerDay);
    months.values.push_back(date.month);
    days.values.push_back(date.day);
  }
  Attributes attributes = {{"long_name", "calendar day"}};
  if (calendar != Calendar::standard) {
    attributes[kPhaseCalendarAttribute] = std::string(get_calendar_name(calendar));
  }
  return {.name = "calendar_day",
          .values = numbers,
          .attributes = std::move(attributes),
          .auxiliary_coordinates = {months, days}};
}

}  // namespace

std::int64_t get_period_number(Calendar calendar, PeriodLength length, double time_value) {
  const auto [unit, day_count] = length;
  if (day_count > 1) {
    const int year = to_date_time(calendar, time_value).year;
    const std::int64_t part_count = count_year_parts(calendar, day_count);
    const auto day =
        static_cast<std::int64_t>((time_value - to_time_value(calendar, {year})) / kSecondsPerDay);
    return year * part_count + std::min(day / day_count, part_count - 1);
  }
  if (unit == PeriodUnit::day) {
    return static_cast<std::int64_t>(std::floor(time_value / kSecondsPerDay));
  }
  const DateTime date = to_date_time(calendar, time_value);
  const MonthSpan span = get_month_span(unit);
  return divide_rounding_down(
      std::int64_t{date.year} * kMonthsPerYear + date.month - 1 - span.first_month,
      span.month_count);
}

double get_period_start(Calendar calendar, PeriodLength length, std::int64_t period_number) {
  const auto [unit, day_count] = length;
  if (day_count > 1) {
    const std::int64_t part_count = count_year_parts(calendar, day_count);
    return to_time_value(calendar,
                         {static_cast<int>(divide_rounding_down(period_number, part_count))}) +
           static_cast<double>(wrap_index(period_number, part_count) * day_count) * kSecondsPerDay;
  }
  if (unit == PeriodUnit::day) {
    return static_cast<double>(period_number) * kSecondsPerDay;
  }
  const MonthSpan span = get_month_span(unit);
  const std::int64_t month = period_number * span.month_count + span.first_month;
  return to_time_value(calendar, {static_cast<int>(divide_rounding_down(month, kMonthsPerYear)),
                                  static_cast<int>(wrap_index(month, kMonthsPerYear)) + 1});
}

int get_cycle_length(Calendar calendar, PeriodUnit unit) {
  return unit == PeriodUnit::day ? count_days_from_longest_year(calendar, {kLongestYear + 1})
                                 : kMonthsPerYear / get_month_span(unit).month_count;
}

std::int32_t get_phase(Calendar calendar, PeriodUnit unit, double time_value) {
  if (unit == PeriodUnit::day) {
    const DateTime date = to_date_time(calendar, time_value);
    return count_days_from_longest_year(calendar, {kLongestYear, date.month, date.day});
  }
  return static_cast<std::int32_t>(
      wrap_index(get_period_number(calendar, unit, time_value), get_cycle_length(calendar, unit)));
}

std::vector<std::int32_t> compute_phases(const Grid& grid, PeriodUnit unit) {
  std::vector<std::int32_t> phases(grid.time->size());
  for (std::int64_t step = 0; step < grid.time->size(); ++step) {
    phases[step] = get_phase(grid.calendar, unit, get_step_midpoint(*grid.time, step));
  }
  return phases;
}

double get_mean_seconds(Calendar calendar, PeriodUnit unit) {
  return unit == PeriodUnit::day
             ? kSecondsPerDay
             : get_mean_days_per_year(calendar) * kSecondsPerDay / get_cycle_length(calendar, unit);
}

std::optional<PeriodUnit> find_period_unit(Calendar calendar, double seconds) {
  for (const PeriodUnit unit : {PeriodUnit::day, PeriodUnit::month, PeriodUnit::year}) {
    if (std::abs(seconds / get_mean_seconds(calendar, unit) - 1) <= 0.1) {
      return unit;
    }
  }
  return std::nullopt;
}

std::optional<PeriodLength> read_resample_period(JsonObjectReader& parameters) {
  // In the order of PeriodUnit.
  const std::vector<std::string> names = {"day", "month", "season", "year"};
  const auto text = parameters.get_optional<std::string>("resample");
  if (!text) {
    return std::nullopt;
  }
  const std::string name = to_lower_case(trim_whitespace(*text));
  if (const auto index = find_name(names, name)) {
    return static_cast<PeriodUnit>(*index);
  }
  const std::optional<PeriodLength> length = parse_day_count(name);
  if (!length) {
    parameters.record_error(
        fmt::format("unknown resample '{:.80}'; valid choices: {}, 8 days; any number of days up "
                    "to {} is valid",
                    *text, join_names(names), kMaxPeriodDayCount));
  }
  return length;
}

std::optional<PeriodUnit> read_group_unit(JsonObjectReader& parameters) {
  // In the order of PeriodUnit.
  const std::vector<std::string> names = {"calendar_day", "month", "season", "none"};
  const auto name = parameters.get_choice("group_by", names);
  if (!name) {
    return std::nullopt;
  }
  return static_cast<PeriodUnit>(std::ranges::find(names, *name) - names.begin());
}

TimeGroups::TimeGroups(std::vector<std::int32_t> group_by_step, std::int64_t group_count)
    : group_by_step_(std::move(group_by_step)),
      offsets_(group_count + 1),
      is_sequential_(std::ranges::is_sorted(group_by_step_)) {
  for (const std::int32_t group : group_by_step_) {
    ++offsets_[group + 1];
  }
  std::partial_sum(offsets_.begin(), offsets_.end(), offsets_.begin());
  std::vector<std::int64_t> next_ranks = offsets_;
  rank_by_step_.reserve(group_by_step_.size());
  for (const std::int32_t group : group_by_step_) {
    rank_by_step_.push_back(static_cast<std::int32_t>(next_ranks[group]++));
  }
}

std::int64_t TimeGroups::get_largest_size(IndexRange groups) const {
  std::int64_t step_count = 0;
  for (std::int64_t group = groups.begin; group < groups.end; ++group) {
    step_count = std::max(step_count, get_ranks({group, group + 1}).size());
  }
  return step_count;
}

std::vector<Region> TimeGroups::list_step_regions(const Region& group_region) const {
  Region region = group_region;
  if (is_sequential_) {
    region.time = get_ranks(group_region.time);
    return {region};
  }
  region.time = {0, std::ssize(group_by_step_)};
  return select_steps(
      region, [&](std::int64_t step) { return group_region.time.contains(get_group(step)); });
}

std::vector<Boundary> TimeGroups::map_step_boundaries(
    std::span<const Boundary> step_boundaries) const {
  return is_sequential_
             ? map_boundaries(step_boundaries, std::span(offsets_).first(get_group_count()))
             : std::vector(get_group_count(), Boundary::none);
}

Result<GroupedTime> group_by_period(const Grid& grid, PeriodLength length) {
  std::vector<std::int64_t> periods(grid.time->size());
  for (std::int64_t step = 0; step < grid.time->size(); ++step) {
    periods[step] = get_period_number(grid.calendar, length, get_step_midpoint(*grid.time, step));
  }
  const auto [first, last] = std::ranges::minmax(periods);
  if (last - first >= grid.time->size() + kMaxEmptyPeriodCount) {
    return make_error(ErrorCode::invalid_argument,
                      "'resample' gives {} periods for {} time steps; the limit is {} more periods "
                      "than steps",
                      last - first + 1, grid.time->size(), kMaxEmptyPeriodCount);
  }
  Axis axis{.name = "time", .attributes = grid.time->attributes};
  for (std::int64_t period = first; period <= last; ++period) {
    axis.lower_bounds.push_back(get_period_start(grid.calendar, length, period));
    axis.upper_bounds.push_back(get_period_start(grid.calendar, length, period + 1));
    if (axis.upper_bounds.back() <= axis.lower_bounds.back()) {
      return make_error(
          ErrorCode::invalid_argument,
          "'resample' cannot divide the year of the calendar reform into periods of {} days",
          length.day_count);
    }
  }
  axis.values = axis.lower_bounds;
  std::vector<std::int32_t> group_by_step;
  group_by_step.reserve(periods.size());
  for (const std::int64_t period : periods) {
    group_by_step.push_back(static_cast<std::int32_t>(period - first));
  }
  return GroupedTime{{std::move(group_by_step), last - first + 1}, std::move(axis)};
}

GroupedTime group_by_phase(const Grid& grid, PeriodUnit unit) {
  std::vector<std::int32_t> group_by_step = compute_phases(grid, unit);
  std::vector<double> numbers;
  std::array<std::int32_t, kMaxCycleLength> group_by_phase{};
  for (const std::int32_t phase : std::set(group_by_step.begin(), group_by_step.end())) {
    group_by_phase[phase] = static_cast<std::int32_t>(numbers.size());
    numbers.push_back(phase + 1);
  }
  for (std::int32_t& group : group_by_step) {
    group = group_by_phase[group];
  }
  return {{std::move(group_by_step), std::ssize(numbers)},
          make_phase_axis(grid.calendar, unit, numbers)};
}

}  // namespace nearcut
