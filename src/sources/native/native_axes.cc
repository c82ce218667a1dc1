#include "sources/native/native_axes.h"

#include <algorithm>
#include <numeric>
#include <sstream>

#include "base/text.h"
#include "grid/axis_factory.h"
#include "grid/geometry/native_grid.h"
#include "sources/array/source_group.h"
#include "sources/cf/axes.h"
#include "sources/cf/conventions.h"
#include "sources/cf/variable_metadata.h"
#include "sources/native/cf_projections.h"

namespace nearcut {
namespace {

std::size_t find_dimension(const SourceArray& array, const std::string& name) {
  return std::ranges::find(array.dimensions, name) - array.dimensions.begin();
}

/// Returns the dimensions of `field` along which the positions `array` vary, if those are two.
std::optional<NativeDimensions> match_position_dimensions(const SourceArray& array,
                                                          const SourceArray& field) {
  std::vector<std::size_t> indices;
  for (std::size_t index = 0; index < array.shape.size(); ++index) {
    if (array.shape[index] == 1 && index + 2 < array.shape.size()) {
      continue;
    }
    indices.push_back(find_dimension(field, array.dimensions[index]));
    if (indices.back() == field.shape.size() || field.shape[indices.back()] != array.shape[index]) {
      return std::nullopt;
    }
  }
  if (indices.size() != 2 || indices[0] == indices[1]) {
    return std::nullopt;
  }
  return NativeDimensions{std::min(indices[0], indices[1]), std::max(indices[0], indices[1])};
}

/// Many producers omit the attribute `coordinates`. The only array that fits then applies.
const SourceArray* find_positions(const ArraySource& source, const SourceArray& field,
                                  AxisKind kind) {
  const auto is_candidate = [&](const SourceArray* array) {
    return match_position_dimensions(*array, field) && is_coordinate_of_kind(*array, kind);
  };
  const std::vector<const SourceArray*> listed =
      list_referenced_arrays(source, field, "coordinates");
  if (const auto entry = std::ranges::find_if(listed, is_candidate); entry != listed.end()) {
    return *entry;
  }
  std::vector<const SourceArray*> candidates;
  for (const SourceArray& array : source.arrays) {
    if (is_candidate(&array)) {
      candidates.push_back(&array);
    }
  }
  return candidates.size() == 1 ? candidates.front() : nullptr;
}

/// xarray may list the mapping only among the `coordinates`.
const SourceArray* find_projection(const ArraySource& source, const SourceArray& field) {
  for (const SourceArray* array : list_referenced_arrays(
           source, field,
           field.attributes.contains("grid_mapping") ? "grid_mapping" : "coordinates")) {
    const auto has_attribute = [&](const char* name) { return array->attributes.contains(name); };
    if (!is_geographic_mapping(*array) &&
        (has_attribute("grid_mapping_name") ||
         std::ranges::any_of(kProjectionTextNames, has_attribute))) {
      return array;
    }
  }
  return nullptr;
}

/// Returns how clearly `array` is the coordinate of the rows (`axis_index` 0) or of the columns.
int rank_native_coordinate(const SourceArray& array, std::size_t axis_index) {
  const std::string letter = axis_index == 0 ? "y" : "x";
  const std::string angle = axis_index == 0 ? "latitude" : "longitude";
  const auto get_text = [&](const char* name) {
    return to_lower_case(get_attribute_text(array.attributes, name));
  };
  if (get_text("standard_name").starts_with("projection_" + letter) ||
      get_text("standard_name") == "grid_" + angle) {
    return 3;
  }
  if (get_text("axis") == letter) {
    return 2;
  }
  const std::string name = to_lower_case(array.local_name);
  const std::vector<std::string> names = {letter, letter + "c", "r" + angle.substr(0, 3),
                                          angle.substr(0, 3), angle};
  return std::ranges::count(names, name) > 0 ? 1 : 0;
}

const SourceArray* find_native_coordinate(const ArraySource& source, const SourceArray& field,
                                          std::size_t axis_index) {
  const SourceArray* best = nullptr;
  std::pair<int, std::size_t> best_order;
  for (const SourceArray& array : source.arrays) {
    const std::size_t index =
        array.shape.size() == 1 ? find_dimension(field, array.dimensions[0]) : field.shape.size();
    if (index == field.shape.size() || field.shape[index] != array.shape[0]) {
      continue;
    }
    if (const std::pair order(rank_native_coordinate(array, axis_index),
                              compute_group_proximity(array, field));
        order.first > 0 && order > best_order) {
      best_order = order;
      best = &array;
    }
  }
  return best;
}

std::optional<NativeDimensions> find_projected_dimensions(const ArraySource& source,
                                                          const SourceArray& field) {
  const SourceArray* y = find_native_coordinate(source, field, 0);
  const SourceArray* x = find_native_coordinate(source, field, 1);
  if (y == nullptr || x == nullptr || y->dimensions == x->dimensions) {
    return std::nullopt;
  }
  return NativeDimensions{find_dimension(field, y->dimensions[0]),
                          find_dimension(field, x->dimensions[0])};
}

/// Returns the word after "area:" in the attribute cell_measures.
std::string get_area_name(const SourceArray& field) {
  const std::string_view text = get_attribute_text(field.attributes, "cell_measures");
  const std::size_t offset = text.find("area:");
  std::string name;
  if (offset != std::string_view::npos) {
    std::istringstream(std::string(text.substr(offset + 5))) >> name;
  }
  return name;
}

std::optional<SourceArray> copy_array(const SourceArray* array) {
  return array == nullptr ? std::nullopt : std::optional(*array);
}

Result<CfAxis> read_native_axis(const ArraySource& source, const NativeArrays& arrays,
                                std::size_t axis_index, std::int64_t size,
                                std::vector<std::string>& warnings) {
  const std::optional<SourceArray>& coordinate = arrays.coordinates[axis_index];
  Result<CfAxis> result = CfAxis();
  if (coordinate) {
    result = read_sorted_axis(source, *coordinate, warnings);
  }
  if (!result && !arrays.lat) {
    return result;
  }
  // Sorting by a nominal coordinate that is not monotonic would separate adjacent cells.
  const bool is_usable = coordinate && result &&
                         (!arrays.lat || std::ranges::is_sorted(result->source_indices) ||
                          std::ranges::is_sorted(result->source_indices, std::greater()));
  CfAxis axis = is_usable ? *std::move(result) : CfAxis();
  Attributes& attributes = axis.axis.attributes;
  if (is_usable) {
    attributes = select_descriptive_attributes(coordinate->attributes);
  } else {
    axis.source_indices.resize(size);
    std::iota(axis.source_indices.begin(), axis.source_indices.end(), 0);
    axis.axis.values.assign(axis.source_indices.begin(), axis.source_indices.end());
    attributes["long_name"] = axis_index == 0 ? "row index" : "column index";
  }
  if (is_usable && (is_coordinate_of_kind(*coordinate, AxisKind::lat) ||
                    is_coordinate_of_kind(*coordinate, AxisKind::lon))) {
    attributes = {{"long_name", axis_index == 0 ? "nominal latitude" : "nominal longitude"},
                  {"units", "degrees"}};
  }
  attributes[kNativeDimensionAttribute] = arrays.dimensions[axis_index];
  axis.axis.name = get_axis_name(axis_index == 0 ? AxisKind::y : AxisKind::x);
  axis.axis.overlap_tolerance = compute_overlap_tolerance(axis.axis.values, axis.axis.stored_type);
  if (axis.axis.lower_bounds.empty()) {
    derive_bounds(axis.axis);
  }
  return axis;
}

}  // namespace

std::optional<NativeDimensions> find_native_dimensions(const ArraySource& source,
                                                       const SourceArray& field) {
  if (field.shape.size() < 2) {
    return std::nullopt;
  }
  const auto projected = find_projected_dimensions(source, field);
  const SourceArray* lat = find_positions(source, field, AxisKind::lat);
  const SourceArray* lon = find_positions(source, field, AxisKind::lon);
  if (lat == nullptr || lon == nullptr) {
    return find_projection(source, field) != nullptr ? projected : std::nullopt;
  }
  const auto dimensions = match_position_dimensions(*lat, field);
  if (dimensions != match_position_dimensions(*lon, field)) {
    return std::nullopt;
  }
  // The dimensions may be stored in the order x, y.
  return projected && dimensions && std::ranges::is_permutation(*projected, *dimensions)
             ? projected
             : dimensions;
}

NativeArrays collect_native_arrays(const ArraySource& source, const SourceArray& field) {
  const NativeDimensions indices =
      find_native_dimensions(source, field)
          .value_or(
              find_projected_dimensions(source, field)
                  .value_or(NativeDimensions{field.shape.size() - 2, field.shape.size() - 1}));
  NativeArrays arrays{.dimensions = {field.dimensions[indices[0]], field.dimensions[indices[1]]},
                      .mapping = copy_array(find_projection(source, field)),
                      .area_name = get_area_name(field)};
  for (std::size_t index = 0; index < indices.size(); ++index) {
    const SourceArray* coordinate = find_native_coordinate(source, field, index);
    if (coordinate != nullptr && coordinate->dimensions[0] == arrays.dimensions[index]) {
      arrays.coordinates[index] = *coordinate;
    }
  }
  const SourceArray* lat = find_positions(source, field, AxisKind::lat);
  const SourceArray* lon = find_positions(source, field, AxisKind::lon);
  if (lat != nullptr && lon != nullptr) {
    for (std::size_t index = 0; index < indices.size(); ++index) {
      const SourceArray* labels = source.find_array(arrays.dimensions[index]);
      if (!arrays.coordinates[index] && labels != nullptr &&
          labels->shape == ArrayIndices{field.shape[indices[index]]}) {
        arrays.coordinates[index] = *labels;
      }
    }
    arrays.lat = *lat;
    arrays.lon = *lon;
    arrays.lat_bounds = copy_array(find_referenced_array(source, *lat, "bounds"));
    arrays.lon_bounds = copy_array(find_referenced_array(source, *lon, "bounds"));
  }
  if (!arrays.area_name.empty()) {
    arrays.area = copy_array(resolve_reference(source, field, arrays.area_name));
  }
  return arrays;
}

bool describes_cells(const ArraySource& source, const SourceArray& array) {
  return is_coordinate_of_kind(array, AxisKind::lat) ||
         is_coordinate_of_kind(array, AxisKind::lon) ||
         std::ranges::any_of(source.arrays, [&](const SourceArray& other) {
           const auto is_named = [&](std::string_view name) {
             return !name.empty() && resolve_reference(source, other, name) == &array;
           };
           return is_named(get_attribute_text(other.attributes, "bounds")) ||
                  is_named(get_area_name(other));
         });
}

Result<std::array<CfAxis, 2>> read_native_axes(const ArraySource& source, const SourceArray& field,
                                               const NativeArrays& arrays,
                                               std::vector<std::string>& warnings) {
  std::array<CfAxis, 2> axes;
  for (std::size_t index = 0; index < axes.size(); ++index) {
    const std::int64_t size = field.shape[find_dimension(field, arrays.dimensions[index])];
    NEARCUT_ASSIGN_OR_RETURN(axes[index], read_native_axis(source, arrays, index, size, warnings));
  }
  return axes;
}

}  // namespace nearcut
