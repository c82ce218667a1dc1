#include "sources/cf/overrides.h"

#include <algorithm>

#include "base/text.h"

namespace nearcut {
namespace {

std::string get_new_name(const CfOptions& options, const std::string& name) {
  const auto entry = options.new_names.find(name);
  return entry == options.new_names.end() ? name : entry->second;
}

/// An override may use the old or the new name of a renamed variable.
bool is_override_for(const CfOptions& options, const std::string& key, const std::string& name) {
  return key == name || get_new_name(options, key) == name;
}

void replace_attributes(const CfOptions& options, const std::string& name,
                        SourceAttributes& attributes) {
  for (const auto& [key, overrides] : options.overrides) {
    if (!is_override_for(options, key, name)) {
      continue;
    }
    for (const auto& [attribute_name, text] : overrides.attributes) {
      if (text.empty()) {
        attributes.erase(attribute_name);
      } else {
        attributes[attribute_name] = {.text = text};
      }
    }
  }
}

}  // namespace

Status apply_overrides(const CfOptions& options, ArraySource& source) {
  replace_attributes(options, "", source.attributes);
  for (SourceArray& array : source.arrays) {
    array.name = get_new_name(options, array.name);
    for (std::string& dimension : array.dimensions) {
      dimension = get_new_name(options, dimension);
    }
    replace_attributes(options, array.name, array.attributes);
    reinterpret_array(apply_unsigned_attribute(array.type, array.attributes), array);
  }
  for (const auto& [old_name, new_name] : options.new_names) {
    if (std::ranges::count(source.arrays, new_name, &SourceArray::name) > 1) {
      return make_error(ErrorCode::invalid_argument,
                        "--rename {0}={1} gives two variables the name '{1}'", old_name, new_name);
    }
  }
  return {};
}

DecodingOptions get_decoding_options(const CfOptions& options, const std::string& name) {
  DecodingOptions result{.valid_range_mode = options.valid_range_mode};
  for (const auto& [key, overrides] : options.overrides) {
    if (!is_override_for(options, key, name)) {
      continue;
    }
    const DecodingOptions& decoding = overrides.decoding;
    if (decoding.valid_range_mode != ValidRangeMode::automatic) {
      result.valid_range_mode = decoding.valid_range_mode;
      result.valid_range = decoding.valid_range;
    }
    if (decoding.fill_values) {
      result.fill_values = decoding.fill_values;
    }
  }
  return result;
}

Status check_override_names(const CfOptions& options, const std::set<std::string>& array_names) {
  const auto check_name = [&](const std::string& name) -> Status {
    if (name.empty() || array_names.contains(get_new_name(options, name))) {
      return {};
    }
    return make_error(ErrorCode::invalid_argument,
                      "an option names the unknown variable '{}'; valid variables: {}", name,
                      join_names({array_names.begin(), array_names.end()}));
  };
  for (const auto& entry : options.overrides) {
    NEARCUT_RETURN_IF_ERROR(check_name(entry.first));
  }
  for (const auto& entry : options.new_names) {
    NEARCUT_RETURN_IF_ERROR(check_name(entry.first));
  }
  return {};
}

}  // namespace nearcut
