#include "sources/cf/overrides.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "base/text.h"
#include "grid/units.h"
#include "sources/cf/conventions.h"
#include "sources/cf/valid_range.h"
#include "sources/cf/variable_metadata.h"
#include "sources/profile/profile_options.h"

namespace nearcut {
namespace {

void replace_attributes(const std::map<std::string, std::string>& texts,
                        SourceAttributes& attributes) {
  for (const auto& [name, text] : texts) {
    if (text.empty()) {
      attributes.erase(name);
    } else {
      attributes[name] = {.text = text};
    }
  }
}

/// Returns "" for an absent attribute.
std::string format_attribute(const SourceAttributes& attributes, const std::string& name) {
  const auto attribute = attributes.find(name);
  if (attribute == attributes.end() || attribute->second.numbers.empty()) {
    return std::string(get_attribute_text(attributes, name));
  }
  std::vector<std::string> texts;
  for (const ExactNumber number : attribute->second.numbers) {
    const bool is_float32 =
        attribute->second.is_floating_point && attribute->second.element_bytes == sizeof(float);
    texts.push_back(is_float32 ? fmt::format("{}", static_cast<float>(number))
                               : format_exact_number(number));
  }
  return fmt::format("{}", fmt::join(texts, " "));
}

bool is_packing_attribute(const std::string& name) {
  return name == "scale_factor" || name == "add_offset" || name == "_Unsigned";
}

/// The removal of any other attribute suits every file.
bool does_attribute_decide_values(const std::string& name) {
  return is_packing_attribute(name) || name == "_FillValue" || is_missing_value_attribute(name) ||
         name.starts_with("valid_") || name == "flag_values" || name == "units" ||
         name == "calendar";
}

/// `type` is absent for global attributes.
void list_replaced_attributes(const std::string& variable_name, const VariableProfile& profile,
                              const SourceAttributes& attributes, std::optional<DataType> type,
                              std::vector<ReplacedAttribute>& replaced) {
  for (const auto& [name, text] : profile.attributes) {
    const std::string own_text = format_attribute(attributes, name);
    std::string stated_text = own_text;
    if (own_text == text || (name == "units" && !text.empty() && are_units_equal(own_text, text)) ||
        (name == "_Unsigned" && type && is_floating_point(*type))) {
      stated_text.clear();
    } else if (type && is_packing_attribute(name)) {
      // A tool that unpacks or repacks the values changes their type.
      stated_text = fmt::format("{} for {}", own_text.empty() ? "absent" : own_text,
                                get_data_type_name(*type));
    }
    if (!text.empty() || does_attribute_decide_values(name)) {
      replaced.push_back({variable_name, name, std::move(stated_text), own_text});
    }
  }
}

/// Lists the values that are missing only without the `fill_values` of `profile`.
std::string describe_replaced_fill_values(const SourceArray& array, VariableProfile profile) {
  const Result<DecodedArray> corrected = decode_array(array, profile);
  profile.fill_values.reset();
  const Result<DecodedArray> own = decode_array(array, profile);
  if (!corrected || !own) {
    return "";
  }
  std::vector<double> values = own->metadata.packings.front().missing_values;
  std::erase_if(values,
                std::bind_front(&Packing::is_missing_value, corrected->metadata.packings.front()));
  return fmt::format("{}", fmt::join(values, " "));
}

std::string describe_replaced_range(const SourceArray& array, const ValidRangeChoice& choice) {
  const Result<Packing> stated = read_stated_range(array);
  if (!stated || (std::isinf(stated->valid_min) && std::isinf(stated->valid_max))) {
    return "";
  }
  const std::string range = fmt::format("{} to {}", stated->valid_min, stated->valid_max);
  // A range in stored units holds for one packing.
  return choice.mode == ValidRangeMode::stored
             ? fmt::format("{} for {} * {} + {}", range, get_data_type_name(array.type),
                           stated->scale, stated->offset)
             : range;
}

}  // namespace

Result<std::vector<ReplacedAttribute>> apply_overrides(const SourceProfile& profile,
                                                       ArraySource& source) {
  std::vector<ReplacedAttribute> replaced;
  const VariableProfile globals = get_variable_profile(profile, "");
  list_replaced_attributes("", globals, source.attributes, std::nullopt, replaced);
  replace_attributes(globals.attributes, source.attributes);
  for (SourceArray& array : source.arrays) {
    array.name = get_new_name(profile, array.name);
    for (std::string& dimension : array.dimensions) {
      dimension = get_new_name(profile, dimension);
    }
    const VariableProfile variable = get_variable_profile(profile, array.name);
    list_replaced_attributes(array.name, variable, array.attributes, array.type, replaced);
    apply_attribute_overrides(variable, array);
  }
  for (const auto& [old_name, new_name] : profile.new_names) {
    if (std::ranges::count(source.arrays, new_name, &SourceArray::name) > 1) {
      return make_error(ErrorCode::invalid_argument,
                        "--rename {0}={1} gives two variables the name '{1}'", old_name, new_name);
    }
  }
  return replaced;
}

void list_replaced_validity(const SourceArray& array, const VariableProfile& profile,
                            std::vector<ReplacedAttribute>& replaced) {
  if (profile.fill_values) {
    replaced.push_back({array.name, kFillValuesKey, describe_replaced_fill_values(array, profile)});
  }
  if (profile.valid_range) {
    replaced.push_back(
        {array.name, kValidRangeKey, describe_replaced_range(array, *profile.valid_range)});
  }
}

void apply_attribute_overrides(const VariableProfile& profile, SourceArray& array) {
  replace_attributes(profile.attributes, array.attributes);
  if (profile.standard_name) {
    replace_attributes({{"standard_name", *profile.standard_name}}, array.attributes);
  }
  reinterpret_array(apply_unsigned_attribute(array.type, array.attributes), array);
}

Status check_override_names(const SourceProfile& profile,
                            const std::set<std::string>& array_names) {
  const auto check_name = [&](const std::string& name) -> Status {
    if (name.empty() || array_names.contains(name) ||
        array_names.contains(get_new_name(profile, name))) {
      return {};
    }
    return make_error(ErrorCode::invalid_argument,
                      "an option names the unknown variable '{}'; valid variables: {}", name,
                      join_names({array_names.begin(), array_names.end()}));
  };
  for (const auto& entry : profile.new_names) {
    NEARCUT_RETURN_IF_ERROR(check_name(entry.first));
  }
  for (const auto& entry : profile.variables) {
    NEARCUT_RETURN_IF_ERROR(check_name(entry.first));
  }
  return {};
}

}  // namespace nearcut
