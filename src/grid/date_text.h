#pragma once

#include <cstdint>
#include <string_view>

#include "base/result.h"
#include "grid/calendar.h"

namespace nearcut {

/// The fields of a full or partial date. Omitted fields have their smallest value.
struct DateText {
  enum class Precision : std::uint8_t { year, month, fixed_duration };

  DateTime date_time;
  Precision precision = Precision::fixed_duration;
  /// For Precision::fixed_duration, the unit of the last field: a day, an hour or less.
  double duration_seconds = kSecondsPerDay;
  double utc_offset_seconds = 0;
};

/// Parses ISO 8601 dates, extended or basic, and their common variants: "2020/1/5",
/// "5 Jan 2020", "January 2020", "1800-1-1 00:00:0.0", "1992-10-8 15:15:42.5 -6:00". Refuses
/// "01/05/2020", whose field order is ambiguous. Does not check that the day exists.
[[nodiscard]] Result<DateText> parse_date_text(std::string_view text);

/// Formats `time_value` with microseconds, so that as a bound of a box it includes no other step.
[[nodiscard]] std::string format_time_bound(Calendar calendar, double time_value);

}  // namespace nearcut
