#include "result/output_attributes.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <sstream>

#include "base/text.h"
#include "grid/grid_mapping.h"
#include "grid/units.h"

namespace nearcut {
namespace {

/// These attributes refer to variables of the source files or to their stored values.
constexpr auto kSourceOnlyAttributes = std::to_array<std::string_view>(
    {"_FillValue", "actual_range", "ancillary_variables", "bounds", "cell_measures", "climatology",
     "coordinates", "dimensions", "dtype", "formula_terms", "grid_mapping",
     "least_significant_digit"});

/// NetCDF-4 stores its dimensions in these.
constexpr auto kDimensionScaleAttributes =
    std::to_array<std::string_view>({"CLASS", "DIMENSION_LIST", "NAME", "REFERENCE_LIST"});

constexpr auto kEncodingAttributes =
    std::to_array<std::string_view>({"_Unsigned", "add_offset", "missing_value", "scale_factor",
                                     "valid_max", "valid_min", "valid_range"});

constexpr auto kCellMethodAxes = std::to_array<std::string_view>(
    {"time:", "level:", "lat:", "lon:", "area:", "latitude:", "longitude:", "depth:", "height:"});

/// Parts of the names that CF, ACDD, GHRSST and CMIP use for origin, credit and terms of use.
constexpr auto kProvenanceWords = std::to_array<std::string_view>(
    {"acknowledg",   "attribution",   "author",          "citation",
     "comment",      "contact",       "contributor",     "copyright",
     "creator",      "credit",        "disclaimer",      "doi",
     "experiment",   "institut",      "instrument",      "licenc",
     "licens",       "platform",      "product_version", "program",
     "publisher",    "references",    "sensor",          "source",
     "terms_of_use", "terms_for_use", "use_constraints", "variant_label"});

/// These identify the source rather than the result, so they get the prefix "source_".
constexpr auto kIdentityAttributes =
    std::to_array<std::string_view>({"history", "id", "naming_authority", "processing_level",
                                     "processing_version", "summary", "title", "version"});

/// Removes the entries of `cell_methods` that start with a coordinate of the source files only.
std::string remove_foreign_cell_methods(const std::string& cell_methods) {
  std::string kept_text;
  bool is_entry_kept = true;
  bool follows_name = false;
  std::ptrdiff_t parenthesis_depth = 0;
  std::istringstream words(cell_methods);
  for (std::string word; words >> word;) {
    parenthesis_depth += std::ranges::count(word, '(') - std::ranges::count(word, ')');
    const bool is_name = parenthesis_depth == 0 && word.ends_with(':');
    if (is_name && !follows_name) {
      is_entry_kept = std::ranges::count(kCellMethodAxes, word) != 0;
    }
    follows_name = is_name;
    if (is_entry_kept) {
      kept_text += (kept_text.empty() ? "" : " ") + word;
    }
  }
  return kept_text;
}

/// Adds the prefix "source_" to a name that readers would interpret, unlike those of the source.
std::string make_attribute_name(const std::string& source_name) {
  std::string name = source_name;
  std::ranges::replace_if(name, [](unsigned char code) { return std::isalnum(code) == 0; }, '_');
  const bool is_reserved = std::ranges::count(kEncodingAttributes, name) != 0 ||
                           std::ranges::count(kSourceOnlyAttributes, name) != 0;
  const bool needs_prefix = (name != source_name && is_reserved) ||
                            std::ranges::count(kDimensionScaleAttributes, name) != 0;
  return needs_prefix ? "source_" + name : name;
}

/// Turns "(days since 2020-03-01)^2" into "(days)^2".
void remove_epoch(Attributes& attributes) {
  std::string units = get_attribute<std::string>(attributes, "units");
  if (const std::size_t offset = to_lower_case(units).find(" since ");
      offset != std::string::npos) {
    attributes["units"] = units.erase(offset, units.find(')', offset) - offset);
    attributes.erase("calendar");
  }
}

}  // namespace

Attributes make_output_attributes(const Attributes& attributes, const std::string& variable_name) {
  Attributes output;
  for (const auto& [name, value] : attributes) {
    if (const auto* text = std::get_if<std::string>(&value);
        text != nullptr && name == "cell_methods") {
      const std::string methods = remove_foreign_cell_methods(*text);
      if (methods != *text) {
        output["original_cell_methods"] = value;
      }
      if (!methods.empty()) {
        output[name] = methods;
      }
    } else if (std::ranges::count(kSourceOnlyAttributes, name) == 0) {
      output[make_attribute_name(name)] = value;
    }
  }
  // A difference or spread of dates is a duration.
  if (get_attribute<std::string>(output, "units_metadata").ends_with("difference")) {
    remove_epoch(output);
  }
  // CF allows this attribute only for units with a temperature.
  if (get_attribute<std::string>(output, "units_metadata").starts_with("temperature") &&
      !find_temperature_origin(get_attribute<std::string>(output, "units"))) {
    output.erase("units_metadata");
  }
  if (!output.contains("standard_name")) {
    output.try_emplace("long_name", variable_name);
  }
  return output;
}

void add_provenance_attributes(const Attributes& source, Attributes& output) {
  // The first source is the dataset of the query, whose grid the result has.
  const bool has_grid_mapping =
      output.contains(std::string(kGridMappingPrefix) + "grid_mapping_name");
  for (const auto& [name, value] : source) {
    if (name.starts_with(kGridMappingPrefix)) {
      if (!has_grid_mapping) {
        output[make_attribute_name(name)] = value;
      }
      continue;
    }
    const std::string key = to_lower_case(name);
    const bool is_identity = std::ranges::count(kIdentityAttributes, key) != 0;
    const bool is_provenance = key == "project" || key == "reference" ||
                               std::ranges::any_of(kProvenanceWords, [&](std::string_view word) {
                                 return key.find(word) != std::string::npos;
                               });
    const auto* text = std::get_if<std::string>(&value);
    if ((!is_identity && !is_provenance) || (text != nullptr && text->empty())) {
      continue;
    }
    const auto entry =
        output.try_emplace(is_identity ? "source_" + key : make_attribute_name(name), value).first;
    if (auto* joined = std::get_if<std::string>(&entry->second);
        joined != nullptr && text != nullptr &&
        ("\n" + *joined + "\n").find("\n" + *text + "\n") == std::string::npos) {
      *joined += "\n" + *text;
    }
  }
}

}  // namespace nearcut
