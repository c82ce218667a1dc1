#include "sources/cf/variable_metadata.h"

#include <algorithm>
#include <cmath>

#include "grid/metadata_corrections.h"
#include "grid/units.h"
#include "sources/array/netcdf_source.h"
#include "sources/cf/attribute_numbers.h"
#include "sources/cf/conventions.h"
#include "sources/cf/int64_validity.h"
#include "sources/cf/valid_range.h"

namespace nearcut {
namespace {

constexpr std::string_view kNonDescriptiveAttributes[] = {"scale_factor",
                                                          "add_offset",
                                                          "valid_min",
                                                          "valid_max",
                                                          "valid_range",
                                                          "actual_range",
                                                          "source_flag_values",
                                                          "source_flag_meanings",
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

/// Returns the stored value that the missing value or flag `number` denotes, if any. A number that
/// an integer type cannot hold may be in unpacked units.
std::optional<double> find_stored_value(const SourceArray& array, const Packing& packing,
                                        double number) {
  const double value = convert_to_stored_value(array, number);
  if (is_floating_point(array.type)) {
    return std::isnan(value) ? std::nullopt : std::optional(value);
  }
  const auto [lowest, highest] = get_type_range(array.type);
  for (const auto& [candidate, tolerance] :
       {std::pair(value, 0.0),
        std::pair((number - packing.offset) / packing.scale, kUnpackedNumberTolerance)}) {
    const double integer = std::round(candidate);
    if (std::abs(candidate - integer) <= tolerance && lowest <= integer && integer <= highest) {
      return integer;
    }
  }
  return std::nullopt;
}

void add_stated_missing_values(const SourceArray& array, const std::vector<double>& numbers,
                               Packing& packing) {
  for (const double number : numbers) {
    const std::optional<double> value = find_stored_value(array, packing, number);
    if (value && std::ranges::count(packing.missing_values, *value) == 0) {
      packing.missing_values.push_back(*value);
    }
    // Either the values or the attribute may have been widened from float32.
    if (const auto narrowed = static_cast<float>(number);
        array.type == DataType::float64 && std::isnormal(narrowed)) {
      add_missing_value(narrowed == number ? std::stod(fmt::format("{}", narrowed)) : narrowed,
                        packing);
    }
  }
}

/// xarray stores NumPy's NaT as the smallest int64, without a fill value.
bool may_hold_nat(const SourceArray& array) {
  const std::string_view units = get_attribute_text(array.attributes, "units");
  return array.type == DataType::int64 && !array.attributes.contains("_FillValue") &&
         find_unit_conversion(units.substr(0, units.find(" since ")), "s");
}

/// Returns the fill value of the storage format, unless the attribute _FillValue supersedes it.
std::optional<ExactNumber> find_implied_fill_value(const SourceArray& array) {
  return array.is_default_fill_value_implied && array.attributes.contains("_FillValue")
             ? std::nullopt
             : array.default_fill_value;
}

Status read_missing_value_attributes(const SourceArray& array, Packing& packing) {
  NEARCUT_ASSIGN_OR_RETURN(const std::vector<double> numbers, read_numbers(array, "_FillValue"));
  add_stated_missing_values(array, numbers, packing);
  for (const auto& [name, attribute] : array.attributes) {
    if (is_missing_value_attribute(name)) {
      // Text such as "none" states that there is no missing value.
      add_stated_missing_values(array, read_numbers(array, name).value_or(std::vector<double>{}),
                                packing);
    }
  }
  if (const double fill_value = static_cast<double>(find_implied_fill_value(array).value_or(0));
      fill_value != 0) {
    add_missing_value(convert_to_stored_value(array, fill_value), packing);
  }
  if (may_hold_nat(array)) {
    add_missing_value(static_cast<double>(INT64_MIN), packing);
  }
  add_floating_point_fill_value(array.type, packing);
  return {};
}

/// No measurement is as large as a rounded fill value such as 3.40282e38, so the valid range can
/// exclude every number that rounds to it.
void exclude_unrounded_fill_values(const SourceArray& array, Packing& packing) {
  constexpr double kMinMagnitude = 1e20;
  for (const double stated : list_rounded_fill_values(array, packing)) {
    const double limit = stated * (1 - kMaxFillRoundingError);
    if (stated >= kMinMagnitude) {
      packing.valid_max = std::min(packing.valid_max, convert_to_stored_value(array, limit));
    } else if (stated <= -kMinMagnitude) {
      packing.valid_min = std::max(packing.valid_min, convert_to_stored_value(array, limit));
    }
  }
}

Result<Packing> read_packing(const SourceArray& array, const VariableProfile& profile) {
  NEARCUT_ASSIGN_OR_RETURN(Packing packing, read_scale_and_offset(array));
  if (profile.fill_values) {
    const std::vector<double> numbers(profile.fill_values->begin(), profile.fill_values->end());
    for (const double number : numbers) {
      if (!find_stored_value(array, packing, number)) {
        return make_error(ErrorCode::invalid_argument,
                          "--fill-value {}={} is not a value of the stored type {}", array.name,
                          number, get_data_type_name(array.type));
      }
    }
    add_stated_missing_values(array, numbers, packing);
    add_floating_point_fill_value(array.type, packing);
    NEARCUT_RETURN_IF_ERROR(apply_valid_range(array, profile.valid_range, packing));
    return packing;
  }
  NEARCUT_RETURN_IF_ERROR(read_missing_value_attributes(array, packing));
  NEARCUT_RETURN_IF_ERROR(apply_valid_range(array, profile.valid_range, packing));
  exclude_unrounded_fill_values(array, packing);
  // Tools that pack into unsigned integers reserve 0.
  if (has_only_default_zero_fill(array) && is_packed(packing) &&
      get_type_range(array.type).first == 0) {
    add_missing_value(0, packing);
  }
  return packing;
}

/// Returns whether the attributes show that `flag_values` mark cells without a measurement.
bool are_flags_sentinels(const SourceArray& array, const DatasetVariable& variable) {
  const auto flags = get_attribute<std::vector<double>>(variable.attributes, "flag_values");
  const Packing& packing = variable.packings.front();
  if (flags.empty() || variable.attributes.contains("flag_masks")) {
    return false;
  }
  if (has_sentinel_flags(variable.attributes, packing)) {
    return true;
  }
  const bool is_fraction =
      get_attribute<std::string>(variable.attributes, "standard_name").ends_with("_fraction");
  const auto is_no_code = [&](double flag) {
    return flag < 0 || (is_fraction && flag > 1) || packing.is_missing_value(flag);
  };
  return is_floating_point(array.type) && std::ranges::all_of(flags, is_no_code);
}

void apply_sentinel_flags(const SourceArray& array, const VariableProfile& profile,
                          DatasetVariable& variable) {
  if (profile.fill_values || !are_flags_sentinels(array, variable)) {
    return;
  }
  if (profile.valid_range && profile.valid_range->replacement && !is_floating_point(array.type) &&
      has_flags_of_narrower_type(array, variable.packings.front())) {
    // After repacking, these stored values denote measurements.
    variable.attributes.erase("flag_values");
    variable.attributes.erase("flag_meanings");
    return;
  }
  Packing& packing = variable.packings.front();
  add_stated_missing_values(
      array, get_attribute<std::vector<double>>(variable.attributes, "flag_values"), packing);
  mark_sentinel_flags_missing(variable.attributes, packing);
}

Status check_absent_records(const SourceArray& array, const Packing& packing) {
  const double value =
      convert_to_stored_value(array, static_cast<double>(array.absent_record_value));
  if (!array.has_absent_records || packing.is_missing_value(value)) {
    return {};
  }
  NEARCUT_ASSIGN_OR_RETURN(const bool has_absent_records, array.has_absent_records());
  if (has_absent_records) {
    return make_error(ErrorCode::invalid_argument,
                      "variable '{0}' has fewer records than its unlimited dimension, so the file "
                      "may be incomplete; to load them as missing, pass --fill-value {0}={1}",
                      array.name,
                      array.type == DataType::int64
                          ? fmt::format("{}", static_cast<std::int64_t>(array.absent_record_value))
                          : fmt::format("{}", value));
  }
  return {};
}

StatedValidity read_stated_validity(const SourceArray& array, const VariableProfile& profile) {
  const auto read_attributes = [&](std::initializer_list<std::string_view> names) {
    std::vector<ExactNumber> numbers;
    for (const std::string_view name : names) {
      std::ranges::copy(read_numbers<ExactNumber>(array, name).value_or(std::vector<ExactNumber>{}),
                        std::back_inserter(numbers));
    }
    return numbers;
  };
  std::vector<ExactNumber> fill_values = read_attributes({"_FillValue", "missing_value"});
  if (const std::optional<ExactNumber> implied = find_implied_fill_value(array)) {
    fill_values.push_back(*implied);
  }
  if (may_hold_nat(array)) {
    fill_values.push_back(INT64_MIN);
  }
  return {profile.fill_values.value_or(fill_values),
          read_attributes({"valid_min", "valid_max", "valid_range"})};
}

}  // namespace

Attributes select_descriptive_attributes(const SourceAttributes& attributes) {
  Attributes result;
  for (const auto& [name, attribute] : attributes) {
    const bool is_finite = std::ranges::all_of(
        attribute.numbers, [](ExactNumber number) { return std::isfinite(number); });
    if (is_finite && !name.starts_with('_') && !is_missing_value_attribute(name) &&
        std::ranges::count(kNonDescriptiveAttributes, name) == 0) {
      result[name] = attribute.numbers.empty()
                         ? AttributeValue(attribute.text)
                         : std::vector<double>(attribute.numbers.begin(), attribute.numbers.end());
    }
  }
  return result;
}

Result<DecodedArray> decode_array(SourceArray array, const VariableProfile& profile) {
  apply_packing_conventions(array);
  const bool is_unsigned_by_range =
      !array.attributes.contains("_Unsigned") && has_unsigned_range(array, profile.valid_range);
  if (is_unsigned_by_range) {
    array.attributes["_Unsigned"].text = "true";
  }
  reinterpret_array(apply_unsigned_attribute(array.type, array.attributes), array);
  NEARCUT_ASSIGN_OR_RETURN(const Packing packing, read_packing(array, profile));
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
  variable.is_flag = !is_floating_point(array.type) && !is_packed(packing) &&
                     (has_flag_attributes || !has_packing_attributes);
  apply_sentinel_flags(array, profile, variable);
  return DecodedArray{std::move(array), std::move(variable), is_unsigned_by_range};
}

bool has_only_default_zero_fill(const SourceArray& array) {
  return array.default_fill_value == 0 &&
         std::ranges::none_of(array.attributes, [](const auto& entry) {
           const std::string& name = entry.first;
           return name == "_FillValue" || name == "flag_values" || name == "flag_masks" ||
                  is_missing_value_attribute(name);
         });
}

bool has_flags_of_narrower_type(const SourceArray& array, const Packing& packing) {
  const auto entry = array.attributes.find("flag_values");
  if (entry == array.attributes.end()) {
    return false;
  }
  const SourceAttribute& flags = entry->second;
  return !flags.is_floating_point && !flags.numbers.empty() &&
         flags.element_bytes < std::min<std::size_t>(4, get_element_bytes(array.type)) &&
         (is_floating_point(array.type) || (flags.element_bytes > 0 && is_packed(packing)));
}

std::vector<double> list_rounded_fill_values(const SourceArray& array, const Packing& packing) {
  constexpr double kMinMagnitude = 1e6;
  const auto has_digit_count = [&](double value, int digit_count) {
    const std::string text = fmt::format("{:.{}g}", value, digit_count);
    return convert_to_stored_value(array, std::strtod(text.c_str(), nullptr)) == value;
  };
  const auto default_fill = static_cast<double>(get_netcdf_default_fill_value(array.type));
  std::vector<double> values = packing.missing_values;
  std::erase_if(values, [&](double value) {
    return !is_floating_point(array.type) || std::abs(value) < kMinMagnitude ||
           std::abs(value - default_fill) <= kMaxFillRoundingError * std::abs(value) ||
           has_digit_count(value, 5) || !has_digit_count(value, 6);
  });
  return values;
}

Result<SourceChunkReader> make_variable_reader(const SourceArray& array,
                                               const VariableProfile& profile,
                                               const Packing& packing) {
  NEARCUT_RETURN_IF_ERROR(check_absent_records(array, packing));
  return array.type == DataType::int64
             ? make_int64_reader(array, packing, read_stated_validity(array, profile))
             : *array.chunk_reader;
}

Result<Packing> read_coordinate_packing(const SourceArray& array) {
  NEARCUT_ASSIGN_OR_RETURN(Packing packing, read_scale_and_offset(array));
  NEARCUT_RETURN_IF_ERROR(read_missing_value_attributes(array, packing));
  return packing;
}

Result<std::vector<double>> read_coordinate_values(const SourceArray& array) {
  NEARCUT_ASSIGN_OR_RETURN(std::vector<double> values, read_array_values(array));
  NEARCUT_ASSIGN_OR_RETURN(const Packing packing, read_coordinate_packing(array));
  for (double& value : values) {
    // Converters copy Zarr's default fill value 0, which is an ordinary coordinate, to _FillValue.
    if (!std::isfinite(value) || (value != 0 && packing.is_missing_value(value))) {
      return make_error(ErrorCode::invalid_argument,
                        "coordinate '{}' has a missing value at index {}", array.name,
                        &value - values.data());
    }
    value = value * packing.scale + packing.offset;
  }
  return values;
}

}  // namespace nearcut
