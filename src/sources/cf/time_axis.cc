#include "sources/cf/time_axis.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/text.h"
#include "grid/axis_factory.h"
#include "sources/array/source_group.h"
#include "sources/cf/axes.h"
#include "sources/cf/conventions.h"
#include "sources/cf/file_name_time.h"
#include "sources/cf/time_bounds.h"
#include "sources/cf/variable_metadata.h"

namespace nearcut {
namespace {

/// The global attributes that state one instant. `time_of_day` is empty if `date` includes it.
struct InstantAttributes {
  std::string_view date;
  std::string_view time_of_day;
};

/// The starts and ends of coverage in ACDD, GHRSST and NASA products.
constexpr std::pair<InstantAttributes, InstantAttributes> kCoverageAttributes[] = {
    {{"time_coverage_start"}, {"time_coverage_end"}},
    {{"start_date", "start_time"}, {"stop_date", "stop_time"}},
    {{"start_time"}, {"stop_time"}},
    {{"BeginDate", "BeginTime"}, {"EndDate", "EndTime"}},
    {{"RangeBeginningDate", "RangeBeginningTime"}, {"RangeEndingDate", "RangeEndingTime"}},
};

struct DecodedTime {
  double value = 0;
  /// Includes the rounding error of the coordinate.
  double literal_value = 0;
};

DecodedTime decode_relative_time(const TimeUnits& units, double coordinate,
                                 double relative_precision) {
  return {decode_time_coordinate(units, coordinate, relative_precision),
          units.epoch + coordinate * units.seconds_per_unit};
}

Result<DecodedTime> decode_absolute_time(Calendar calendar, double coordinate) {
  const double date = std::floor(coordinate);
  NEARCUT_ASSIGN_OR_RETURN(const TimePeriod day,
                           parse_time_period(calendar, fmt::format("{:08.0f}", date)));
  // The date leaves the fraction 8 decimals.
  const double fraction = std::round((coordinate - date) * 1e8) / 1e8;
  const DecodedTime time = decode_relative_time({day.inclusive_min, kSecondsPerDay}, fraction, 0);
  return DecodedTime{std::round(time.value), time.literal_value};
}

/// CF defines a calendar by its name, or by `month_lengths` and `leap_year`.
Result<Calendar> read_calendar(const SourceArray& coordinate) {
  const SourceAttributes& attributes = coordinate.attributes;
  const std::string_view name = get_attribute_text(attributes, "calendar");
  const auto month_lengths = attributes.find("month_lengths");
  if (month_lengths == attributes.end()) {
    return parse_calendar(name.empty() ? "standard" : name);
  }
  for (const Calendar calendar : {Calendar::noleap, Calendar::all_leap, Calendar::day_360}) {
    std::vector<ExactNumber> lengths;
    for (int month = 1; month <= 12; ++month) {
      const double end = to_time_value(calendar, {month / 12, month % 12 + 1});
      lengths.push_back((end - to_time_value(calendar, {0, month})) / kSecondsPerDay);
    }
    if (lengths == month_lengths->second.numbers && !attributes.contains("leap_year") &&
        parse_calendar(name).value_or(calendar) == calendar) {
      return calendar;
    }
  }
  return make_error(
      ErrorCode::invalid_argument,
      "{0}:month_lengths defines an unsupported calendar or contradicts {0}:calendar; to use a "
      "named calendar, pass --attribute {0}:month_lengths= --attribute {0}:calendar=NAME",
      coordinate.name);
}

/// Converts `values`, which a variable of type `stored_type` states in `units_text`, to time
/// values. Returns their literal values.
Result<std::vector<double>> decode_times(Calendar calendar, std::string_view units_text,
                                         DataType stored_type, std::vector<double>& values) {
  std::optional<TimeUnits> units;
  if (units_text != kAbsoluteTimeUnits) {
    NEARCUT_ASSIGN_OR_RETURN(units, parse_time_units(calendar, units_text));
  }
  // A float32 has the error of one rounding; a float64 may have that of a few operations.
  const double relative_precision = stored_type == DataType::float32
                                        ? std::numeric_limits<float>::epsilon() / 2
                                        : std::numeric_limits<double>::epsilon() * 2;
  std::vector<double> literal_values;
  for (double& value : values) {
    NEARCUT_ASSIGN_OR_RETURN(const DecodedTime time,
                             units ? decode_relative_time(*units, value, relative_precision)
                                   : decode_absolute_time(calendar, value));
    if (!(std::abs(time.value) <= kMaxTimeValue)) {
      return make_error(ErrorCode::invalid_argument, "the time coordinate is out of range: {} {}",
                        value, units_text);
    }
    value = time.value;
    literal_values.push_back(time.literal_value);
  }
  return literal_values;
}

/// The units of the bounds apply, unless only those of the coordinate put them near their steps. So
/// does their calendar, unless that of the coordinate fits much better, as after its correction.
Status decode_time_bounds(Calendar calendar, const SourceArray& coordinate,
                          const SourceArray& bounds, CfAxis& result,
                          std::vector<std::string>& warnings) {
  Axis& time = result.axis;
  const auto decode_bounds = [&](const SourceArray& array,
                                 Calendar bounds_calendar) -> std::optional<Axis> {
    const std::string_view units = get_attribute_text(array.attributes, "units");
    Axis decoded = time;
    if (!decode_times(bounds_calendar, units, bounds.type, decoded.lower_bounds) ||
        !decode_times(bounds_calendar, units, bounds.type, decoded.upper_bounds)) {
      return std::nullopt;
    }
    if (bounds_calendar != calendar) {
      convert_bounds_calendar(bounds_calendar, calendar, decoded);
    }
    return are_steps_near_bounds(decoded) ? std::optional(std::move(decoded)) : std::nullopt;
  };
  const Calendar stated_calendar =
      bounds.attributes.contains("calendar") ? read_calendar(bounds).value_or(calendar) : calendar;
  for (const SourceArray* array : {&bounds, &coordinate}) {
    std::optional<Axis> decoded = decode_bounds(*array, calendar);
    if (array == &bounds && stated_calendar != calendar) {
      std::optional<Axis> converted = decode_bounds(bounds, stated_calendar);
      if (converted &&
          (!decoded || compute_bounds_misfit(*converted) <= 2 * compute_bounds_misfit(*decoded))) {
        for (std::int64_t index = 0; decoded && index < decoded->size(); ++index) {
          result.unconverted_bounds.emplace_back(decoded->lower_bounds[index],
                                                 decoded->upper_bounds[index]);
        }
        decoded = std::move(converted);
      }
    }
    if (decoded) {
      time = *std::move(decoded);
      return {};
    }
  }
  if (time.lower_bounds != time.upper_bounds) {
    return make_error(ErrorCode::invalid_argument,
                      "the values of '{0}' lie outside their bounds '{1}'; correct the units of "
                      "either with --units, or pass --attribute {0}:bounds=",
                      coordinate.name, bounds.name);
  }
  warnings.push_back(
      fmt::format("bounds variable '{}' is ignored: its periods are empty", bounds.name));
  time.lower_bounds.clear();
  time.upper_bounds.clear();
  return {};
}

/// A record that was allocated but never written has the time 0, which sorts before all others.
Status check_zeroed_record(const SourceArray& coordinate, const CfAxis& time) {
  const std::vector<std::int64_t>& indices = time.source_indices;
  if (indices.size() > 2 && time.axis.values.front() == 0 && indices.front() > 0 &&
      std::is_sorted(indices.begin() + 1, indices.end())) {
    return make_error(
        ErrorCode::invalid_argument,
        "coordinate '{}' increases except for the value 0 at index {}, so that record "
        "was probably never written; remove it, or sort the file by time",
        coordinate.name, indices.front());
  }
  return {};
}

Result<CfTimeAxis> read_time_coordinate(const ArraySource& source, const SourceArray& coordinate,
                                        std::vector<std::string>& warnings) {
  const SourceAttributes& attributes = coordinate.attributes;
  if (find_referenced_array(source, coordinate, "climatology") != nullptr) {
    return make_error(ErrorCode::invalid_argument,
                      "'{0}' has climatology bounds, so each step stands for several years; to "
                      "load the steps at their nominal dates, pass --attribute {0}:climatology=",
                      coordinate.name);
  }
  NEARCUT_ASSIGN_OR_RETURN(const Calendar calendar, read_calendar(coordinate));
  NEARCUT_ASSIGN_OR_RETURN(CfAxis result, read_sorted_axis(source, coordinate, warnings));
  NEARCUT_RETURN_IF_ERROR(check_zeroed_record(coordinate, result));
  if (is_reference_time(coordinate)) {
    warnings.push_back(fmt::format(
        "no coordinate states one valid time per step, so the forecast reference time '{}' applies",
        coordinate.name));
  }
  Axis& axis = result.axis;
  NEARCUT_ASSIGN_OR_RETURN(result.literal_times,
                           decode_times(calendar, get_attribute_text(attributes, "units"),
                                        axis.stored_type, axis.values));
  if (const SourceArray* bounds = find_referenced_array(source, coordinate, "bounds");
      bounds != nullptr && !axis.lower_bounds.empty()) {
    NEARCUT_RETURN_IF_ERROR(decode_time_bounds(calendar, coordinate, *bounds, result, warnings));
    result.has_stated_bounds = !axis.lower_bounds.empty();
  }
  axis.name = "time";
  axis.stored_type = DataType::float64;
  return CfTimeAxis{calendar, std::move(result)};
}

/// A tool that assigns new dates to a dimension drops the attributes of its coordinate, but keeps
/// an auxiliary coordinate with the former dates.
Status check_auxiliary_time(const ArraySource& source, const SourceDimension& dimension,
                            const CfTimeAxis& time) {
  for (const SourceArray& array : source.arrays) {
    if (&array == dimension.coordinate || array.name != dimension.name ||
        array.dimensions != std::vector{array.name} ||
        !to_lower_case(array.local_name).starts_with("time") ||
        array.attributes.contains("standard_name") || is_reference_time(array)) {
      continue;
    }
    std::vector<std::string> unused_warnings;
    const Result<CfTimeAxis> other = read_time_coordinate(source, array, unused_warnings);
    const auto is_same_time = [](double left, double right) { return std::abs(left - right) < 60; };
    if (other &&
        !std::ranges::equal(other->axis.axis.values, time.axis.axis.values, is_same_time)) {
      return make_error(ErrorCode::invalid_argument,
                        "'{0}' and '{1}' state different times; pass --attribute "
                        "{0}:standard_name=time to use '{0}', or --attribute "
                        "{0}:standard_name=forecast_reference_time to use '{1}'",
                        array.name, dimension.coordinate->name);
    }
  }
  return {};
}

std::optional<TimePeriod> read_period(const SourceAttributes& attributes,
                                      const InstantAttributes& names,
                                      std::vector<std::string>& warnings) {
  const std::string_view date = get_attribute_text(attributes, names.date);
  if (date.empty()) {
    return std::nullopt;
  }
  if (names.date.ends_with("_time") && date.size() <= std::string_view("HHMMSS").size()) {
    warnings.push_back(
        fmt::format("attribute '{}' is ignored: '{}' may be a time of day", names.date, date));
    return std::nullopt;
  }
  const Result<TimePeriod> period = parse_time_period(
      Calendar::standard,
      fmt::format("{} {}", date, get_attribute_text(attributes, names.time_of_day)));
  if (!period) {
    warnings.push_back(
        fmt::format("attribute '{}' is ignored: {}", names.date, period.error().message));
    return std::nullopt;
  }
  return *period;
}

/// The step is the midpoint of the coverage, which often starts on the day before the nominal one.
std::optional<Axis> read_time_coverage(const SourceAttributes& attributes,
                                       std::vector<std::string>& warnings) {
  for (const auto& [start_names, end_names] : kCoverageAttributes) {
    const std::optional<TimePeriod> first = read_period(attributes, start_names, warnings);
    if (!first) {
      continue;
    }
    const double start = first->inclusive_min;
    Axis time{.name = "time", .values = {start}};
    if (const std::optional<TimePeriod> last = read_period(attributes, end_names, warnings)) {
      const double stated_duration = last->inclusive_min - start;
      // An end date includes its day, except in daily files that name the next day, and in monthly
      // or annual ones that name the first day of the next period.
      const auto is_first_day = [](double value) {
        return to_date_time(Calendar::standard, value).day == 1;
      };
      const double end_precision = last->exclusive_max - last->inclusive_min;
      const bool names_next_period =
          end_precision == kSecondsPerDay &&
          (stated_duration == kSecondsPerDay ||
           (stated_duration > 0 && is_first_day(start) && is_first_day(last->inclusive_min)));
      const double end = end_precision >= kSecondsPerDay && !names_next_period
                             ? last->exclusive_max
                             : last->inclusive_min;
      if (stated_duration >= 2) {
        time.values = {std::round(start + stated_duration / 2)};
      }
      if (end >= start + 2) {
        time.lower_bounds = {start};
        time.upper_bounds = {end};
      }
    }
    return time;
  }
  return std::nullopt;
}

CfTimeAxis make_file_name_axis(const FileNameTime& time) {
  Axis axis{.name = "time", .values = {time.start}};
  if (time.end) {
    axis.lower_bounds = {time.start};
    axis.upper_bounds = {*time.end};
  }
  return {.axis = {std::move(axis), {0}}};
}

Result<CfTimeAxis> read_stated_times(const ArraySource& source, const SourceDimension& dimension,
                                     std::string_view file_name, std::string_view time_pattern,
                                     std::vector<std::string>& warnings) {
  if (!time_pattern.empty() && time_pattern != "none") {
    if (dimension.size != 1) {
      return make_error(ErrorCode::invalid_argument,
                        "--time-pattern needs one time step per file, but dimension '{}' has {}",
                        dimension.name, dimension.size);
    }
    return parse_file_name_time(file_name, time_pattern).map(make_file_name_axis);
  }
  if (dimension.coordinate != nullptr) {
    NEARCUT_ASSIGN_OR_RETURN(CfTimeAxis time,
                             read_time_coordinate(source, *dimension.coordinate, warnings));
    NEARCUT_RETURN_IF_ERROR(check_auxiliary_time(source, dimension, time));
    return time;
  }
  if (!dimension.name.empty()) {
    return make_error(ErrorCode::invalid_argument, "dimension '{}' has no coordinate variable",
                      dimension.name);
  }
  if (std::optional<Axis> coverage = read_time_coverage(source.attributes, warnings)) {
    return CfTimeAxis{.axis = {std::move(*coverage), {0}}};
  }
  if (time_pattern.empty()) {
    const std::vector<FileNameTime> times = detect_file_name_times(file_name);
    if (times.size() == 1) {
      warnings.emplace_back(
          "the file states no time, so the date in its name applies; --time-pattern changes that");
      return make_file_name_axis(times.front());
    }
    warnings.push_back(fmt::format(
        "no coordinate has units 'UNIT since DATE', no attribute states a time and the file name "
        "has {} dates, so the dataset has no time axis; --time-pattern selects a date in the name",
        times.size()));
  }
  return CfTimeAxis{.axis = {make_absent_axis("time"), {0}}};
}

}  // namespace

Result<std::vector<double>> read_time_values(const SourceArray& coordinate, Calendar& calendar) {
  NEARCUT_ASSIGN_OR_RETURN(calendar, read_calendar(coordinate));
  NEARCUT_ASSIGN_OR_RETURN(std::vector<double> values, read_coordinate_values(coordinate));
  NEARCUT_RETURN_IF_ERROR(decode_times(calendar, get_attribute_text(coordinate.attributes, "units"),
                                       coordinate.type, values));
  return values;
}

Result<CfTimeAxis> read_time_axis(const ArraySource& source, const SourceDimension& dimension,
                                  std::string_view file_name, const SourceProfile& profile,
                                  std::vector<std::string>& warnings) {
  NEARCUT_ASSIGN_OR_RETURN(CfTimeAxis time, read_stated_times(source, dimension, file_name,
                                                              profile.time_pattern, warnings));
  if (profile.step_period) {
    apply_step_period(*profile.step_period, time.calendar, time.axis.axis);
  }
  return time;
}

}  // namespace nearcut
