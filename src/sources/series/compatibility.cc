#include "sources/series/compatibility.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>

#include "base/text.h"
#include "grid/appended_attributes.h"
#include "grid/axis_factory.h"
#include "grid/axis_kind.h"
#include "grid/type_widening.h"
#include "grid/units.h"
#include "sources/series/variable_meaning.h"

namespace nearcut {
namespace {

Status check_units(std::string_view name, const Attributes& actual, const Attributes& expected) {
  const std::string actual_units = get_comparable_units(actual);
  const std::string expected_units = get_comparable_units(expected);
  const bool is_same_text =
      get_attribute<std::string>(actual, "units") == get_attribute<std::string>(expected, "units");
  if (!is_same_text && !actual_units.empty() && !expected_units.empty() &&
      !are_units_equal(actual_units, expected_units)) {
    return make_error(ErrorCode::invalid_argument,
                      "'{}' has units '{}', expected '{}'; if only the attribute is wrong, pass "
                      "--units VARIABLE=UNITS",
                      name, actual_units, expected_units);
  }
  return {};
}

Status check_vertical_direction(const Attributes& actual, const Attributes& expected) {
  const std::string direction = to_lower_case(get_attribute<std::string>(actual, "positive"));
  const std::string expected_direction =
      to_lower_case(get_attribute<std::string>(expected, "positive"));
  if (!direction.empty() && !expected_direction.empty() && direction != expected_direction) {
    return make_error(ErrorCode::invalid_argument,
                      "its levels have positive='{0}', expected '{1}'; if only the attribute is "
                      "wrong, pass --attribute VARIABLE:positive={1}",
                      direction, expected_direction);
  }
  return {};
}

Status check_level_attributes(const Axis& level, const Attributes& expected) {
  NEARCUT_RETURN_IF_ERROR(check_units("level", level.attributes, expected));
  const auto labels = get_attribute<std::string>(level.attributes, kLabelsAttribute);
  const auto expected_labels = get_attribute<std::string>(expected, kLabelsAttribute);
  if (!labels.empty() && !expected_labels.empty() && labels != expected_labels) {
    return make_error(
        ErrorCode::invalid_argument,
        "its levels have the labels {0}, expected {1}; if both denote the same levels "
        "in the same order, pass --attribute 'VARIABLE:{2}={1}'",
        labels, expected_labels, kLabelsAttribute);
  }
  return level.values == std::vector{0.0} ? Status()
                                          : check_vertical_direction(level.attributes, expected);
}

Attributes select_flag_attributes(Attributes attributes) {
  std::erase_if(attributes, [](const auto& entry) { return !entry.first.starts_with("flag_"); });
  return attributes;
}

/// Returns the attributes of a stored variable together with those that appended files have added.
Attributes apply_appended_attributes(const Attributes& stored) {
  const bool has_appended_flags = stored.contains(std::string(kAppendedPrefix) + "flag_meanings");
  Attributes known;
  for (const auto& [name, value] : stored) {
    if (name.starts_with(kAppendedPrefix)) {
      known.emplace(name.substr(kAppendedPrefix.size()), value);
    } else if (!(has_appended_flags && name.starts_with("flag_")) && value != AttributeValue("")) {
      known[name] = value;
    }
  }
  return known;
}

Status check_time_axis(const CfFile& file, const Grid& grid) {
  const Axis& time = file.axes.time.axis;
  const auto is_absent = [](const Axis& axis) {
    return !axis.is_dimension && axis.lower_bounds.empty();
  };
  if (is_absent(time) != is_absent(*grid.time)) {
    return make_error(ErrorCode::invalid_argument,
                      "only one of them has a time coordinate or a time_coverage_start attribute");
  }
  // These two calendars agree on all steps of the later source from this date on.
  const bool is_after_reform = std::max(time.values.front(), grid.time->values.front()) >=
                               to_time_value(Calendar::standard, {1582, 10, 15});
  const auto normalize_calendar = [&](Calendar calendar) {
    return is_after_reform && calendar == Calendar::proleptic_gregorian ? Calendar::standard
                                                                        : calendar;
  };
  if (normalize_calendar(file.calendar) != normalize_calendar(grid.calendar)) {
    return make_error(ErrorCode::invalid_argument, "its calendar is '{}', expected '{}'",
                      get_calendar_name(file.calendar), get_calendar_name(grid.calendar));
  }
  return {};
}

/// `period` is 360 for longitudes, else infinity.
Status align_axis(CfAxis& actual, const Axis& expected, double period) {
  const std::vector<double>& values = actual.axis.values;
  if (actual.axis.size() != expected.size()) {
    return make_error(ErrorCode::invalid_argument,
                      "its grid has {} {} values from {:g} to {:g}, expected {} from {:g} to {:g}",
                      values.size(), expected.name, values.front(), values.back(), expected.size(),
                      expected.values.front(), expected.values.back());
  }
  const auto get_distance = [&](double left, double right) {
    return std::abs(std::remainder(left - right, period));
  };
  const std::size_t first_index =
      std::isinf(period) ? 0 : std::ranges::min_element(values, {}, [&](double value) {
                                 return get_distance(value, expected.values.front());
                               }) - values.begin();
  // Float64 coordinates often derive from float32 ones, whatever their stored type.
  const double tolerance =
      std::max(expected.name == "level" ? 0 : get_coordinate_tolerance(expected),
               compute_overlap_tolerance(values, DataType::float32) +
                   compute_overlap_tolerance(expected.values, DataType::float32));
  for (std::size_t index = 0; index < values.size(); ++index) {
    const double value = values[(first_index + index) % values.size()];
    if (get_distance(value, expected.values[index]) > tolerance) {
      return make_error(ErrorCode::invalid_argument,
                        "its grid has {}={:.9g} where {:.9g} is expected", expected.name, value,
                        expected.values[index]);
    }
  }
  std::ranges::rotate(actual.source_indices, actual.source_indices.begin() + first_index);
  return {};
}

/// The cells of an axis such as `month` or `point` must be the same in every file.
Status check_axis_kind(const Axis& actual, const Axis& expected) {
  if (actual.name != expected.name) {
    return make_error(ErrorCode::invalid_argument, "it has the axis '{}' where '{}' is expected",
                      actual.name, expected.name);
  }
  if (!has_kind(actual, AxisKind::time) && !has_kind(actual, AxisKind::lon) &&
      !has_kind(actual, AxisKind::x) &&
      (actual.values != expected.values ||
       !std::ranges::equal(actual.auxiliary_coordinates, expected.auxiliary_coordinates, {},
                           &AuxiliaryCoordinate::values, &AuxiliaryCoordinate::values))) {
    return make_error(ErrorCode::invalid_argument, "its coordinates along axis '{}' differ",
                      actual.name);
  }
  return {};
}

std::optional<DataType> find_common_type(const std::set<DataType>& source_types) {
  using enum DataType;
  for (const DataType type : {int8, uint8, int16, uint16, int32, uint32, int64, float32, float64}) {
    if (std::ranges::all_of(source_types, std::bind_front(can_hold_values, type))) {
      return type;
    }
  }
  return std::nullopt;
}

}  // namespace

Status align_to_grid(CfFile& file, const Grid& grid) {
  constexpr double kNoPeriod = std::numeric_limits<double>::infinity();
  NEARCUT_RETURN_IF_ERROR(check_axis_kind(file.axes.time.axis, *grid.time));
  NEARCUT_RETURN_IF_ERROR(check_axis_kind(file.axes.lon.axis, *grid.lon));
  NEARCUT_RETURN_IF_ERROR(align_axis(file.axes.lat, *grid.lat, kNoPeriod));
  NEARCUT_RETURN_IF_ERROR(align_axis(file.axes.lon, *grid.lon,
                                     has_kind(*grid.lon, AxisKind::lon) ? kFullCircle : kNoPeriod));
  if (const Axis& level = file.axes.level.axis;
      (level.is_dimension && grid.level->is_dimension) || level.size() != grid.level->size()) {
    NEARCUT_RETURN_IF_ERROR(check_level_attributes(level, grid.level->attributes));
    NEARCUT_RETURN_IF_ERROR(align_axis(file.axes.level, *grid.level, kNoPeriod));
  }
  return check_time_axis(file, grid);
}

Status MetadataMerger::merge_levels(const Axis& level) {
  NEARCUT_RETURN_IF_ERROR(check_level_attributes(level, level_attributes_));
  if (level.is_dimension) {
    level_attributes_.insert(level.attributes.begin(), level.attributes.end());
  }
  return {};
}

Status MetadataMerger::merge_variable(const DatasetVariable& variable, DatasetVariable& merged) {
  NEARCUT_RETURN_IF_ERROR(merge_attributes_and_type(variable, merged));
  return check_widened_types(merged);
}

Status MetadataMerger::merge_stored_variable(const DatasetVariable& variable,
                                             DatasetVariable& stored) {
  const Attributes known = apply_appended_attributes(stored.attributes);
  DatasetVariable merged{stored.name, stored.stored_type, stored.is_flag, known};
  NEARCUT_RETURN_IF_ERROR(merge_attributes_and_type(variable, merged));
  const bool has_new_flags =
      select_flag_attributes(merged.attributes) != select_flag_attributes(known);
  for (const auto& [name, value] : merged.attributes) {
    if (!known.contains(name) || known.at(name) != value ||
        (has_new_flags && name.starts_with("flag_"))) {
      stored.attributes[std::string(kAppendedPrefix) + name] = value;
    }
  }
  const Packing& packing = variable.packings.front();
  const bool is_packed = packing.scale != 1 || packing.offset != 0;
  stored.stored_type = merged.stored_type;
  stored.is_flag &= !is_packed && !is_floating_point(merged.stored_type);
  return check_widened_types(stored);
}

Status MetadataMerger::check_widened_types(const DatasetVariable& merged) {
  for (const DataType type : histories_[merged.name].types) {
    NEARCUT_RETURN_IF_ERROR(check_flag_widening(merged, type));
  }
  return {};
}

Status MetadataMerger::merge_attributes_and_type(const DatasetVariable& variable,
                                                 DatasetVariable& merged) {
  VariableHistory& history = histories_[merged.name];
  if (history.types.empty()) {
    // Later calls see a widened type, which no source need have.
    history.types.insert(merged.stored_type);
  }
  history.types.insert(variable.stored_type);
  NEARCUT_RETURN_IF_ERROR(check_units(variable.name, variable.attributes, merged.attributes));
  NEARCUT_RETURN_IF_ERROR(merge_variable_meaning(variable, merged));
  if (const DatasetVariable flags{.name = variable.name,
                                  .attributes = select_flag_attributes(variable.attributes)};
      std::ranges::count(history.flag_definitions, flags.attributes) == 0) {
    for (const Attributes& definition : history.flag_definitions) {
      DatasetVariable earlier{.attributes = definition};
      NEARCUT_RETURN_IF_ERROR(merge_variable_meaning(flags, earlier));
    }
    history.flag_definitions.push_back(flags.attributes);
  }
  const std::optional<DataType> type = find_common_type(history.types);
  if (!type) {
    return make_error(ErrorCode::invalid_argument,
                      "variable '{}' has the types {} and {}, and no type holds the values of both",
                      variable.name, get_data_type_name(variable.stored_type),
                      get_data_type_name(merged.stored_type));
  }
  merged.stored_type = *type;
  if (*type == DataType::float64 && history.types.contains(DataType::float32)) {
    merged.attributes[std::string(kWidenedTypeAttribute)] = std::string("float32");
  }
  merged.is_flag &= variable.is_flag;
  if (const auto units = variable.attributes.find("units");
      units != variable.attributes.end() &&
      get_attribute<std::string>(merged.attributes, "units").empty() &&
      units->second != AttributeValue("")) {
    merged.attributes["units"] = units->second;
  }
  return {};
}

}  // namespace nearcut
