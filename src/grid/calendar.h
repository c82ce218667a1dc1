#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace nearcut {

/// The CF calendars. A time value is a count of seconds since 1970-01-01 00:00:00 in its calendar.
/// `standard` is Julian up to 1582-10-04 and Gregorian from the next day, 1582-10-15. Every
/// calendar has a year 0, as in ISO 8601.
enum class Calendar : std::uint8_t {
  standard,
  proleptic_gregorian,
  julian,
  noleap,
  all_leap,
  day_360
};

inline constexpr double kSecondsPerDay = 86400;
/// About 30 million years.
inline constexpr double kMaxTimeValue = 1e15;

struct DateTime {
  int year = 1970;
  int month = 1;
  int day = 1;
  double second_of_day = 0;
};

struct TimePeriod {
  double inclusive_min = 0;
  double exclusive_max = 0;
};

[[nodiscard]] Result<Calendar> parse_calendar(std::string_view name);
[[nodiscard]] std::string_view get_calendar_name(Calendar calendar);

/// Requires |time_value| <= kMaxTimeValue.
[[nodiscard]] DateTime to_date_time(Calendar calendar, double time_value);

/// Requires `date_time` to exist in `calendar`.
[[nodiscard]] double to_time_value(Calendar calendar, const DateTime& date_time);

/// Returns the period that a full or partial date covers: "2020" is the whole year. The error for
/// a date that `calendar` lacks names both.
[[nodiscard]] Result<TimePeriod> parse_time_period(Calendar calendar, std::string_view text);

/// A CF time coordinate `c` denotes the time value epoch + c * seconds_per_unit.
struct TimeUnits {
  double epoch = 0;
  double seconds_per_unit = 1;
};

/// Parses CF time units, such as "hours since 1800-1-1". Months and years are accepted only in
/// calendars that give them a fixed length.
[[nodiscard]] Result<TimeUnits> parse_time_units(Calendar calendar, std::string_view text);

/// Returns the time value of `coordinate`, rounded to a whole hour, minute or second if one lies
/// within `relative_precision` * |coordinate| units, else to a microsecond.
[[nodiscard]] double decode_time_coordinate(const TimeUnits& units, double coordinate,
                                            double relative_precision);

/// Formats `time_value` as ISO 8601.
[[nodiscard]] std::string format_time_value(Calendar calendar, double time_value);

}  // namespace nearcut
