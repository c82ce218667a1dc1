#include "sources/cf/variable_metadata.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <set>
#include <sstream>

#include "base/text.h"
#include "grid/metadata_corrections.h"
#include "grid/units.h"
#include "sources/array/netcdf_source.h"
#include "sources/cf/int64_validity.h"

namespace nearcut {
namespace {

constexpr std::string_view kNonDescriptiveAttributes[] = {"scale_factor",
                                                          "add_offset",
                                                          "missing_value",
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

/// In stored units. Covers the float32 rounding of a bound in unpacked units.
constexpr double kUnpackedBoundTolerance = 0.02;

std::pair<double, double> get_type_range(DataType type) {
  return visit_data_type(type, []<typename T>(T) {
    return std::pair(static_cast<double>(std::numeric_limits<T>::lowest()),
                     static_cast<double>(std::numeric_limits<T>::max()));
  });
}

/// Returns no numbers for an absent attribute. Some producers write numbers as text.
template <typename Number = double>
Result<std::vector<Number>> read_numbers(const SourceArray& array, std::string_view name) {
  const auto attribute = array.attributes.find(name);
  if (attribute == array.attributes.end()) {
    return {};
  }
  std::vector<Number> numbers(attribute->second.numbers.begin(), attribute->second.numbers.end());
  const std::string& text = attribute->second.text;
  constexpr const char* kSeparators = " ,fF";
  for (std::size_t offset = text.find_first_not_of(kSeparators); offset != std::string::npos;) {
    char* end = nullptr;
    numbers.push_back(std::is_same_v<Number, double> ? std::strtod(&text[offset], &end)
                                                     : std::strtold(&text[offset], &end));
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

bool is_packed(const Packing& packing) { return packing.scale != 1 || packing.offset != 0; }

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
        std::pair((number - packing.offset) / packing.scale, kUnpackedBoundTolerance)}) {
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

/// Zarr v2 writers store the fill value 0 both by default and for a _FillValue of 0.
Result<bool> is_zero_fill_value_missing(const SourceArray& array, const Packing& packing) {
  for (const char* name : {"_FillValue", "missing_value", "flag_values", "flag_masks"}) {
    if (array.attributes.contains(name)) {
      return false;
    }
  }
  if (packing.is_missing_value(0) ||
      (is_packed(packing) && get_type_range(array.type).first == 0)) {
    return true;
  }
  NEARCUT_ASSIGN_OR_RETURN(const bool has_zero,
                           contains_value(array, [](double value) { return value == 0; }));
  if (has_zero) {
    return make_error(ErrorCode::invalid_argument,
                      "variable '{0}' has zeros and Zarr's default fill_value 0, so they may be "
                      "values or missing; pass --fill-value {0}=none or --fill-value {0}=0",
                      array.name);
  }
  return false;
}

/// xarray stores NumPy's NaT as the smallest int64, without a fill value.
bool may_hold_nat(const SourceArray& array) {
  const std::string_view units = get_attribute_text(array.attributes, "units");
  return array.type == DataType::int64 && !array.attributes.contains("_FillValue") &&
         find_unit_conversion(units.substr(0, units.find(" since ")), "s");
}

Status read_missing_value_attributes(const SourceArray& array, Packing& packing) {
  NEARCUT_ASSIGN_OR_RETURN(const std::vector<double> numbers, read_numbers(array, "_FillValue"));
  add_stated_missing_values(array, numbers, packing);
  // Text such as "none" states that there is no missing value.
  add_stated_missing_values(
      array, read_numbers(array, "missing_value").value_or(std::vector<double>{}), packing);
  if (const double fill_value = static_cast<double>(array.default_fill_value.value_or(0));
      fill_value != 0) {
    add_missing_value(convert_to_stored_value(array, fill_value), packing);
  }
  if (may_hold_nat(array)) {
    add_missing_value(static_cast<double>(INT64_MIN), packing);
  }
  add_floating_point_fill_value(array.type, packing);
  return {};
}

/// libnetcdf writes Zarr metadata with 6 significant digits, so the cells have 1.2676506e30 where
/// the fill value is 1.26765e30. Adds the cells' value for each large fill value with that many.
Status add_unrounded_missing_values(const SourceArray& array, Packing& packing) {
  constexpr double kMinMagnitude = 1e6;
  constexpr double kMaxRelativeError = 5e-6;
  const auto has_digit_count = [&](double value, int digit_count) {
    const std::string text = fmt::format("{:.{}g}", value, digit_count);
    return convert_to_stored_value(array, std::strtod(text.c_str(), nullptr)) == value;
  };
  for (const double stated : std::vector(packing.missing_values)) {
    const auto is_near = [&](double value) {
      return std::abs(value - stated) <= kMaxRelativeError * std::abs(stated);
    };
    if (!is_floating_point(array.type) || std::abs(stated) < kMinMagnitude ||
        is_near(static_cast<double>(get_netcdf_default_fill_value(array.type))) ||
        has_digit_count(stated, 5) || !has_digit_count(stated, 6)) {
      continue;
    }
    NEARCUT_RETURN_IF_ERROR(contains_value(array, [&](double value) {
      if (!is_near(value) || value == stated) {
        return false;
      }
      add_missing_value(value, packing);
      return true;
    }));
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

template <typename Predicate>
bool has_range_attribute(const SourceArray& array, const Predicate& predicate) {
  return std::ranges::any_of(array.attributes, [&](const auto& entry) {
    return entry.first.starts_with("valid_") && !entry.second.numbers.empty() &&
           std::invoke(predicate, entry.second);
  });
}

/// Returns whether the finite bounds of the valid range lie within one unit of the range of `type`.
bool is_range_within_type(const Packing& packing, DataType type) {
  const std::pair<double, double> range = get_type_range(type);
  return std::ranges::all_of(std::array{packing.valid_min, packing.valid_max}, [&](double bound) {
    return std::isinf(bound) || (range.first - 1 <= bound && bound <= range.second + 1);
  });
}

/// Returns whether the stored type can hold the valid range only if that is in unpacked units.
bool does_range_fit_only_unpacked(const Packing& packing, DataType type) {
  return !is_range_within_type(packing, type) &&
         is_range_within_type(pack_valid_range(packing, type), type);
}

/// Returns whether the finite bounds of the valid range are at most twice the maximum of `type`.
bool is_range_plausible(const Packing& packing, DataType type) {
  return std::ranges::all_of(std::array{packing.valid_min, packing.valid_max}, [&](double bound) {
    return std::isinf(bound) || std::abs(bound) <= 2 * get_type_range(type).second;
  });
}

Packing convert_range_to_stored_values(const SourceArray& array, Packing packing) {
  packing.valid_min = convert_to_stored_value(array, packing.valid_min);
  packing.valid_max = convert_to_stored_value(array, packing.valid_max);
  return packing;
}

/// CF requires the range of packed integers to have their type. A range of another type that is
/// plausible in unpacked units may be meant in either.
bool is_valid_range_ambiguous(const SourceArray& array, const Packing& packing) {
  const bool has_other_type = has_range_attribute(array, &SourceAttribute::is_floating_point) ||
                              does_range_fit_only_unpacked(packing, array.type);
  const Packing converted = pack_valid_range(packing, array.type);
  return has_other_type && !is_floating_point(array.type) && is_packed(packing) &&
         is_range_plausible(converted, array.type) &&
         (converted.valid_min != packing.valid_min || converted.valid_max != packing.valid_max);
}

/// Counts the values that a valid range keeps and removes.
class RangeEffect {
 public:
  static constexpr std::size_t kMaxSentinelCount = 16;

  void add_valid_value() { ++valid_count_; }

  void add_removed_value(double value) {
    ++removed_count_;
    if (removed_values_.size() <= kMaxSentinelCount) {
      removed_values_.insert(value);
    }
  }

  [[nodiscard]] bool has_valid_sample() const { return valid_count_ >= kMinSampleCount; }

  /// `ratio` is the number of removed values per valid value.
  [[nodiscard]] bool removes_more_than(double ratio) const {
    return static_cast<double>(removed_count_) > ratio * static_cast<double>(valid_count_);
  }

  /// Sentinels have few distinct values.
  [[nodiscard]] bool removes_many_distinct_values() const {
    return removed_values_.size() > kMaxSentinelCount;
  }

  /// Outliers are rare.
  [[nodiscard]] bool removes_measurements() const {
    return removes_more_than(0.01) && removes_many_distinct_values();
  }

 private:
  static constexpr std::int64_t kMinSampleCount = 1024;

  std::int64_t valid_count_ = 0;
  std::int64_t removed_count_ = 0;
  std::set<double> removed_values_;
};

/// The values decide about a range that is_valid_range_ambiguous() accepts, but that does not have
/// the type of the packed integers. Returns whether reading it in stored units would remove values
/// that are valid in unpacked units: any value if the type holds the range in those units, and
/// otherwise nearly all, as after a tool has packed the values to their own extremes. A
/// floating-point range, which may be left from before packing, must remove no measurements.
Result<bool> do_values_contradict_range(const SourceArray& array, const Packing& packing) {
  constexpr double kMaxRemovedPerValidValue = 10;
  const auto has_other_type = [&](const SourceAttribute& attribute) {
    return attribute.is_floating_point || attribute.element_bytes != get_element_bytes(array.type);
  };
  if (is_floating_point(array.type) || !is_packed(packing) ||
      !has_range_attribute(array, has_other_type)) {
    return false;
  }
  const Packing unpacked = pack_valid_range(packing, array.type);
  const Packing stored = convert_range_to_stored_values(array, packing);
  const auto [lowest, highest] = get_type_range(array.type);
  if (stored.valid_min <= std::max(unpacked.valid_min, lowest) &&
      std::min(unpacked.valid_max, highest) <= stored.valid_max) {
    return false;
  }
  const auto is_removed = [&](double value) {
    return stored.is_missing_value(value) && !unpacked.is_missing_value(value);
  };
  if (is_range_plausible(unpacked, array.type)) {
    return contains_value(array, is_removed);
  }
  const bool is_floating_range = has_range_attribute(array, &SourceAttribute::is_floating_point);
  RangeEffect effect;
  NEARCUT_RETURN_IF_ERROR(contains_value(array, [&](double value) {
    if (!stored.is_missing_value(value)) {
      effect.add_valid_value();
    } else if (is_removed(value)) {
      effect.add_removed_value(value);
    }
    return !is_floating_range && effect.has_valid_sample() &&
           !effect.removes_more_than(kMaxRemovedPerValidValue);
  }));
  return effect.removes_more_than(kMaxRemovedPerValidValue) ||
         (is_floating_range && effect.removes_measurements());
}

Status check_range_of_packed_values(const SourceArray& array, const Packing& packing) {
  NEARCUT_ASSIGN_OR_RETURN(const bool is_ambiguous,
                           is_valid_range_ambiguous(array, packing)
                               ? Result<bool>(true)
                               : do_values_contradict_range(array, packing));
  if (is_ambiguous) {
    return make_error(
        ErrorCode::invalid_argument,
        "variable '{0}' is packed as {1}, but its valid range [{2}, {3}] has another type, so its "
        "units are ambiguous; pass --valid-range {0}=unpacked, {0}=stored or {0}=ignore",
        array.name, get_data_type_name(array.type), packing.valid_min, packing.valid_max);
  }
  return {};
}

/// Returns whether the valid range contains some values. One that removes measurements must also
/// contain most values, and be of their magnitude. Removed values below `min_evidence` do not
/// count.
Result<bool> does_range_fit_values(const SourceArray& array, const Packing& packing,
                                   double min_evidence = -std::numeric_limits<double>::infinity()) {
  const Packing unbounded{.missing_values = packing.missing_values};
  RangeEffect effect;
  bool has_valid_value = false;
  bool has_same_magnitude = std::isinf(packing.valid_max);
  const auto is_confirmed = [&] { return has_same_magnitude && !effect.removes_more_than(1); };
  NEARCUT_RETURN_IF_ERROR(contains_value(array, [&](double value) {
    if (!packing.is_missing_value(value)) {
      effect.add_valid_value();
      has_valid_value = true;
      has_same_magnitude |= 10 * std::abs(value) >= packing.valid_max;
    } else if (!unbounded.is_missing_value(value) && value >= min_evidence) {
      effect.add_removed_value(value);
    }
    return effect.has_valid_sample() && is_confirmed();
  }));
  return has_valid_value && (is_confirmed() || !effect.removes_measurements());
}

/// Tools that unpack a variable leave its integer range unchanged. Producers also write ranges such
/// as 0 to 100 as integers, but those have a wide type and fit the values.
Status check_range_of_unpacked_values(const SourceArray& array, const Packing& packing,
                                      std::vector<std::string>& warnings) {
  if (!is_floating_point(array.type) || is_packed(packing) ||
      (std::isinf(packing.valid_min) && std::isinf(packing.valid_max)) ||
      has_range_attribute(array, &SourceAttribute::is_floating_point)) {
    return {};
  }
  const auto may_be_narrow = [](const SourceAttribute& attribute) {
    return attribute.element_bytes <= 2;
  };
  if (!has_range_attribute(array, may_be_narrow)) {
    NEARCUT_ASSIGN_OR_RETURN(const bool fits_values, does_range_fit_values(array, packing));
    if (fits_values) {
      return {};
    }
    // Producers use a minimum of 0 to remove the negative values of precipitation, for example.
    NEARCUT_ASSIGN_OR_RETURN(
        const bool fits_nonnegative_values,
        packing.valid_min == 0 ? does_range_fit_values(array, packing, 0) : Result<bool>(false));
    if (fits_nonnegative_values) {
      warnings.push_back(
          fmt::format("the integer valid range [0, {1}] of variable '{0}' removes its negative "
                      "values; if the range is left from packing, pass --valid-range {0}=ignore",
                      array.name, packing.valid_max));
      return {};
    }
  }
  const Packing unbounded{.missing_values = packing.missing_values};
  const auto is_excluded = [&](double value) {
    return packing.is_missing_value(value) && !unbounded.is_missing_value(value);
  };
  NEARCUT_ASSIGN_OR_RETURN(const bool has_excluded_value, contains_value(array, is_excluded));
  if (has_excluded_value) {
    return make_error(
        ErrorCode::invalid_argument,
        "variable '{0}' is {1} and has values outside its integer valid range [{2}, {3}], which "
        "may be left from packing; pass --valid-range {0}=ignore, {0}=stored or {0}=MIN:MAX",
        array.name, get_data_type_name(array.type), packing.valid_min, packing.valid_max);
  }
  return {};
}

Status read_range_attributes(const SourceArray& array, Packing& packing) {
  NEARCUT_RETURN_IF_ERROR(assign_numbers(array, "valid_min", {&packing.valid_min}));
  NEARCUT_RETURN_IF_ERROR(assign_numbers(array, "valid_max", {&packing.valid_max}));
  return assign_numbers(array, "valid_range", {&packing.valid_min, &packing.valid_max});
}

Status read_valid_range(const SourceArray& array, const DecodingOptions& options, Packing& packing,
                        std::vector<std::string>& warnings) {
  const ValidRangeMode mode =
      options.valid_range ? ValidRangeMode::unpacked : options.valid_range_mode;
  if (options.valid_range) {
    std::tie(packing.valid_min, packing.valid_max) = *options.valid_range;
  } else if (mode != ValidRangeMode::ignore) {
    NEARCUT_RETURN_IF_ERROR(read_range_attributes(array, packing));
  }
  if (mode == ValidRangeMode::automatic) {
    NEARCUT_RETURN_IF_ERROR(check_range_of_packed_values(array, packing));
  }
  if (mode == ValidRangeMode::unpacked &&
      (is_packed(packing) || (options.valid_range && !is_floating_point(array.type)))) {
    packing = pack_valid_range(packing, array.type);
    return {};
  }
  packing = convert_range_to_stored_values(array, packing);
  const auto [lowest, highest] = get_type_range(array.type);
  if (!(std::max(packing.valid_min, lowest) <= std::min(packing.valid_max, highest))) {
    return make_error(
        ErrorCode::invalid_argument,
        "the valid range [{0}, {1}] of variable '{2}' is empty; pass --valid-range {2}=ignore",
        packing.valid_min, packing.valid_max, array.name);
  }
  return mode == ValidRangeMode::automatic
             ? check_range_of_unpacked_values(array, packing, warnings)
             : Status();
}

Result<Packing> read_scale_and_offset(const SourceArray& array) {
  Packing packing;
  NEARCUT_RETURN_IF_ERROR(assign_numbers(array, "scale_factor", {&packing.scale}));
  NEARCUT_RETURN_IF_ERROR(assign_numbers(array, "add_offset", {&packing.offset}));
  if (!std::isfinite(packing.scale) || !std::isfinite(packing.offset)) {
    return make_error(ErrorCode::invalid_argument,
                      "variable '{}' has scale_factor={} and add_offset={}; both must be finite",
                      array.name, packing.scale, packing.offset);
  }
  return packing;
}

Result<Packing> read_packing(const SourceArray& array, const DecodingOptions& options,
                             std::vector<std::string>& warnings) {
  NEARCUT_ASSIGN_OR_RETURN(Packing packing, read_scale_and_offset(array));
  if (options.fill_values) {
    const std::vector<double> numbers(options.fill_values->begin(), options.fill_values->end());
    for (const double number : numbers) {
      if (!find_stored_value(array, packing, number)) {
        return make_error(ErrorCode::invalid_argument,
                          "--fill-value {}={} is not a value of the stored type {}", array.name,
                          number, get_data_type_name(array.type));
      }
    }
    add_stated_missing_values(array, numbers, packing);
    add_floating_point_fill_value(array.type, packing);
  } else {
    NEARCUT_RETURN_IF_ERROR(read_missing_value_attributes(array, packing));
    NEARCUT_RETURN_IF_ERROR(add_unrounded_missing_values(array, packing));
  }
  NEARCUT_RETURN_IF_ERROR(read_valid_range(array, options, packing, warnings));
  if (!options.fill_values && array.default_fill_value == 0) {
    NEARCUT_ASSIGN_OR_RETURN(const bool is_missing, is_zero_fill_value_missing(array, packing));
    if (is_missing) {
      add_missing_value(0, packing);
    }
  }
  return packing;
}

/// Returns whether `flag_values` are sentinels among the values of a quantity. Where the metadata
/// does not decide, a value that is no flag does.
Result<bool> detect_sentinel_flags(const SourceArray& array, const DatasetVariable& variable) {
  const Packing& packing = variable.packings.front();
  const auto flags = get_attribute<std::vector<double>>(variable.attributes, "flag_values");
  if (flags.empty() || variable.attributes.contains("flag_masks")) {
    return false;
  }
  if (has_sentinel_flags(variable.attributes, packing)) {
    return true;
  }
  const bool is_quantity = is_described_as_quantity(variable.attributes, packing);
  if (!is_quantity && !is_floating_point(array.type)) {
    return false;
  }
  const double tolerance = is_packed(packing) ? std::abs(packing.scale) : 0;
  // Categories and single bits are close together, and their means lie between them.
  const double min_flag = std::ranges::min(flags);
  const double max_flag = std::ranges::max(flags);
  const bool is_enumeration = !is_quantity && (min_flag == 0 || min_flag == 1) &&
                              max_flag <= std::exp2(static_cast<double>(flags.size()));
  // A float32 mean of many values may exceed the extremes by its rounding error.
  const double margin = 1e-4 * max_flag;
  return contains_value(array, [&](double stored) {
    const double value = stored * packing.scale + packing.offset;
    if (is_enumeration && min_flag - margin <= value && value <= max_flag + margin) {
      return false;
    }
    const auto is_equal = [&](double flag) {
      return flag == stored || std::abs(flag - value) <= tolerance;
    };
    // Flag variables often have integers that their attributes do not list.
    return (is_quantity || value != std::trunc(value)) && !packing.is_missing_value(stored) &&
           std::ranges::none_of(flags, is_equal);
  });
}

/// Returns whether `variable` is a fraction with no value outside 0 to 100%. Its measurements can
/// fill that range, so an unpacked sentinel would lie outside it.
Result<bool> has_only_fraction_values(const SourceArray& array, const DatasetVariable& variable) {
  std::string description = variable.name;
  for (const char* name : {"standard_name", "long_name", "units"}) {
    description += " " + get_attribute<std::string>(variable.attributes, name);
  }
  const std::string units = to_lower_case(get_attribute<std::string>(variable.attributes, "units"));
  const bool is_percentage = units == "%" || units == "percent";
  if (!is_percentage && to_lower_case(description).find("fraction") == std::string::npos) {
    return false;
  }
  const auto is_out_of_range = [&, &packing = variable.packings.front()](double stored) {
    const double value = stored * packing.scale + packing.offset;
    return !packing.is_missing_value(stored) && (value < 0 || value > (is_percentage ? 100 : 1));
  };
  return contains_value(array, is_out_of_range).map(std::logical_not());
}

/// Tools that unpack or repack a variable change its sentinels, but not its `flag_values`, whose
/// integer type is then narrower than the variable's.
Status check_sentinel_flags(const SourceArray& array, const DatasetVariable& variable) {
  const SourceAttribute& attribute = array.attributes.at("flag_values");
  const auto flags = get_attribute<std::vector<double>>(variable.attributes, "flag_values");
  const bool is_floating = is_floating_point(array.type);
  if (attribute.is_floating_point || attribute.numbers.empty() ||
      attribute.element_bytes >= std::min<std::size_t>(4, get_element_bytes(array.type)) ||
      (!is_floating && (attribute.element_bytes == 0 || !is_packed(variable.packings.front())))) {
    return {};
  }
  if (is_floating) {
    if (has_range_attribute(array, &SourceAttribute::is_floating_point)) {
      return {};
    }
    const auto is_flag = [&](double value) { return std::ranges::count(flags, value) != 0; };
    NEARCUT_ASSIGN_OR_RETURN(const bool has_flag, contains_value(array, is_flag));
    if (has_flag) {
      return {};
    }
    NEARCUT_ASSIGN_OR_RETURN(const bool has_no_sentinel, has_only_fraction_values(array, variable));
    if (has_no_sentinel) {
      return {};
    }
  }
  return make_error(ErrorCode::invalid_argument,
                    "variable '{0}' is {1}, but its flag_values have a narrower integer type, so "
                    "unpacking or repacking may have changed the flagged cells; pass --valid-range "
                    "{0}=MIN:MAX with the range of the measurements",
                    array.name, get_data_type_name(array.type));
}

Status apply_sentinel_flags(const SourceArray& array, const DecodingOptions& options,
                            DatasetVariable& variable) {
  NEARCUT_ASSIGN_OR_RETURN(const bool has_sentinels, detect_sentinel_flags(array, variable));
  if (has_sentinels) {
    if (Status status = check_sentinel_flags(array, variable); !status) {
      if (!options.valid_range || status.error().code != ErrorCode::invalid_argument) {
        return status;
      }
      // These values now denote measurements.
      variable.attributes.erase("flag_values");
      variable.attributes.erase("flag_meanings");
      return {};
    }
    Packing& packing = variable.packings.front();
    add_stated_missing_values(
        array, get_attribute<std::vector<double>>(variable.attributes, "flag_values"), packing);
    mark_sentinel_flags_missing(variable.attributes, packing);
  }
  return {};
}

bool has_unsigned_attributes(const SourceArray& array, const DecodingOptions& options) {
  const ValidRangeMode mode = options.valid_range_mode;
  const auto [lowest, highest] = get_type_range(array.type);
  Result<Packing> packing = read_scale_and_offset(array);
  if (lowest == 0 || get_element_bytes(array.type) > 2 || !packing ||
      !read_range_attributes(array, *packing)) {
    return false;
  }
  if (get_attribute_text(array.attributes, "signedness") == "unsigned") {
    return true;
  }
  const double unsigned_max = highest - lowest;
  const double valid_max = packing->valid_max;
  if (std::isfinite(packing->valid_min) && packing->valid_min < 0) {
    return false;
  }
  if (std::isinf(valid_max)) {
    return read_numbers(array, "missing_value").value_or(std::vector<double>{}) ==
           std::vector{unsigned_max};
  }
  if (mode != ValidRangeMode::stored && is_valid_range_ambiguous(array, *packing)) {
    return false;
  }
  // A floating-point range in unpacked units implies a type only if it is that type's whole range.
  if (mode == ValidRangeMode::unpacked && !options.valid_range && valid_max + 1 < unsigned_max &&
      array.attributes.contains("scale_factor") &&
      has_range_attribute(array, &SourceAttribute::is_floating_point)) {
    return false;
  }
  // Without a minimum, 32768 is a common misstatement of the largest short.
  if (std::isinf(packing->valid_min) && valid_max == highest + 1) {
    return false;
  }
  // An attribute of the signed type states 0 to 255 as 0 to -1.
  return (highest < valid_max && valid_max <= unsigned_max) ||
         (packing->valid_min == 0 && lowest <= valid_max && valid_max < 0);
}

/// A floating-point range that implies an unsigned type may be left from before packing instead.
/// Returns whether the values of the signed `array`, read as unsigned, exceed such a range.
Result<bool> do_values_contradict_unsigned_range(const SourceArray& array) {
  NEARCUT_ASSIGN_OR_RETURN(Packing packing, read_scale_and_offset(array));
  NEARCUT_RETURN_IF_ERROR(read_range_attributes(array, packing));
  const auto [lowest, highest] = get_type_range(array.type);
  const double modulus = highest - lowest + 1;
  if (!is_packed(packing) || !has_range_attribute(array, &SourceAttribute::is_floating_point) ||
      get_attribute_text(array.attributes, "signedness") == "unsigned" ||
      packing.valid_max <= highest ||
      packing.valid_max + 1 + RangeEffect::kMaxSentinelCount >= modulus) {
    return false;
  }
  RangeEffect effect;
  return contains_value(array, [&](double value) {
    if (value < 0 && value + modulus > packing.valid_max) {
      effect.add_removed_value(value);
    }
    return effect.removes_many_distinct_values();
  });
}

/// `ncpdq` packs, unless it unpacks or only reorders dimensions.
bool has_repacking_history(const SourceAttributes& global_attributes) {
  std::istringstream history{std::string(get_attribute_text(global_attributes, "history"))};
  for (std::string line; std::getline(history, line);) {
    const auto has_text = [&](const char* text) { return line.find(text) != std::string::npos; };
    if (has_text("ncpdq ") &&
        (has_text(" -P") ||
         std::ranges::none_of(std::array{" -a", " --arrange", " --permute", " -Oa", " --reorder",
                                         " --rdr", " -U", " -OU", " --unpack"},
                              has_text))) {
      return true;
    }
  }
  return false;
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

StatedValidity read_stated_validity(const SourceArray& array, const DecodingOptions& options) {
  const auto read_attributes = [&](std::initializer_list<std::string_view> names) {
    std::vector<ExactNumber> numbers;
    for (const std::string_view name : names) {
      std::ranges::copy(read_numbers<ExactNumber>(array, name).value_or(std::vector<ExactNumber>{}),
                        std::back_inserter(numbers));
    }
    return numbers;
  };
  std::vector<ExactNumber> fill_values = read_attributes({"_FillValue", "missing_value"});
  if (array.default_fill_value) {
    fill_values.push_back(*array.default_fill_value);
  }
  if (may_hold_nat(array)) {
    fill_values.push_back(INT64_MIN);
  }
  return {options.fill_values.value_or(fill_values),
          read_attributes({"valid_min", "valid_max", "valid_range"})};
}

}  // namespace

Attributes select_descriptive_attributes(const SourceAttributes& attributes) {
  Attributes result;
  for (const auto& [name, attribute] : attributes) {
    const bool is_finite = std::ranges::all_of(
        attribute.numbers, [](ExactNumber number) { return std::isfinite(number); });
    if (is_finite && !name.starts_with('_') &&
        std::ranges::count(kNonDescriptiveAttributes, name) == 0) {
      result[name] = attribute.numbers.empty()
                         ? AttributeValue(attribute.text)
                         : std::vector<double>(attribute.numbers.begin(), attribute.numbers.end());
    }
  }
  return result;
}

Status infer_signedness(const SourceAttributes& global_attributes, const DecodingOptions& options,
                        SourceArray& array) {
  if (!array.attributes.contains("_Unsigned") && has_unsigned_attributes(array, options)) {
    if (options.valid_range_mode != ValidRangeMode::stored) {
      NEARCUT_ASSIGN_OR_RETURN(const bool is_contradicted,
                               do_values_contradict_unsigned_range(array));
      if (is_contradicted ||
          (array.attributes.contains("scale_factor") && has_repacking_history(global_attributes))) {
        return make_error(
            ErrorCode::invalid_argument,
            "variable '{0}' is {1}, and its valid range implies unsigned values, which {2}; pass "
            "--attribute {0}:_Unsigned=false --valid-range {0}=unpacked if they are signed or "
            "{0}=stored if they are "
            "unsigned, or add --attribute {0}:_Unsigned=false or true to another --valid-range",
            array.name, get_data_type_name(array.type),
            is_contradicted ? "would exceed it" : "the ncpdq of its 'history' does not write");
      }
    }
    array.attributes["_Unsigned"].text = "true";
  }
  reinterpret_array(apply_unsigned_attribute(array.type, array.attributes), array);
  return {};
}

Status check_range_of_repacked_values(const SourceAttributes& global_attributes,
                                      const SourceArray& array, const Packing& packing) {
  if (is_floating_point(array.type) || !is_packed(packing) ||
      (std::isinf(packing.valid_min) && std::isinf(packing.valid_max)) ||
      !has_repacking_history(global_attributes)) {
    return {};
  }
  const Packing unbounded{.missing_values = packing.missing_values};
  RangeEffect effect;
  NEARCUT_RETURN_IF_ERROR(contains_value(array, [&](double value) {
    if (!packing.is_missing_value(value)) {
      effect.add_valid_value();
    } else if (!unbounded.is_missing_value(value)) {
      effect.add_removed_value(value);
    }
    return false;
  }));
  if (effect.removes_measurements()) {
    return make_error(ErrorCode::invalid_argument,
                      "the valid range [{1}, {2}] of variable '{0}' removes measurements, and the "
                      "attribute 'history' names ncpdq, which repacks values but not their range; "
                      "pass --valid-range {0}=ignore, {0}=stored or {0}=MIN:MAX",
                      array.name, packing.valid_min, packing.valid_max);
  }
  return {};
}

Result<DatasetVariable> read_variable_metadata(const SourceArray& array,
                                               const DecodingOptions& options,
                                               std::vector<std::string>& warnings) {
  NEARCUT_ASSIGN_OR_RETURN(const Packing packing, read_packing(array, options, warnings));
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
  if (!options.fill_values) {
    NEARCUT_RETURN_IF_ERROR(apply_sentinel_flags(array, options, variable));
  }
  return variable;
}

Result<SourceChunkReader> make_variable_reader(const SourceArray& array,
                                               const DecodingOptions& options,
                                               const Packing& packing) {
  NEARCUT_RETURN_IF_ERROR(check_absent_records(array, packing));
  return array.type == DataType::int64
             ? make_int64_reader(array, packing, read_stated_validity(array, options))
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
