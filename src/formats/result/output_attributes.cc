#include "formats/result/output_attributes.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <sstream>

namespace nearcut {
namespace {

/// These attributes refer to variables of the source files or to their packed values.
constexpr auto kSourceOnlyAttributes = std::to_array<std::string_view>(
    {"_FillValue", "actual_range", "ancillary_variables", "bounds", "cell_measures", "climatology",
     "coordinates", "dimensions", "formula_terms", "grid_mapping"});

constexpr auto kCellMethodAxes = std::to_array<std::string_view>(
    {"time:", "level:", "lat:", "lon:", "area:", "latitude:", "longitude:", "depth:", "height:"});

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

std::string make_attribute_name(std::string name) {
  std::ranges::replace_if(name, [](unsigned char code) { return std::isalnum(code) == 0; }, '_');
  return name;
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
  if (!output.contains("standard_name")) {
    output.try_emplace("long_name", variable_name);
  }
  return output;
}

}  // namespace nearcut
