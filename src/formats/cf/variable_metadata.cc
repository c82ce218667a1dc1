#include "formats/cf/variable_metadata.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/text.h"

namespace nearcut {
namespace {

constexpr std::string_view kNonDescriptiveAttributes[] = {"scale_factor",
                                                          "add_offset",
                                                          "missing_value",
                                                          "valid_min",
                                                          "valid_max",
                                                          "valid_range",
                                                          "actual_range",
                                                          "coordinates",
                                                          "grid_mapping",
                                                          "bounds",
                                                          "climatology",
                                                          "cell_measures",
                                                          "ancillary_variables",
                                                          "formula_terms",
                                                          "time_coverage_start",
                                                          "time_coverage_end",
                                                          "time_coverage_duration",
                                                          "start_time",
                                                          "stop_time"};

/// In stored units. Covers the float32 rounding of a bound in unpacked units.
constexpr double kUnpackedBoundTolerance = 0.02;

std::pair<double, double> get_type_range(DataType type) {
  return visit_data_type(type, []<typename T>(T) {
    return std::pair(static_cast<double>(std::numeric_limits<T>::lowest()),
                     static_cast<double>(std::numeric_limits<T>::max()));
  });
}

/// Returns no numbers for an absent attribute. Some producers write numbers as text.
Result<std::vector<double>> read_numbers(const SourceArray& array, std::string_view name) {
  const auto attribute = array.attributes.find(name);
  if (attribute == array.attributes.end()) {
    return {};
  }
  std::vector<double> numbers = attribute->second.numbers;
  const std::string& text = attribute->second.text;
  constexpr const char* kSeparators = " ,fF";
  for (std::size_t offset = text.find_first_not_of(kSeparators); offset != std::string::npos;) {
    char* end = nullptr;
    numbers.push_back(std::strtod(&text[offset], &end));
    if (end == &text[offset]) {
      return make_error(ErrorCode::invalid_argument, "attribute {}:{} is '{}', expected a number",
                        array.name, name, text);
    }
    offset = text.find_first_not_of(kSeparators, end - text.data());
  }
  return numbers;
}

/// Assigns the numbers of an attribute, if it exists.
Status assign_numbers(const SourceArray& array, std::string_view name,
                      std::initializer_list<double*> destinations) {
  NEARCUT_ASSIGN_OR_RETURN(const std::vector<double> numbers, read_numbers(array, name));
  if (!numbers.empty() && numbers.size() != destinations.size()) {
    return make_error(ErrorCode::invalid_argument, "attribute {}:{} has {} values, expected {}",
                      array.name, name, numbers.size(), destinations.size());
  }
  for (std::size_t index = 0; index < numbers.size(); ++index) {
    *destinations.begin()[index] = numbers[index];
  }
  return {};
}

/// Converts a number that an attribute states in another type, such as -1 for 65535.
double convert_to_stored_value(const SourceArray& array, double number) {
  if (array.type == DataType::float32) {
    return static_cast<float>(number);
  }
  if (is_floating_point(array.type) || !array.attributes.contains("_Unsigned")) {
    return number;
  }
  const auto [lowest, highest] = get_type_range(array.type);
  const double modulus = highest - lowest + 1;
  if (lowest == 0) {
    return number < 0 && number >= -modulus / 2 ? number + modulus : number;
  }
  return number > highest && number < modulus ? number - modulus : number;
}

Status read_missing_values(const SourceArray& array, Packing& packing) {
  NEARCUT_ASSIGN_OR_RETURN(std::vector<double> numbers, read_numbers(array, "_FillValue"));
  // Text such as "none" states that there is no missing value.
  std::ranges::copy(read_numbers(array, "missing_value").value_or(std::vector<double>{}),
                    std::back_inserter(numbers));
  if (array.default_fill_value) {
    numbers.push_back(*array.default_fill_value);
  }
  const auto [lowest, highest] = get_type_range(array.type);
  for (const double number : numbers) {
    const double value = convert_to_stored_value(array, number);
    const bool can_occur = is_floating_point(array.type)
                               ? !std::isnan(value)
                               : value == std::trunc(value) && lowest <= value && value <= highest;
    if (can_occur && std::ranges::count(packing.missing_values, value) == 0) {
      packing.missing_values.push_back(value);
    }
  }
  return {};
}

/// Converts the valid range from unpacked to stored units.
Packing pack_valid_range(Packing packing, DataType type) {
  const auto [lower, upper] = std::minmax({(packing.valid_min - packing.offset) / packing.scale,
                                           (packing.valid_max - packing.offset) / packing.scale});
  packing.valid_min = is_floating_point(type) ? lower : std::ceil(lower - kUnpackedBoundTolerance);
  packing.valid_max = is_floating_point(type) ? upper : std::floor(upper + kUnpackedBoundTolerance);
  return packing;
}

/// CF requires the range of packed integers to have their type. A floating-point range that is
/// plausible in unpacked units may be meant in either.
bool is_valid_range_ambiguous(const SourceArray& array, const Packing& packing) {
  const bool is_range_floating_point = std::ranges::any_of(array.attributes, [](const auto& entry) {
    return entry.first.starts_with("valid_") && entry.second.is_floating_point;
  });
  const Packing converted = pack_valid_range(packing, array.type);
  const double max_magnitude = 2 * get_type_range(array.type).second;
  const auto is_plausible = [&](double bound) {
    return std::isinf(bound) || std::abs(bound) <= max_magnitude;
  };
  return is_range_floating_point && !is_floating_point(array.type) &&
         (packing.scale != 1 || packing.offset != 0) && is_plausible(converted.valid_min) &&
         is_plausible(converted.valid_max) &&
         (converted.valid_min != packing.valid_min || converted.valid_max != packing.valid_max);
}

Status read_valid_range(const SourceArray& array, ValidRangeMode mode, Packing& packing) {
  NEARCUT_RETURN_IF_ERROR(assign_numbers(array, "valid_min", {&packing.valid_min}));
  NEARCUT_RETURN_IF_ERROR(assign_numbers(array, "valid_max", {&packing.valid_max}));
  NEARCUT_RETURN_IF_ERROR(
      assign_numbers(array, "valid_range", {&packing.valid_min, &packing.valid_max}));
  if (mode == ValidRangeMode::automatic && is_valid_range_ambiguous(array, packing)) {
    return make_error(
        ErrorCode::invalid_argument,
        "variable '{}' is packed as {}, but its valid range [{}, {}] is floating "
        "point, so its units are ambiguous; pass --valid-range unpacked, stored or ignore",
        array.name, get_data_type_name(array.type), packing.valid_min, packing.valid_max);
  }
  if (mode == ValidRangeMode::unpacked && (packing.scale != 1 || packing.offset != 0)) {
    packing = pack_valid_range(packing, array.type);
    return {};
  }
  packing.valid_min = convert_to_stored_value(array, packing.valid_min);
  packing.valid_max = convert_to_stored_value(array, packing.valid_max);
  if (!(packing.valid_min <= packing.valid_max)) {
    return make_error(
        ErrorCode::invalid_argument,
        "the valid range [{}, {}] of variable '{}' is empty; pass --valid-range ignore",
        packing.valid_min, packing.valid_max, array.name);
  }
  return {};
}

Result<Packing> read_packing(const SourceArray& array, ValidRangeMode valid_range_mode) {
  Packing packing;
  NEARCUT_RETURN_IF_ERROR(assign_numbers(array, "scale_factor", {&packing.scale}));
  NEARCUT_RETURN_IF_ERROR(assign_numbers(array, "add_offset", {&packing.offset}));
  if (!std::isfinite(packing.scale) || !std::isfinite(packing.offset)) {
    return make_error(ErrorCode::invalid_argument,
                      "variable '{}' has scale_factor={} and add_offset={}; both must be finite",
                      array.name, packing.scale, packing.offset);
  }
  NEARCUT_RETURN_IF_ERROR(read_missing_values(array, packing));
  if (valid_range_mode != ValidRangeMode::ignore) {
    NEARCUT_RETURN_IF_ERROR(read_valid_range(array, valid_range_mode, packing));
  }
  return packing;
}

}  // namespace

Attributes select_descriptive_attributes(const SourceAttributes& attributes) {
  Attributes result;
  for (const auto& [name, attribute] : attributes) {
    const bool is_finite =
        std::ranges::all_of(attribute.numbers, [](double number) { return std::isfinite(number); });
    if (is_finite && !name.starts_with('_') &&
        std::ranges::count(kNonDescriptiveAttributes, name) == 0) {
      result[name] = attribute.numbers.empty() ? AttributeValue(attribute.text) : attribute.numbers;
    }
  }
  return result;
}

Result<DatasetVariable> read_variable_metadata(const SourceArray& array,
                                               ValidRangeMode valid_range_mode) {
  NEARCUT_ASSIGN_OR_RETURN(const Packing packing, read_packing(array, valid_range_mode));
  DatasetVariable variable{.name = array.name,
                           .stored_type = array.type,
                           .attributes = select_descriptive_attributes(array.attributes),
                           .packings = {packing}};
  bool has_flag_attributes = false;
  for (const char* name : {"flag_values", "flag_masks"}) {
    if (Result<std::vector<double>> flags = read_numbers(array, name); flags && !flags->empty()) {
      for (double& flag : *flags) {
        flag = convert_to_stored_value(array, flag);
      }
      variable.attributes[name] = *flags;
      has_flag_attributes = true;
    }
  }
  const bool has_packing_attributes =
      array.attributes.contains("scale_factor") || array.attributes.contains("add_offset");
  variable.is_flag = !is_floating_point(array.type) && packing.scale == 1 && packing.offset == 0 &&
                     (has_flag_attributes || !has_packing_attributes);
  return variable;
}

}  // namespace nearcut
