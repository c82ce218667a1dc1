#include "sources/lint/missing_value_lint.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "base/text.h"
#include "grid/metadata_corrections.h"
#include "sources/array/netcdf_source.h"
#include "sources/cf/attribute_numbers.h"
#include "sources/cf/valid_range.h"
#include "sources/profile/profile_options.h"

namespace nearcut {
namespace {

constexpr std::int64_t kMaxSearchedValueCount = 16 * kSampleValueCount;

/// Returns the largest measurement of a fraction, in the units of `variable`.
std::optional<double> find_fraction_maximum(const DatasetVariable& variable) {
  std::string description = variable.name;
  for (const char* name : {"standard_name", "long_name", "units"}) {
    description += " " + get_attribute<std::string>(variable.attributes, name);
  }
  const std::string units = to_lower_case(get_attribute<std::string>(variable.attributes, "units"));
  if (units == "%" || units == "percent") {
    return 100;
  }
  return to_lower_case(description).find("fraction") == std::string::npos ? std::nullopt
                                                                          : std::optional(1.0);
}

/// The flags of unpacked values are unchanged if one of them occurs, or if all values are
/// plausible fractions.
Result<bool> are_unpacked_sentinels_unchanged(const LintedField& field,
                                              const std::vector<double>& flags) {
  const SourceArray& array = field.decoded.array;
  NEARCUT_ASSIGN_OR_RETURN(const bool has_flag, contains_value(array, [&](double value) {
                             return std::ranges::count(flags, value) != 0;
                           }));
  const std::optional<double> maximum = find_fraction_maximum(field.decoded.metadata);
  if (has_flag || !maximum) {
    return has_flag;
  }
  NEARCUT_ASSIGN_OR_RETURN(const ValueSummary summary, summarize_values(field.decoded, INT64_MAX));
  return summary.minimum >= 0 && summary.maximum <= *maximum;
}

Result<bool> does_stored_chunk_have(const SourceArray& array, double value) {
  return contains_row(
      array,
      [&](const ArrayIndices& indices, std::span<const double> row) {
        ArrayIndices position(indices.size());
        std::ranges::transform(indices, array.chunk_shape, position.begin(), std::divides());
        return std::ranges::count(row, value) > 0 && array.find_absent_chunk(position).empty();
      },
      kMaxSearchedValueCount);
}

}  // namespace

OptionValue make_fill_option(const LintedField& field, const std::vector<double>& added,
                             std::optional<double> removed) {
  const DataType type = field.decoded.array.type;
  std::vector<double> values = field.get_packing().missing_values;
  values.insert(values.end(), added.begin(), added.end());
  std::vector<ExactNumber> listed;
  for (const double value : values) {
    const bool is_always_missing =
        is_floating_point(type) &&
        (!std::isfinite(value) || value == get_netcdf_default_fill_value(type));
    if (value != removed && !is_always_missing && std::ranges::count(listed, value) == 0) {
      listed.push_back(value);
    }
  }
  return make_field_option(field, "--fill-value", "=" + format_fill_value_list(listed));
}

LintResult check_implied_fill_value(const LintedField& field) {
  const SourceArray& array = field.decoded.array;
  const double value =
      convert_to_stored_value(array, static_cast<double>(array.default_fill_value.value_or(0)));
  const bool is_doubtful =
      array.is_default_fill_value_implied
          ? std::isfinite(value) && !array.attributes.contains("_FillValue") &&
                find_single_number(array, "missing_value") != value &&
                !is_typical_sentinel(array.type, value)
          : has_only_default_zero_fill(array) && !field.get_packing().is_missing_value(0);
  NEARCUT_ASSIGN_OR_RETURN(
      const bool does_occur,
      is_doubtful ? contains_value(array, [&](double other) { return other == value; }) : false);
  if (!does_occur) {
    return std::nullopt;
  }
  return make_field_question(
      field,
      fmt::format("has cells that equal the fill_value {:g} of its storage format, which no "
                  "attribute declares missing",
                  value),
      {{"they are measurements", {make_fill_option(field, {}, value)}},
       {"they are missing", {make_fill_option(field, {value})}}});
}

LintResult check_absent_chunks(const LintedField& field) {
  const SourceArray& array = field.decoded.array;
  const double value =
      convert_to_stored_value(array, static_cast<double>(array.absent_record_value));
  if (!array.find_absent_chunk || field.get_packing().is_missing_value(value)) {
    return std::nullopt;
  }
  std::string key;
  NEARCUT_RETURN_IF_ERROR(contains_chunk(array, [&](const ArrayIndices& position) {
    key = array.find_absent_chunk(position);
    return !key.empty();
  }));
  if (key.empty()) {
    return std::nullopt;
  }
  NEARCUT_ASSIGN_OR_RETURN(const bool is_ordinary_value, does_stored_chunk_have(array, value));
  if (is_ordinary_value) {
    return std::nullopt;
  }
  return make_field_question(
      field,
      fmt::format(
          "lacks the chunk '{0}', and no stored chunk has its fill_value {1:g}; Zarr omits a "
          "chunk in which every cell is {1:g}, but so does an incomplete copy",
          key, value),
      {{"the store is complete", {make_fill_option(field, {})}},
       {fmt::format("every cell of {:g} is missing", value), {make_fill_option(field, {value})}}});
}

LintResult check_rounded_fill_values(const LintedField& field) {
  const Packing& packing = field.get_packing();
  for (const double stated : list_rounded_fill_values(field.decoded.array, packing)) {
    if (stated < packing.valid_min || stated > packing.valid_max) {
      continue;
    }
    double unrounded = 0;
    const auto is_near = [&](double value) {
      unrounded = value;
      return std::abs(value - stated) <= kMaxFillRoundingError * std::abs(stated) &&
             !packing.is_missing_value(value);
    };
    NEARCUT_ASSIGN_OR_RETURN(const bool does_occur, contains_value(field.decoded.array, is_near));
    if (does_occur) {
      return make_field_question(
          field,
          fmt::format("has the value {}, which rounds to its fill value {}", unrounded, stated),
          {{"it is a measurement", {make_fill_option(field, {})}},
           {"it is missing", {make_fill_option(field, {unrounded})}}});
    }
  }
  return std::nullopt;
}

LintResult check_flags_among_values(const LintedField& field) {
  const SourceArray& array = field.decoded.array;
  const Attributes& attributes = field.decoded.metadata.attributes;
  const Packing& packing = field.get_packing();
  const auto flags = get_attribute<std::vector<double>>(attributes, "flag_values");
  const bool is_quantity = is_described_as_quantity(attributes, packing);
  if (flags.empty() || attributes.contains("flag_masks") ||
      (!is_quantity && !is_floating_point(array.type))) {
    return std::nullopt;
  }
  // Categories and single bits are close together. A mean lies between them, and an interpolation
  // overshoots them by less than their span.
  const double min_flag = std::ranges::min(flags);
  const double max_flag = std::ranges::max(flags);
  const double span = max_flag - min_flag;
  const bool is_enumeration = !is_described_as_quantity(attributes, Packing()) &&
                              (min_flag == 0 || min_flag == 1) &&
                              max_flag <= std::exp2(static_cast<double>(flags.size()));
  const double tolerance = is_packed(packing) ? std::abs(packing.scale) : 0;
  const auto is_no_category = [&](double stored) {
    const double value = stored * packing.scale + packing.offset;
    const auto is_equal = [&](double flag) {
      return flag == stored || std::abs(flag - value) <= tolerance;
    };
    // Flag variables often have integers that their attributes do not list.
    return !(is_enumeration && min_flag - span <= value && value <= max_flag + span) &&
           (is_quantity || value != std::trunc(value)) && !packing.is_missing_value(stored) &&
           std::ranges::none_of(flags, is_equal);
  };
  NEARCUT_ASSIGN_OR_RETURN(const bool has_other_value,
                           contains_value(array, is_no_category, kSampleValueCount));
  if (!has_other_value) {
    return std::nullopt;
  }
  return make_field_question(
      field, fmt::format("has other values than its flag_values {}", fmt::join(flags, ", ")),
      {{"the flags are categories, which were averaged", {make_fill_option(field, {})}},
       {"they mark cells without a measurement", {make_fill_option(field, flags)}}});
}

LintResult check_converted_sentinels(const LintedField& field) {
  const SourceArray& array = field.decoded.array;
  const DatasetVariable& variable = field.decoded.metadata;
  const auto flags = get_attribute<std::vector<double>>(variable.attributes, "source_flag_values");
  const bool is_floating = is_floating_point(array.type);
  if (flags.empty() || !has_flags_of_narrower_type(array, field.get_packing()) ||
      (field.profile.valid_range && field.profile.valid_range->replacement) ||
      (is_floating && has_floating_point_range(array))) {
    return std::nullopt;
  }
  NEARCUT_ASSIGN_OR_RETURN(const bool is_unchanged,
                           is_floating ? are_unpacked_sentinels_unchanged(field, flags) : false);
  if (is_unchanged) {
    return std::nullopt;
  }
  const std::optional<double> maximum = find_fraction_maximum(variable);
  const std::string range = maximum ? fmt::format("=0:{}", *maximum) : "=MIN:MAX";
  return make_field_question(
      field,
      fmt::format("is {}, but its flag_values have a narrower integer type, so unpacking or "
                  "repacking may have changed the flagged cells",
                  get_data_type_name(array.type)),
      {{"they have changed",
        {make_field_option(field, "--valid-range", range)},
        maximum ? "" : "with the range of the measurements, outside which values are missing"},
       {"they are unchanged", {make_fill_option(field, {})}}});
}

}  // namespace nearcut
