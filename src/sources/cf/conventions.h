#pragma once

#include <string_view>

#include "sources/array/array_source.h"

// Conventions outside CF that have one possible meaning. Each is translated to its CF form.

namespace nearcut {

/// The units of CDO's absolute time axis, on which 20200131.5 is noon of 2020-01-31.
inline constexpr std::string_view kAbsoluteTimeUnits = "day as %Y%m%d.%f";

/// Returns whether a grid mapping states latitudes and longitudes in degrees.
[[nodiscard]] bool is_geographic_mapping(const SourceArray& mapping);

/// Returns the grid mapping of `field` that states latitudes and longitudes in degrees, or nullptr.
/// xarray may list it only among the `coordinates`.
[[nodiscard]] const SourceArray* find_geographic_mapping(const ArraySource& source,
                                                         const SourceArray& field);

/// Gives coordinates the units that their spelling, their name or their grid mapping implies.
void apply_coordinate_conventions(ArraySource& source);

/// Returns whether `name` is missing_value or one of its synonyms, such as nodata.
[[nodiscard]] bool is_missing_value_attribute(std::string_view name);

/// Attributes that state a packing under other names than scale_factor and add_offset.
struct PackingSynonyms {
  std::string_view scale_name;
  std::string_view offset_name;
  /// True if all producers mean value = stored * scale + offset. Some divide by the others.
  bool has_one_meaning = false;
};

inline constexpr PackingSynonyms kPackingSynonyms[] = {
    {"scales", "offsets", true},   {"Slope", "Intercept", true}, {"slope", "intercept", true},
    {"scale", "offset"},           {"Scale", "Offset"},          {"ScaleFactor", "Offset"},
    {"scaling_factor", "offset"},  {"SCALING_FACTOR", "OFFSET"}, {"gain", "offset"},
    {"SCALE_FACTOR", "ADD_OFFSET"}};

/// Translates the packing and the signedness of an integer array that has no CF attribute for them.
void apply_packing_conventions(SourceArray& array);

}  // namespace nearcut
