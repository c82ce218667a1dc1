#include "formats/cf/time_axis.h"

#include <cmath>
#include <limits>

#include "formats/cf/axes.h"
#include "grid/axis_factory.h"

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

/// The units of CDO's absolute time axis, on which 20200131.5 is noon of 2020-01-31.
constexpr std::string_view kAbsoluteTimeUnits = "day as %Y%m%d.%f";

Result<double> decode_absolute_time(Calendar calendar, double coordinate) {
  const double date = std::floor(coordinate);
  NEARCUT_ASSIGN_OR_RETURN(const TimePeriod day,
                           parse_time_period(calendar, fmt::format("{:08.0f}", date)));
  return day.inclusive_min + std::round((coordinate - date) * kSecondsPerDay);
}

Result<CfTimeAxis> read_time_coordinate(const ArraySource& source, const SourceArray& coordinate,
                                        std::vector<std::string>& warnings) {
  const std::string_view calendar_name = get_attribute_text(coordinate.attributes, "calendar");
  NEARCUT_ASSIGN_OR_RETURN(const Calendar calendar,
                           parse_calendar(calendar_name.empty() ? "standard" : calendar_name));
  const std::string_view units_text = get_attribute_text(coordinate.attributes, "units");
  std::optional<TimeUnits> units;
  if (units_text != kAbsoluteTimeUnits) {
    NEARCUT_ASSIGN_OR_RETURN(units, parse_time_units(calendar, units_text));
  }
  NEARCUT_ASSIGN_OR_RETURN(CfAxis result, read_sorted_axis(source, coordinate, warnings));
  Axis& axis = result.axis;
  // A float32 has the error of one rounding; a float64 may have that of a few operations.
  const double relative_precision = axis.stored_type == DataType::float32
                                        ? std::numeric_limits<float>::epsilon() / 2
                                        : std::numeric_limits<double>::epsilon() * 2;
  for (std::vector<double>* values : {&axis.values, &axis.lower_bounds, &axis.upper_bounds}) {
    for (double& value : *values) {
      NEARCUT_ASSIGN_OR_RETURN(const double time_value,
                               units ? decode_time_coordinate(*units, value, relative_precision)
                                     : decode_absolute_time(calendar, value));
      if (!(std::abs(time_value) <= kMaxTimeValue)) {
        return make_error(ErrorCode::invalid_argument, "coordinate '{}' is out of range: {} {}",
                          coordinate.name, value, units_text);
      }
      value = time_value;
    }
  }
  axis.name = "time";
  axis.stored_type = DataType::float64;
  return CfTimeAxis{calendar, std::move(result)};
}

std::optional<double> read_instant(const SourceAttributes& attributes,
                                   const InstantAttributes& names,
                                   std::vector<std::string>& warnings) {
  const std::string_view date = get_attribute_text(attributes, names.date);
  if (date.empty()) {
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
  return period->inclusive_min;
}

/// The step is the midpoint of the coverage, which often starts on the day before the nominal one.
Axis read_time_coverage(const SourceAttributes& attributes, std::vector<std::string>& warnings) {
  for (const auto& [start_names, end_names] : kCoverageAttributes) {
    if (const std::optional<double> start = read_instant(attributes, start_names, warnings)) {
      const std::optional<double> end = read_instant(attributes, end_names, warnings);
      if (!end || *end < *start + 2) {
        return {.name = "time", .values = {*start}};
      }
      return {.name = "time",
              .values = {std::round((*start + *end) / 2)},
              .lower_bounds = {*start},
              .upper_bounds = {*end}};
    }
  }
  warnings.emplace_back(
      "no coordinate has units 'UNIT since DATE' and no attribute states a time, so the dataset "
      "has no time axis");
  return make_absent_axis("time");
}

}  // namespace

Result<CfTimeAxis> read_time_axis(const ArraySource& source, const SourceDimension& dimension,
                                  std::vector<std::string>& warnings) {
  const SourceArray* coordinate =
      dimension.name.empty() ? find_scalar_time_coordinate(source) : dimension.coordinate;
  if (coordinate != nullptr) {
    return read_time_coordinate(source, *coordinate, warnings);
  }
  if (!dimension.name.empty()) {
    return make_error(ErrorCode::invalid_argument, "dimension '{}' has no coordinate variable",
                      dimension.name);
  }
  return CfTimeAxis{.axis = {read_time_coverage(source.attributes, warnings), {0}}};
}

}  // namespace nearcut
