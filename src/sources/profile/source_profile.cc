#include "sources/profile/source_profile.h"

#include <algorithm>
#include <ranges>

namespace nearcut {
namespace {

template <typename T>
void replace_if_set(const std::optional<T>& change, std::optional<T>& field) {
  if (change) {
    field = change;
  }
}

template <typename Map>
void replace_entries(const Map& changes, Map& entries) {
  for (const auto& [key, value] : changes) {
    entries[key] = value;
  }
}

void merge_variable_profile(const VariableProfile& changes, VariableProfile& merged) {
  replace_if_set(changes.kind, merged.kind);
  replace_if_set(changes.scale, merged.scale);
  replace_if_set(changes.standard_name, merged.standard_name);
  replace_if_set(changes.valid_range, merged.valid_range);
  replace_if_set(changes.fill_values, merged.fill_values);
  replace_entries(changes.attributes, merged.attributes);
  // A correction that is given again applies to the present files, whatever they state.
  std::erase_if(merged.replaced_attributes, [&](const auto& entry) {
    return changes.attributes.contains(entry.first) ||
           (changes.fill_values && entry.first == kFillValuesKey) ||
           (changes.valid_range && entry.first == kValidRangeKey);
  });
  replace_entries(changes.replaced_attributes, merged.replaced_attributes);
}

}  // namespace

SourceProfile merge_source_profiles(const SourceProfile& base, const SourceProfile& changes) {
  SourceProfile merged = base;
  replace_if_set(changes.valid_range_mode, merged.valid_range_mode);
  replace_if_set(changes.step_period, merged.step_period);
  replace_if_set(changes.layout, merged.layout);
  if (!changes.time_pattern.empty()) {
    merged.time_pattern = changes.time_pattern;
  }
  replace_if_set(changes.grid_mapping_source, merged.grid_mapping_source);
  if (!changes.cell_area.empty()) {
    merged.cell_area = changes.cell_area;
  }
  replace_entries(changes.cell_edges, merged.cell_edges);
  replace_entries(changes.new_names, merged.new_names);
  merged.variables.clear();
  for (const SourceProfile* profile : {&base, &changes}) {
    for (auto& [name, variable] : merged.variables) {
      if (profile->valid_range_mode && !variable.valid_range) {
        variable.replaced_attributes.erase(kValidRangeKey);
      }
    }
    for (const auto& [name, variable] : profile->variables) {
      const bool is_new_name = std::ranges::count(merged.new_names | std::views::values, name) > 0;
      merge_variable_profile(variable,
                             merged.variables[is_new_name ? name : get_new_name(merged, name)]);
    }
  }
  return merged;
}

VariableProfile get_variable_profile(const SourceProfile& profile, const std::string& name) {
  const auto entry = profile.variables.find(name);
  VariableProfile variable = entry == profile.variables.end() ? VariableProfile() : entry->second;
  if (!variable.valid_range && profile.valid_range_mode) {
    variable.valid_range = ValidRangeChoice{*profile.valid_range_mode};
  }
  return variable;
}

std::string get_new_name(const SourceProfile& profile, const std::string& name) {
  const auto entry = profile.new_names.find(name);
  return entry == profile.new_names.end() ? name : entry->second;
}

}  // namespace nearcut
