#include "grid/calendar.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <optional>
#include <tuple>
#include <utility>

#include "base/text.h"
#include "grid/date_text.h"
#include "grid/metadata_corrections.h"

namespace nearcut {
namespace {

/// The first name of each calendar is the canonical one.
constexpr std::array<std::pair<std::string_view, Calendar>, 11> kCalendarNames = {{
    {"standard", Calendar::standard},
    {"gregorian", Calendar::standard},
    {"proleptic_gregorian", Calendar::proleptic_gregorian},
    {"julian", Calendar::julian},
    {"noleap", Calendar::noleap},
    {"no_leap", Calendar::noleap},
    {"365_day", Calendar::noleap},
    {"all_leap", Calendar::all_leap},
    {"366_day", Calendar::all_leap},
    {"360_day", Calendar::day_360},
    {"360", Calendar::day_360},
}};

/// 1582-10-15 as a day number, which counts days since 1970-01-01.
constexpr std::int64_t kFirstGregorianDay = -141427;
/// Julian 1970-01-01 is Gregorian 1970-01-14.
constexpr std::int64_t kJulianEpochDelayDays = 13;

std::int64_t divide_rounding_down(std::int64_t dividend, std::int64_t divisor) {
  return dividend / divisor - (dividend % divisor < 0 ? 1 : 0);
}

/// Returns the days from 0000-01-01 to the start of `year`. `standard` counts as Gregorian.
std::int64_t count_days_before_year(Calendar calendar, std::int64_t year) {
  const auto count_multiples = [&](std::int64_t period) {
    return divide_rounding_down(year + period - 1, period);
  };
  switch (calendar) {
    case Calendar::day_360:
      return 360 * year;
    case Calendar::noleap:
      return 365 * year;
    case Calendar::all_leap:
      return 366 * year;
    case Calendar::julian:
      return 365 * year + count_multiples(4);
    case Calendar::standard:
    case Calendar::proleptic_gregorian:
      break;
  }
  return 365 * year + count_multiples(4) - count_multiples(100) + count_multiples(400);
}

/// Returns the day number of the first day of a month. `standard` counts as Gregorian.
std::int64_t get_month_start(Calendar calendar, std::int64_t year, int month) {
  constexpr std::array<int, 12> kDaysBeforeMonth = {0,   31,  59,  90,  120, 151,
                                                    181, 212, 243, 273, 304, 334};
  const std::int64_t days_before_year = count_days_before_year(calendar, year);
  const std::int64_t year_start = days_before_year - count_days_before_year(calendar, 1970);
  if (calendar == Calendar::day_360) {
    return year_start + std::int64_t{30} * (month - 1);
  }
  const bool is_leap_year = count_days_before_year(calendar, year + 1) - days_before_year == 366;
  return year_start + kDaysBeforeMonth[month - 1] + (is_leap_year && month > 2 ? 1 : 0);
}

std::int64_t to_day_number(Calendar calendar, const DateTime& date) {
  if (calendar == Calendar::standard &&
      std::tie(date.year, date.month, date.day) < std::tuple(1582, 10, 15)) {
    return to_day_number(Calendar::julian, date) + kJulianEpochDelayDays;
  }
  return get_month_start(calendar, date.year, date.month) + date.day - 1;
}

DateTime to_date(Calendar calendar, std::int64_t day_number) {
  if (calendar == Calendar::standard && day_number < kFirstGregorianDay) {
    return to_date(Calendar::julian, day_number - kJulianEpochDelayDays);
  }
  // The estimate from the mean year length is at most one year off.
  std::int64_t year =
      1971 + divide_rounding_down(day_number * 400, count_days_before_year(calendar, 400));
  while (get_month_start(calendar, year, 1) > day_number) {
    --year;
  }
  int month = static_cast<int>((day_number - get_month_start(calendar, year, 1)) / 31) + 1;
  if (month < 12 && get_month_start(calendar, year, month + 1) <= day_number) {
    ++month;
  }
  return {static_cast<int>(year), month,
          static_cast<int>(day_number - get_month_start(calendar, year, month)) + 1};
}

bool has_date(Calendar calendar, const DateTime& date) {
  if (date.month < 1 || date.month > 12) {
    return false;
  }
  const DateTime normalized = to_date(calendar, to_day_number(calendar, date));
  return normalized.month == date.month && normalized.day == date.day;
}

std::optional<double> find_seconds_per_unit(Calendar calendar, std::string_view unit) {
  constexpr std::array<std::pair<std::string_view, double>, 19> kUnits = {
      {{"nanosecond", 1e-9},
       {"ns", 1e-9},
       {"microsecond", 1e-6},
       {"us", 1e-6},
       {"usec", 1e-6},
       {"millisecond", 1e-3},
       {"ms", 1e-3},
       {"msec", 1e-3},
       {"second", 1},
       {"sec", 1},
       {"s", 1},
       {"minute", 60},
       {"min", 60},
       {"hour", 3600},
       {"hr", 3600},
       {"h", 3600},
       {"day", kSecondsPerDay},
       {"d", kSecondsPerDay},
       {"week", 7 * kSecondsPerDay}}};
  const std::string_view singular = unit.substr(0, unit.size() - (unit.ends_with('s') ? 1 : 0));
  for (const auto& [name, seconds] : kUnits) {
    if (name == unit || name == singular) {
      return seconds;
    }
  }
  const std::int64_t days_in_year_0 = count_days_before_year(calendar, 1);
  if (singular == "year" && count_days_before_year(calendar, 2) == 2 * days_in_year_0) {
    return static_cast<double>(days_in_year_0) * kSecondsPerDay;
  }
  if (singular == "common_year") {
    return 365 * kSecondsPerDay;
  }
  if (singular == "month" && calendar == Calendar::day_360) {
    return 30 * kSecondsPerDay;
  }
  return std::nullopt;
}

double round_to_microsecond(double time_value) {
  const double whole_seconds = std::floor(time_value);
  return whole_seconds + std::round((time_value - whole_seconds) * 1e6) / 1e6;
}

/// Returns the error, in its own units, that `coordinate` has if its digits show that it was once
/// a float32 or was rounded to 4 to 8 decimals.
double estimate_rounding_error(double coordinate) {
  if (coordinate == std::trunc(coordinate)) {
    return 0;
  }
  if (static_cast<float>(coordinate) == coordinate) {
    return std::abs(coordinate) * std::numeric_limits<float>::epsilon() / 2;
  }
  for (const double scale : {1e4, 1e5, 1e6, 1e7, 1e8}) {
    if (std::round(coordinate * scale) / scale == coordinate) {
      return 0.5 / scale;
    }
  }
  return 0;
}

/// CF gives the standard and Julian calendars no year 0, but many producers count one. Only the
/// epoch of Julian day numbers, 1 January 4713 BC, is recognizable under both conventions.
Result<double> resolve_negative_epoch(Calendar calendar, double epoch,
                                      std::string_view units_text) {
  DateTime date = to_date_time(calendar, epoch);
  if (date.year >= 0 || (calendar != Calendar::standard && calendar != Calendar::julian)) {
    return epoch;
  }
  if ((date.year != -4713 && date.year != -4712) || date.month != 1 || date.day != 1) {
    return make_error(ErrorCode::invalid_argument,
                      "time units '{}' have a negative year, which may or may not count a year 0; "
                      "state them in calendar 'proleptic_gregorian' with --units and --attribute",
                      units_text);
  }
  date.year = -4712;
  return to_time_value(calendar, date);
}

}  // namespace

Result<Calendar> parse_calendar(std::string_view name) {
  std::string normalized_name = to_lower_case(trim_whitespace(name));
  std::ranges::replace(normalized_name, '-', '_');
  std::vector<std::string> valid_names;
  for (const auto& [candidate, calendar] : kCalendarNames) {
    if (candidate == normalized_name) {
      return calendar;
    }
    valid_names.emplace_back(candidate);
  }
  return make_error(ErrorCode::invalid_argument, "unknown calendar '{}'; valid calendars: {}", name,
                    join_names(valid_names));
}

std::string_view get_calendar_name(Calendar calendar) {
  return std::ranges::find_if(kCalendarNames,
                              [&](const auto& entry) { return entry.second == calendar; })
      ->first;
}

DateTime to_date_time(Calendar calendar, double time_value) {
  const double day_number = std::floor(time_value / kSecondsPerDay);
  DateTime date_time = to_date(calendar, static_cast<std::int64_t>(day_number));
  date_time.second_of_day = time_value - day_number * kSecondsPerDay;
  return date_time;
}

double to_time_value(Calendar calendar, const DateTime& date_time) {
  return static_cast<double>(to_day_number(calendar, date_time)) * kSecondsPerDay +
         date_time.second_of_day;
}

Result<TimePeriod> parse_time_period(Calendar calendar, std::string_view text) {
  NEARCUT_ASSIGN_OR_RETURN(const DateText date_text, parse_date_text(text));
  const DateTime& start = date_text.date_time;
  if (!has_date(calendar, start)) {
    return make_error(ErrorCode::invalid_argument, "date '{}' does not exist in calendar '{}'",
                      trim_whitespace(text), get_calendar_name(calendar));
  }
  const double inclusive_min = to_time_value(calendar, start) - date_text.utc_offset_seconds;
  if (date_text.precision == DateText::Precision::fixed_duration) {
    // Coordinates are rounded in the same way. In early years, their ulp exceeds a microsecond.
    const double rounded_min = round_to_microsecond(inclusive_min);
    return TimePeriod{rounded_min,
                      std::max(round_to_microsecond(rounded_min + date_text.duration_seconds),
                               std::nextafter(rounded_min, HUGE_VAL))};
  }
  const bool ends_year = date_text.precision == DateText::Precision::year || start.month == 12;
  const DateTime end = ends_year ? DateTime{start.year + 1} : DateTime{start.year, start.month + 1};
  return TimePeriod{inclusive_min, to_time_value(calendar, end)};
}

Result<TimeUnits> parse_time_units(Calendar calendar, std::string_view text) {
  constexpr std::string_view kSeparator = " since ";
  const std::string lower_case_text = to_lower_case(text);
  const std::size_t separator_offset = lower_case_text.find(kSeparator);
  if (separator_offset == std::string::npos) {
    return make_error(ErrorCode::invalid_argument,
                      "time units '{}' do not have the form 'UNIT since DATE'", text);
  }
  const std::string_view unit =
      trim_whitespace(std::string_view(lower_case_text).substr(0, separator_offset));
  const std::optional<double> seconds_per_unit = find_seconds_per_unit(calendar, unit);
  if (!seconds_per_unit) {
    return make_error(ErrorCode::invalid_argument,
                      "time units '{}': '{}' is not a unit of fixed length in calendar '{}'; "
                      "expected days, hours, minutes or seconds",
                      text, unit, get_calendar_name(calendar));
  }
  NEARCUT_ASSIGN_OR_RETURN(
      const TimePeriod epoch,
      parse_time_period(calendar, text.substr(separator_offset + kSeparator.size())));
  NEARCUT_ASSIGN_OR_RETURN(const double resolved_epoch,
                           resolve_negative_epoch(calendar, epoch.inclusive_min, text));
  return TimeUnits{resolved_epoch, *seconds_per_unit};
}

double decode_time_coordinate(const TimeUnits& units, double coordinate,
                              double relative_precision) {
  const double elapsed_seconds = coordinate * units.seconds_per_unit;
  const double time_value = units.epoch + elapsed_seconds;
  const double type_error =
      std::max(kTimeTolerance, relative_precision * std::abs(elapsed_seconds));
  const bool is_whole_second = std::abs(std::round(time_value) - time_value) < kTimeTolerance;
  const double digit_error =
      is_whole_second ? 0 : estimate_rounding_error(coordinate) * units.seconds_per_unit;
  for (const double multiple : {3600.0, 60.0, 1.0}) {
    const double rounded_value = std::round(time_value / multiple) * multiple;
    if (std::abs(rounded_value - time_value) <= std::max(type_error, digit_error)) {
      return rounded_value;
    }
  }
  return round_to_microsecond(time_value);
}

std::string format_time_value(Calendar calendar, double time_value) {
  if (!(std::abs(time_value) <= kMaxTimeValue)) {
    return fmt::format("{} seconds since 1970-01-01", time_value);
  }
  const DateTime date = to_date_time(calendar, round_to_microsecond(time_value));
  const int seconds = static_cast<int>(date.second_of_day);
  std::string text = fmt::format("{}{:04}-{:02}-{:02}T{:02}:{:02}:{:02}", date.year < 0 ? "-" : "",
                                 std::abs(date.year), date.month, date.day, seconds / 3600,
                                 seconds / 60 % 60, seconds % 60);
  if (const long microseconds = std::lround((date.second_of_day - seconds) * 1e6);
      microseconds > 0) {
    text += fmt::format(".{:06}", microseconds);
    text.erase(text.find_last_not_of('0') + 1);
  }
  return text;
}

}  // namespace nearcut
