#include "sources/series/series_profile.h"

#include "base/text.h"
#include "sources/cf/meaning_proposal.h"
#include "sources/cf/overrides.h"
#include "sources/lint/correction_lint.h"
#include "sources/profile/profile_toml.h"

namespace nearcut {

SourceProfile match_standard_name_keys(SourceProfile profile, const std::filesystem::path& path) {
  std::vector<std::string> keys;
  for (const auto& [key, variable] : profile.variables) {
    if (variable.standard_name) {
      keys.push_back(key);
    }
  }
  std::vector<std::string> names;
  // The scan reports an unreadable source.
  const ArraySource source =
      keys.empty() ? ArraySource() : open_array_source(path).value_or(ArraySource());
  for (const SourceArray& array : source.arrays) {
    names.push_back(get_new_name(profile, array.name));
  }
  for (const std::string& key : keys) {
    if (const std::optional<std::size_t> index = find_name(names, key);
        index && names[*index] != key) {
      profile.variables[names[*index]].standard_name =
          std::exchange(profile.variables[key].standard_name, std::nullopt);
      if (profile.variables[key] == VariableProfile()) {
        profile.variables.erase(key);
      }
    }
  }
  return profile;
}

Result<SeriesProfile> SeriesProfile::create(const SourceProfile& changes,
                                            bool replaces_stored_profile, const Dataset* existing) {
  SeriesProfile result;
  SourceProfile stored;
  if (existing != nullptr) {
    // A given profile also replaces one that is malformed.
    const Result<SourceProfile> parsed = parse_stored_profile(*existing);
    NEARCUT_ASSIGN_OR_RETURN(stored, replaces_stored_profile ? parsed.value_or(stored) : parsed);
    for (const DatasetVariable& variable : existing->variables) {
      result.known_names_.insert(variable.name);
    }
  }
  result.changes_ = changes;
  // A printed profile repeats the fields for the arrays of earlier files.
  for (const auto& [name, new_name] : stored.new_names) {
    result.changes_.new_names.erase(name);
    result.known_names_.insert(name);
  }
  for (const auto& [name, variable] : stored.variables) {
    result.known_names_.insert(name);
  }
  result.profile_ =
      merge_source_profiles(replaces_stored_profile ? SourceProfile() : stored, changes);
  result.initial_profile_ = result.profile_;
  return result;
}

void SeriesProfile::apply_to_stored_variables(Dataset& dataset) const {
  for (DatasetVariable& variable : dataset.variables) {
    const std::optional<std::string> name =
        get_variable_profile(profile_, variable.name).standard_name;
    if (name && *name != get_attribute<std::string>(variable.attributes, "standard_name")) {
      variable.attributes.erase("standard_name");
      if (!name->empty()) {
        variable.attributes["standard_name"] = *name;
      }
      // Another name can decide what was open, but takes no decision back.
      DatasetVariable proposal = variable;
      propose_variable_meaning(proposal, std::nullopt);
      if (proposal.kind != VariableKind::quantity) {
        variable.kind = proposal.kind;
      }
      if (proposal.scale != VariableScale::unknown) {
        variable.scale = proposal.scale;
      }
    }
    apply_stated_meaning(variable);
  }
}

void SeriesProfile::apply_to_new_variable(const Packing& first_packing,
                                          std::optional<std::pair<double, double>> value_range,
                                          DatasetVariable& variable) const {
  std::vector<Packing> packings = std::exchange(variable.packings, {first_packing});
  propose_variable_meaning(variable, value_range);
  variable.packings = std::move(packings);
  apply_stated_meaning(variable);
}

void SeriesProfile::record_file(const CfFile& file) {
  known_names_.insert(file.array_names.begin(), file.array_names.end());
  for (const auto& [variable_name, name, stated_text, own_text] : file.replaced_attributes) {
    // The lint has accepted this file for its values, which says nothing about the next one.
    if (find_replaced_texts(initial_profile_, variable_name, name) != nullptr) {
      continue;
    }
    std::set<std::string>& texts = profile_.variables[variable_name].replaced_attributes[name];
    if (!stated_text.empty() && texts.size() < kMaxReplacedTextCount) {
      texts.insert(stated_text);
    }
  }
}

Status SeriesProfile::check_names() const { return check_override_names(changes_, known_names_); }

std::string SeriesProfile::format_for_storage() const { return format_stored_profile(profile_); }

void SeriesProfile::apply_stated_meaning(DatasetVariable& variable) const {
  const VariableProfile stated = get_variable_profile(profile_, variable.name);
  variable.kind = stated.kind.value_or(variable.kind);
  variable.scale = stated.scale.value_or(variable.scale);
}

}  // namespace nearcut
