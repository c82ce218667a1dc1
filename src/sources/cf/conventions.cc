#include "sources/cf/conventions.h"

#include <algorithm>
#include <regex>

#include "base/text.h"
#include "sources/array/source_group.h"

namespace nearcut {
namespace {

/// Rewrites the spellings that UDUNITS accepts for "since", "degrees_west" and "degrees_south".
void normalize_units(SourceArray& array) {
  constexpr std::size_t kMaxLength = 128;
  static const std::pair<std::regex, const char*> rules[] = {
      {std::regex(R"(^([a-z]+)(?: +(?:after|from|ref) +| *@ *)(?=\d+[-/]\d))", std::regex::icase),
       "$1 since "},
      {std::regex("^deg(rees?)?[ _]?w(est)?$", std::regex::icase), "degrees_west"},
      {std::regex("^deg(rees?)?[ _]s(outh)?$|^degrees?(south|S)$|^degrees[ _]?[Ss](outh)?$"),
       "degrees_south"}};
  const std::string units(get_attribute_text(array.attributes, "units"));
  for (const auto& [pattern, replacement] : rules) {
    if (units.size() <= kMaxLength && std::regex_search(units, pattern)) {
      array.attributes["units"].text = std::regex_replace(units, pattern, replacement);
    }
  }
}

bool is_dimension_coordinate(const SourceArray& array) {
  return array.dimensions == std::vector{array.name};
}

/// Monthly ERA5 downloads have a dimension `date` of numbers such as 20200101.
bool holds_calendar_dates(const SourceArray& array) {
  constexpr std::string_view kNames[] = {"date", "time", "yyyymmdd"};
  const std::string units = to_lower_case(get_attribute_text(array.attributes, "units"));
  if (!is_dimension_coordinate(array) ||
      std::ranges::count(kNames, to_lower_case(array.name)) == 0 ||
      !(units.empty() || units == "1" || units == "yyyymmdd")) {
    return false;
  }
  const Result<std::vector<double>> values = read_array_values(array);
  return values && std::ranges::all_of(*values, [](double value) {
           return value > 1000'0100 && value < 3000'0000;
         });
}

/// rioxarray leaves the coordinates x and y of a geographic raster without attributes.
bool has_geographic_mapping(const ArraySource& source, const SourceArray& coordinate) {
  return std::ranges::any_of(source.arrays, [&](const SourceArray& field) {
    return std::ranges::count(field.dimensions, coordinate.name) > 0 &&
           find_geographic_mapping(source, field) != nullptr;
  });
}

}  // namespace

bool is_geographic_mapping(const SourceArray& mapping) {
  const std::string_view name = get_attribute_text(mapping.attributes, "grid_mapping_name");
  const std::string text =
      to_lower_case(fmt::format("{}{}", get_attribute_text(mapping.attributes, "crs_wkt"),
                                get_attribute_text(mapping.attributes, "spatial_ref")));
  return (name == "latitude_longitude" ||
          (name.empty() && text.starts_with("geogc") && text.find("deriv") == std::string::npos)) &&
         text.find("\"grad") == std::string::npos;
}

const SourceArray* find_geographic_mapping(const ArraySource& source, const SourceArray& field) {
  const std::vector<const SourceArray*> arrays = list_referenced_arrays(
      source, field, field.attributes.contains("grid_mapping") ? "grid_mapping" : "coordinates");
  const auto mapping = std::ranges::find_if(
      arrays, [](const SourceArray* array) { return is_geographic_mapping(*array); });
  return mapping == arrays.end() ? nullptr : *mapping;
}

void apply_coordinate_conventions(ArraySource& source) {
  for (SourceArray& array : source.arrays) {
    normalize_units(array);
    const std::string name = to_lower_case(array.name);
    if (holds_calendar_dates(array)) {
      array.attributes["units"] = {.text = std::string(kAbsoluteTimeUnits)};
    } else if ((name == "x" || name == "y") && is_dimension_coordinate(array) &&
               get_attribute_text(array.attributes, "units").empty() &&
               has_geographic_mapping(source, array)) {
      array.attributes["units"] = {.text = name == "x" ? "degrees_east" : "degrees_north"};
    }
  }
}

bool is_missing_value_attribute(std::string_view name) {
  constexpr std::string_view kNames[] = {"missingvalue",  "missingvalues", "codemissingvalue",
                                         "fmissingvalue", "fillvalue",     "nodata",
                                         "nodatavalue",   "nodatavals",    "badvalue"};
  std::string letters = to_lower_case(name);
  std::erase_if(letters, [](char code) { return code == '_' || code == ' '; });
  return name != "_FillValue" && std::ranges::count(kNames, letters) > 0;
}

void apply_packing_conventions(SourceArray& array) {
  SourceAttributes& attributes = array.attributes;
  if (is_floating_point(array.type)) {
    return;
  }
  if (get_attribute_text(attributes, "signedness") == "unsigned") {
    attributes.emplace("_Unsigned", SourceAttribute{.text = "true"});
  }
  // NASA's ocean colour products may apply Slope and Intercept to an exponent.
  if (attributes.contains("scale_factor") || attributes.contains("add_offset") ||
      to_lower_case(get_attribute_text(attributes, "Scaling")).starts_with("log")) {
    return;
  }
  for (const auto& [scale_name, offset_name, has_one_meaning] : kPackingSynonyms) {
    for (const auto& [synonym, cf_name, identity] :
         {std::tuple(scale_name, "scale_factor", 1), std::tuple(offset_name, "add_offset", 0)}) {
      const auto entry = attributes.find(synonym);
      if (!has_one_meaning || entry == attributes.end() || entry->second.numbers.empty()) {
        continue;
      }
      // rasterio has one element per band.
      const std::vector<ExactNumber>& numbers = entry->second.numbers;
      if (std::ranges::count(numbers, numbers.front()) == std::ssize(numbers)) {
        if (numbers.front() != identity) {
          attributes[cf_name] = {.numbers = {numbers.front()}, .is_floating_point = true};
        }
        attributes.erase(entry);
      }
    }
  }
}

}  // namespace nearcut
