#include "plan/inputs/series_input.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "grid/axis_factory.h"
#include "grid/axis_kind.h"
#include "grid/date_text.h"

namespace nearcut {
namespace {

constexpr std::array kSeriesAxisKinds = {AxisKind::time,  AxisKind::month, AxisKind::season,
                                         AxisKind::level, AxisKind::lat,   AxisKind::lon};

/// A coordinate and its value.
using Sample = std::pair<double, double>;

Result<double> parse_coordinate(const Json& element, AxisKind kind, Calendar calendar) {
  if (kind == AxisKind::time && (element.is_string() || element.is_number_integer())) {
    return parse_time_period(calendar,
                             element.is_string() ? element.get<std::string>() : element.dump())
        .map([](TimePeriod period) { return period.inclusive_min; });
  }
  if (kind == AxisKind::time || !element.is_number()) {
    return make_error(ErrorCode::invalid_argument, "'{}' has the element {:.80}; expected {}",
                      get_axis_name(kind), format_json(element),
                      kind == AxisKind::time ? "a date" : "a number");
  }
  const double number = element.get<double>();
  if (const int count = kind == AxisKind::month ? 12 : 4;
      (kind == AxisKind::month || kind == AxisKind::season) &&
      !(number >= 1 && number <= count && number == std::floor(number))) {
    return make_error(ErrorCode::invalid_argument, "'{}' has the element {}; expected 1 to {}",
                      get_axis_name(kind), number, count);
  }
  return number;
}

/// Returns the UTC offset of each element of `dates` if all are local midnights, else nothing. Such
/// times label days or months, and east of Greenwich, UTC would give the previous ones.
std::vector<double> find_midnight_offsets(const Json& dates) {
  std::vector<double> offsets;
  for (const Json& element : dates) {
    const Result<DateText> date =
        element.is_string() ? parse_date_text(element.get_ref<const std::string&>()) : DateText();
    if (!date || date->date_time.second_of_day != 0) {
      return {};
    }
    offsets.push_back(date->utc_offset_seconds);
  }
  return offsets;
}

/// Returns the samples in the order of their coordinates.
Result<std::vector<Sample>> parse_samples(const Json& coordinates, const Json& values,
                                          AxisKind kind, Calendar calendar) {
  if (!coordinates.is_array() || !values.is_array() || values.empty() ||
      coordinates.size() != values.size()) {
    return make_error(ErrorCode::invalid_argument,
                      "'{}' and 'values' must be arrays of the same length, at least 1; they have "
                      "{} and {} elements",
                      get_axis_name(kind), coordinates.size(), values.size());
  }
  const std::vector<double> offsets = find_midnight_offsets(coordinates);
  std::vector<Sample> samples;
  for (std::size_t index = 0; index < values.size(); ++index) {
    const Json& value = values[index];
    if (!value.is_number() && !value.is_null()) {
      return make_error(ErrorCode::invalid_argument,
                        "element {} of 'values' is {:.80}; expected a number or null", index,
                        format_json(value));
    }
    NEARCUT_ASSIGN_OR_RETURN(const double coordinate,
                             parse_coordinate(coordinates[index], kind, calendar));
    samples.emplace_back(offsets.empty() ? coordinate : coordinate + offsets[index],
                         value.is_null() ? std::nan("") : value.get<double>());
  }
  std::ranges::stable_sort(samples, {}, &Sample::first);
  if (const auto repeated = std::ranges::adjacent_find(samples, {}, &Sample::first);
      repeated != samples.end()) {
    return make_error(ErrorCode::invalid_argument, "'{}' has the element {} twice",
                      get_axis_name(kind),
                      kind == AxisKind::time ? format_time_value(calendar, repeated->first)
                                             : fmt::format("{}", repeated->first));
  }
  return samples;
}

Grid make_series_grid(const std::vector<Sample>& samples, AxisKind kind, Calendar calendar) {
  Axis axis{.name = std::string(get_axis_name(kind))};
  std::ranges::transform(samples, std::back_inserter(axis.values), &Sample::first);
  if (kind == AxisKind::lat || kind == AxisKind::lon) {
    axis = (kind == AxisKind::lat ? make_latitude_axis : make_longitude_axis)(std::move(axis));
  }
  const auto make_axis = [&](AxisKind absent_kind) {
    return std::make_shared<const Axis>(
        get_grid_axis(absent_kind) == get_grid_axis(kind)
            ? axis
            : make_absent_axis(std::string(get_axis_name(absent_kind))));
  };
  return {calendar, make_axis(AxisKind::time), make_axis(AxisKind::level), make_axis(AxisKind::lat),
          make_axis(AxisKind::lon)};
}

}  // namespace

bool is_series_definition(const Json& definition) {
  return definition.is_object() && !definition.contains("dataset");
}

Result<PlannedInput> parse_series_input(const std::string& name, const Json& definition,
                                        Calendar calendar) {
  JsonObjectReader reader(definition, "a series");
  std::vector<std::pair<AxisKind, const Json*>> axes;
  for (const AxisKind kind : kSeriesAxisKinds) {
    if (const Json* coordinates = reader.find_member(get_axis_name(kind))) {
      axes.emplace_back(kind, coordinates);
    }
  }
  const Json* values = reader.find_member("values");
  StreamVariable variable{.name = "values"};
  if (const auto units = reader.get_optional<std::string>("units")) {
    variable.attributes["units"] = *units;
  }
  if (values == nullptr || axes.size() != 1) {
    return make_error(ErrorCode::invalid_argument,
                      "an input needs 'dataset', or 'values' with exactly one of 'time', 'month', "
                      "'season', 'level', 'lat' and 'lon'");
  }
  NEARCUT_RETURN_IF_ERROR(reader.check_members());
  const auto [kind, coordinates] = axes.front();
  NEARCUT_ASSIGN_OR_RETURN(const auto samples,
                           parse_samples(*coordinates, *values, kind, calendar));

  PlannedInput input{.name = name,
                     .schema = {make_series_grid(samples, kind, calendar), {variable}}};
  input.time_series = input.schema.grid.time;
  input.table =
      std::make_shared<InputTable>(Schema{input.schema.grid, {{.output_type = DataType::float64}}});
  std::vector<double> numbers;
  std::ranges::transform(samples, std::back_inserter(numbers), &Sample::second);
  NEARCUT_RETURN_IF_ERROR(input.table->write_bytes(0, std::as_bytes(std::span(numbers))));
  input.table->mark_complete();
  return input;
}

}  // namespace nearcut
