#include "sources/series/variable_meaning.h"

#include <algorithm>
#include <cmath>
#include <sstream>

#include "base/text.h"
#include "grid/appended_attributes.h"
#include "grid/units.h"
#include "sources/cf/dimensions.h"

namespace nearcut {
namespace {

/// Covers the rounding of a coordinate to float32.
constexpr double kRelativeCoordinateTolerance = 1e-6;

bool is_placeholder_meaning(const std::string& meaning) {
  constexpr std::string_view kPlaceholders[] = {"reserved", "spare", "unused", "not_used"};
  return std::ranges::any_of(kPlaceholders, [&](std::string_view placeholder) {
    return meaning.find(placeholder) != std::string::npos;
  });
}

/// Maps a description of each flag's mask and value to its meaning.
std::map<std::string, std::string> map_flags_to_meanings(const Attributes& attributes) {
  const auto masks = get_attribute<std::vector<double>>(attributes, "flag_masks");
  const auto values = get_attribute<std::vector<double>>(attributes, "flag_values");
  std::istringstream words(to_lower_case(get_attribute<std::string>(attributes, "flag_meanings")));
  std::map<std::string, std::string> meanings;
  std::string meaning;
  for (std::size_t index = 0; index < std::max(masks.size(), values.size()) && words >> meaning;
       ++index) {
    const double value = index < values.size() ? values[index] : masks[index];
    const bool has_other_mask = index < masks.size() && masks[index] != value;
    if (!is_placeholder_meaning(meaning)) {
      meanings[has_other_mask ? fmt::format("{} under mask {}", value, masks[index])
                              : fmt::format("{}", value)] = meaning;
    }
  }
  return meanings;
}

Status merge_flags(const DatasetVariable& variable, DatasetVariable& merged) {
  const auto expected_meanings = map_flags_to_meanings(merged.attributes);
  const auto meanings = map_flags_to_meanings(variable.attributes);
  for (const auto& [flag, meaning] : meanings) {
    const auto expected = expected_meanings.find(flag);
    if (expected != expected_meanings.end() && expected->second != meaning) {
      return make_error(ErrorCode::invalid_argument,
                        "flag {1} of '{0}' means '{2}', expected '{3}'; if both mean the same, "
                        "pass --attribute '{0}:flag_meanings={4}'",
                        variable.name, flag, meaning, expected->second,
                        get_attribute<std::string>(merged.attributes, "flag_meanings"));
    }
    const auto has_meaning = [&name = meaning](const auto& entry) { return entry.second == name; };
    if (const auto moved = std::ranges::find_if(expected_meanings, has_meaning);
        expected == expected_meanings.end() && moved != expected_meanings.end()) {
      return make_error(ErrorCode::invalid_argument,
                        "'{0}' gives flag '{1}' the value {2}, expected {3}; if only the attribute "
                        "is wrong, pass --attribute {0}:flag_meanings=TEXT",
                        variable.name, meaning, flag, moved->first);
    }
  }
  // A later product version may define bits that were reserved.
  if (meanings.size() > expected_meanings.size() &&
      std::ranges::includes(meanings, expected_meanings)) {
    for (const char* name : {"flag_masks", "flag_values", "flag_meanings"}) {
      merged.attributes.erase(name);
      if (const auto entry = variable.attributes.find(name); entry != variable.attributes.end()) {
        merged.attributes.insert(*entry);
      }
    }
  }
  return {};
}

/// Compares two texts of the form "NUMBER UNITS", whose units may be empty.
bool are_quantities_equal(const std::string& left, const std::string& right) {
  char* left_units = nullptr;
  char* right_units = nullptr;
  double left_value = std::strtod(left.c_str(), &left_units);
  const double right_value = std::strtod(right.c_str(), &right_units);
  if (*left_units != '\0' && *right_units != '\0' && !are_units_equal(left_units, right_units)) {
    const Result<UnitConversion> conversion = find_unit_conversion(left_units, right_units);
    if (!conversion) {
      return false;
    }
    left_value = left_value * conversion->scale + conversion->offset;
  }
  return std::abs(left_value - right_value) <= kRelativeCoordinateTolerance * std::abs(right_value);
}

/// Files may call one vertical coordinate depth, height or level. Returns the attribute of `merged`
/// with which the scalar coordinate `name` of `attributes` is compared.
std::string find_compared_coordinate(const std::string& name, const Attributes& attributes,
                                     const Attributes& merged) {
  const auto is_vertical = [](const std::string& text) {
    return text.starts_with(kScalarCoordinatePrefix) &&
           (text.ends_with("depth") || text.ends_with("height") || text.ends_with("level"));
  };
  const auto other = std::ranges::find_if(merged, [&](const auto& entry) {
    return is_vertical(entry.first) && !attributes.contains(entry.first);
  });
  return is_vertical(name) && !merged.contains(name) && other != merged.end() ? other->first : name;
}

Status merge_scalar_coordinates(const DatasetVariable& variable, DatasetVariable& merged) {
  for (const auto& [name, value] : variable.attributes) {
    const std::string merged_name =
        find_compared_coordinate(name, variable.attributes, merged.attributes);
    if (!name.starts_with(kScalarCoordinatePrefix) ||
        merged.attributes.emplace(merged_name, value).second) {
      continue;
    }
    const auto actual = get_attribute<std::string>(variable.attributes, name);
    const auto expected = get_attribute<std::string>(merged.attributes, merged_name);
    if (actual != expected && !are_quantities_equal(actual, expected)) {
      return make_error(ErrorCode::invalid_argument,
                        "'{}' has the scalar coordinate {}={}, expected {}; ingest each into its "
                        "own dataset",
                        variable.name, name.substr(kScalarCoordinatePrefix.size()), actual,
                        expected);
    }
  }
  return {};
}

/// Returns the first method that `cell_methods` states for time, or "". Stored datasets may have
/// the name that their source gave the time dimension.
std::string find_time_method(const Attributes& attributes, std::string_view name = "cell_methods") {
  std::istringstream words(to_lower_case(get_attribute<std::string>(attributes, name)));
  bool follows_time = false;
  for (std::string word; words >> word;) {
    if (follows_time && !word.ends_with(':')) {
      return word.substr(0, word.find('('));
    }
    follows_time |= word.ends_with("time:") || word == "t:" || word == "time_counter:";
  }
  return "";
}

std::string normalize_standard_name(std::string_view name) {
  std::string normalized = to_lower_case(trim_whitespace(name));
  std::ranges::replace(normalized, ' ', '_');
  return normalized;
}

}  // namespace

Status merge_variable_meaning(const DatasetVariable& variable, DatasetVariable& merged) {
  const std::string method = find_time_method(variable.attributes);
  const std::string expected_method = find_time_method(merged.attributes);
  if (!method.empty() && !expected_method.empty() && method != expected_method) {
    return make_error(ErrorCode::invalid_argument,
                      "'{0}' has the cell method 'time: {1}', expected 'time: {2}'; to join them, "
                      "pass --attribute {0}:cell_methods=",
                      variable.name, method, expected_method);
  }
  const auto name = get_attribute<std::string>(variable.attributes, "standard_name");
  const auto expected_name = get_attribute<std::string>(merged.attributes, "standard_name");
  if (!name.empty() && !expected_name.empty() &&
      normalize_standard_name(name) != normalize_standard_name(expected_name)) {
    return make_error(ErrorCode::invalid_argument,
                      "'{0}' has the standard_name '{1}', expected '{2}'; if both denote one "
                      "quantity, pass --attribute '{0}:standard_name={2}'",
                      variable.name, name, expected_name);
  }
  if (expected_method.empty() && !method.empty()) {
    merged.attributes["cell_methods"] = variable.attributes.at("cell_methods");
  }
  if (expected_name.empty() && !name.empty()) {
    merged.attributes["standard_name"] = name;
  }
  NEARCUT_RETURN_IF_ERROR(merge_flags(variable, merged));
  return merge_scalar_coordinates(variable, merged);
}

bool is_instantaneous_variable(const DatasetVariable& variable) {
  return find_time_method(variable.attributes) == "point" ||
         find_time_method(variable.attributes, std::string(kAppendedPrefix) + "cell_methods") ==
             "point";
}

Status check_flag_widening(const DatasetVariable& variable, DataType source_type) {
  using enum DataType;
  if (source_type == variable.stored_type ||
      (source_type != int8 && source_type != int16 && source_type != int32)) {
    return {};
  }
  const auto masks = get_attribute<std::vector<double>>(variable.attributes, "flag_masks");
  const double sign_bit = std::ldexp(1, 8 * static_cast<int>(get_element_bytes(source_type)) - 1);
  const auto has_sign_bit = [&](double mask) {
    return std::fmod(std::floor(mask / sign_bit), 2) != 0;
  };
  const auto has_higher_bit = [&](double mask) { return std::abs(mask) >= 2 * sign_bit; };
  if (std::ranges::any_of(masks, has_sign_bit) && std::ranges::any_of(masks, has_higher_bit)) {
    return make_error(
        ErrorCode::invalid_argument,
        "'{0}' is {1} in some files, whose sign bit would set the higher flag_masks of "
        "{2}; pass --attribute {0}:_Unsigned=true",
        variable.name, get_data_type_name(source_type), get_data_type_name(variable.stored_type));
  }
  return {};
}

}  // namespace nearcut
