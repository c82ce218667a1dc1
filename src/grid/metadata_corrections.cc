#include "grid/metadata_corrections.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "base/text.h"
#include "grid/units.h"

namespace nearcut {
namespace {

constexpr double kNetcdfFloatingPointFillValue = 0x1.ep122;

/// `spacing` is the distance to the nearest other time.
double remove_time_noise(double time_value, double spacing) {
  const double minute = std::round(time_value / 60) * 60;
  // A time such as 23:59:59.999 is deliberately within its day.
  const bool is_end_stamp = std::ranges::any_of(std::array{0.1, 0.01, 0.001}, [&](double distance) {
    return std::abs(minute - time_value - distance) < 1e-4;
  });
  if (!is_end_stamp && std::abs(minute - time_value) < std::min(0.5, spacing / 100)) {
    return minute;
  }
  const double second = std::round(time_value);
  return std::abs(second - time_value) < std::min(kTimeTolerance, spacing / 100) ? second
                                                                                 : time_value;
}

bool is_month_start(Calendar calendar, double time_value) {
  if (!(std::abs(time_value) <= kMaxTimeValue)) {
    return false;
  }
  const DateTime date = to_date_time(calendar, time_value);
  return date.day == 1 && date.second_of_day == 0;
}

/// A single step from 1 to 31 January may be the first of a series of 30-day steps.
void include_last_day_of_months(Calendar calendar, Axis& time) {
  std::vector<double> month_ends;
  for (std::size_t index = 0; index < time.upper_bounds.size(); ++index) {
    const double upper = time.upper_bounds[index];
    month_ends.push_back(is_month_start(calendar, upper) ? upper : upper + kSecondsPerDay);
    if (!is_month_start(calendar, time.lower_bounds[index]) ||
        !is_month_start(calendar, month_ends.back())) {
      return;
    }
  }
  if (month_ends.size() > 1) {
    time.upper_bounds = std::move(month_ends);
  }
}

}  // namespace

void add_missing_value(double stored_value, Packing& packing) {
  if (!packing.is_missing_value(stored_value)) {
    packing.missing_values.push_back(stored_value);
  }
}

void add_floating_point_fill_value(DataType stored_type, Packing& packing) {
  if (is_floating_point(stored_type)) {
    add_missing_value(kNetcdfFloatingPointFillValue, packing);
  }
}

bool is_described_as_quantity(const Attributes& attributes, const Packing& packing) {
  if (packing.scale != 1 || packing.offset != 0) {
    return true;
  }
  const auto units = get_attribute<std::string>(attributes, "units");
  // UDUNITS parses these placeholders, the second as newtons per ampere.
  constexpr std::string_view kPlaceholders[] = {"", "n/a", "na"};
  return std::ranges::count(kPlaceholders, to_lower_case(units)) == 0 &&
         find_unit_conversion(units, units) && !are_units_equal(units, "1");
}

bool has_sentinel_flags(const Attributes& attributes, const Packing& packing) {
  if (attributes.contains("source_flag_values")) {
    return true;
  }
  const auto flags = get_attribute<std::vector<double>>(attributes, "flag_values");
  // Categories are numbered from 0 or 1, and some tools pack every variable of a file.
  const bool may_be_enumeration = flags.size() > 1 && std::ranges::any_of(flags, [](double flag) {
                                    return flag == 0 || flag == 1;
                                  });
  return !flags.empty() && !may_be_enumeration && !attributes.contains("flag_masks") &&
         is_described_as_quantity(attributes, packing);
}

void mark_sentinel_flags_missing(Attributes& attributes, Packing& packing) {
  for (const std::string name : {"flag_values", "flag_meanings"}) {
    if (auto entry = attributes.extract(name)) {
      attributes["source_" + name] = std::move(entry.mapped());
    }
  }
  for (const double flag : get_attribute<std::vector<double>>(attributes, "source_flag_values")) {
    add_missing_value(flag, packing);
  }
}

double get_step_spacing(const std::vector<double>& times, std::size_t index) {
  constexpr double kInfinity = std::numeric_limits<double>::infinity();
  return std::min(index > 0 ? times[index] - times[index - 1] : kInfinity,
                  index + 1 < times.size() ? times[index + 1] - times[index] : kInfinity);
}

void correct_time_axis(Calendar calendar, Axis& time) {
  for (std::size_t index = 0; index < time.values.size(); ++index) {
    time.values[index] =
        remove_time_noise(time.values[index], get_step_spacing(time.values, index));
  }
  for (std::size_t index = 0; index < time.lower_bounds.size(); ++index) {
    const double duration = time.upper_bounds[index] - time.lower_bounds[index];
    const double lower = remove_time_noise(time.lower_bounds[index], duration);
    const double upper = remove_time_noise(time.upper_bounds[index], duration);
    const double minute_end = std::ceil(upper / 60) * 60;
    const bool is_inclusive =
        minute_end - upper <= 1 && upper - lower >= 59 && std::fmod(lower, 60) == 0;
    time.lower_bounds[index] = lower;
    time.upper_bounds[index] = is_inclusive ? minute_end : upper;
  }
  include_last_day_of_months(calendar, time);
}

}  // namespace nearcut
