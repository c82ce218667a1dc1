#include "sources/cf/overrides.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "base/text.h"
#include "grid/units.h"
#include "sources/cf/attribute_numbers.h"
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

/// A removal suits every file, so it is not listed.
void list_replaced_attributes(const std::string& variable_name, const VariableProfile& profile,
                              const SourceAttributes& attributes,
                              std::vector<ReplacedAttribute>& replaced) {
  for (const auto& [name, text] : profile.attributes) {
    const std::string stated = format_attribute(attributes, name);
    const bool agrees = name == "units" ? are_units_equal(stated, text) : stated == text;
    if (!text.empty()) {
      replaced.push_back({variable_name, name, agrees ? "" : stated});
    }
  }
}

void list_replaced_fill_values(const SourceArray& array, const VariableProfile& profile,
                               std::vector<ReplacedAttribute>& replaced) {
  const auto is_listed = [&](double stated) {
    return std::isnan(stated) || std::ranges::any_of(*profile.fill_values, [&](ExactNumber value) {
             return convert_to_stored_value(array, static_cast<double>(value)) ==
                    convert_to_stored_value(array, stated);
           });
  };
  for (const char* name : {"_FillValue", "missing_value"}) {
    if (profile.fill_values && !profile.attributes.contains(name)) {
      const bool agrees =
          std::ranges::all_of(read_numbers(array, name).value_or(std::vector<double>()), is_listed);
      replaced.push_back(
          {array.name, name, agrees ? "" : format_attribute(array.attributes, name)});
    }
  }
}

}  // namespace

Result<std::vector<ReplacedAttribute>> apply_overrides(const SourceProfile& profile,
                                                       ArraySource& source) {
  std::vector<ReplacedAttribute> replaced;
  const VariableProfile globals = get_variable_profile(profile, "");
  list_replaced_attributes("", globals, source.attributes, replaced);
  replace_attributes(globals.attributes, source.attributes);
  for (SourceArray& array : source.arrays) {
    array.name = get_new_name(profile, array.name);
    for (std::string& dimension : array.dimensions) {
      dimension = get_new_name(profile, dimension);
    }
    const VariableProfile variable = get_variable_profile(profile, array.name);
    list_replaced_attributes(array.name, variable, array.attributes, replaced);
    apply_attribute_overrides(variable, array);
    list_replaced_fill_values(array, variable, replaced);
  }
  for (const auto& [old_name, new_name] : profile.new_names) {
    if (std::ranges::count(source.arrays, new_name, &SourceArray::name) > 1) {
      return make_error(ErrorCode::invalid_argument,
                        "--rename {0}={1} gives two variables the name '{1}'", old_name, new_name);
    }
  }
  return replaced;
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
