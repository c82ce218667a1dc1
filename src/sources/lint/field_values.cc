#include "sources/lint/field_values.h"

#include <algorithm>
#include <cmath>

#include "sources/cf/attribute_numbers.h"
#include "sources/cf/overrides.h"
#include "sources/profile/profile_options.h"

namespace nearcut {
namespace {

/// Takes about a second.
constexpr std::int64_t kMaxDescribedValueCount = std::int64_t{1} << 27;

Result<std::string> describe_reading(const LintedField& field, const Reading& reading) {
  const std::string& name = field.stated.name;
  SourceProfile changes;
  for (const auto& [option, value] : reading.options) {
    NEARCUT_RETURN_IF_ERROR(apply_profile_option(option, value, changes));
  }
  const VariableProfile profile = get_variable_profile(
      merge_source_profiles({.variables = {{name, field.profile}}}, changes), name);
  SourceArray array = field.stated;
  apply_attribute_overrides(profile, array);
  const Result<DecodedArray> decoded = decode_array(std::move(array), profile);
  NEARCUT_ASSIGN_OR_RETURN(
      const ValueSummary summary,
      decoded ? summarize_values(*decoded, kMaxDescribedValueCount) : ValueSummary());
  if (summary.valid_count == 0) {
    return "no valid value";
  }
  return fmt::format(
      "{} valid values from {:.6g} to {:.6g}, mean {:.6g}{}", summary.valid_count, summary.minimum,
      summary.maximum, summary.sum / static_cast<double>(summary.valid_count),
      count_elements(field.stated.shape) > kMaxDescribedValueCount ? ", in a sample" : "");
}

}  // namespace

Result<ValueSummary> summarize_values(const DecodedArray& decoded, std::int64_t max_value_count) {
  const Packing& packing = decoded.metadata.packings.front();
  ValueSummary summary;
  const auto add_value = [&](double stored) {
    if (!packing.is_missing_value(stored)) {
      const double value = stored * packing.scale + packing.offset;
      summary = {summary.valid_count + 1, std::min(summary.minimum, value),
                 std::max(summary.maximum, value), summary.sum + value};
    }
    return false;
  };
  NEARCUT_RETURN_IF_ERROR(contains_value(decoded.array, add_value, max_value_count));
  return summary;
}

Result<bool> contains_value(const SourceArray& array, const std::function<bool(double)>& predicate,
                            std::int64_t max_value_count) {
  return contains_row(
      array,
      [&](const ArrayIndices&, std::span<const double> row) {
        return std::ranges::any_of(row, std::cref(predicate));
      },
      max_value_count);
}

bool is_typical_sentinel(DataType type, double value) {
  constexpr double kReservedCodeCount = 16;
  constexpr double kMinHugeMagnitude = 1e9;
  // Their fraction is ignored, as in -999.9.
  constexpr double kMagnitudes[] = {99, 999, 9999, 99999, 999999, 9999999, 32767, 32768, 65535};
  const auto [lowest, highest] = get_type_range(type);
  return value == 0 || value == -1 || value == -9 || std::abs(value) >= kMinHugeMagnitude ||
         std::ranges::count(kMagnitudes, std::trunc(std::abs(value))) > 0 ||
         value > highest - kReservedCodeCount ||
         (lowest < 0 && value < lowest + kReservedCodeCount);
}

LintResult make_field_question(const LintedField& field, std::string problem,
                               std::vector<Reading> readings) {
  for (Reading& reading : readings) {
    if (reading.result.empty()) {
      NEARCUT_ASSIGN_OR_RETURN(reading.result, describe_reading(field, reading));
    }
  }
  return OpenQuestion{field.stated.name,
                      fmt::format("variable '{}' {}", field.stated.name, problem),
                      std::move(readings)};
}

OptionValue make_field_option(const LintedField& field, const char* option,
                              std::string_view setting) {
  return {option, field.stated.name + std::string(setting)};
}

}  // namespace nearcut
