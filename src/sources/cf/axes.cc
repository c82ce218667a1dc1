#include "sources/cf/axes.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

#include "base/text.h"
#include "grid/axis_factory.h"
#include "grid/units.h"
#include "sources/array/source_group.h"
#include "sources/cf/cell_edges.h"
#include "sources/cf/variable_metadata.h"

namespace nearcut {
namespace {

/// A gap is the outside of a regional grid if it exceeds every other gap by this factor.
constexpr double kMinOutsideGapRatio = 1.5;

Result<Axis> read_scaled_values(const SourceArray& array, double factor) {
  NEARCUT_ASSIGN_OR_RETURN(std::vector<double> values, read_coordinate_values(array));
  bool is_float32 = array.type == DataType::float32;
  for (double& value : values) {
    value *= factor;
    is_float32 &= static_cast<float>(value) == value;
  }
  return Axis{.values = std::move(values),
              .stored_type = is_float32 ? DataType::float32 : DataType::float64};
}

/// Returns the factor from the units of `bounds` to those of `coordinate`. Time units, which also
/// have an epoch, are left to the caller.
double get_bounds_factor(const SourceArray& bounds, const SourceArray& coordinate) {
  const std::string_view bounds_units = get_attribute_text(bounds.attributes, "units");
  const std::string_view units = get_attribute_text(coordinate.attributes, "units");
  if (bounds_units.empty() || bounds_units == "1" || units.empty() || bounds_units == units ||
      to_lower_case(units).find(" since ") != std::string::npos) {
    return 1;
  }
  return find_unit_conversion(bounds_units, units).value_or(UnitConversion()).scale;
}

Status read_bounds(const SourceArray& bounds, const SourceArray& coordinate, double factor,
                   CfAxis& result) {
  Axis& axis = result.axis;
  const bool is_transposed = !coordinate.dimensions.empty() && !bounds.dimensions.empty() &&
                             bounds.dimensions.back() == coordinate.dimensions.front();
  if (bounds.shape.size() > 2 || count_elements(bounds.shape) != 2 * axis.size()) {
    return make_error(ErrorCode::invalid_argument, "it has {} values, expected {}",
                      count_elements(bounds.shape), 2 * axis.size());
  }
  NEARCUT_ASSIGN_OR_RETURN(
      const Axis edges, read_scaled_values(bounds, factor * get_bounds_factor(bounds, coordinate)));
  for (const std::int64_t index : result.source_indices) {
    const auto [lower, upper] =
        std::minmax(edges.values[is_transposed ? index : 2 * index],
                    edges.values[is_transposed ? axis.size() + index : 2 * index + 1]);
    axis.lower_bounds.push_back(lower);
    axis.upper_bounds.push_back(upper);
  }
  return {};
}

/// Converts bounds such as [359.5, 0.5] around the centre 0.
void unwrap_longitude_bounds(Axis& axis) {
  for (std::size_t index = 0; index < axis.lower_bounds.size(); ++index) {
    const auto move_near_centre = [&](double bound) {
      return bound - kFullCircle * std::nearbyint((bound - axis.values[index]) / kFullCircle);
    };
    std::tie(axis.lower_bounds[index], axis.upper_bounds[index]) = std::minmax(
        {move_near_centre(axis.lower_bounds[index]), move_near_centre(axis.upper_bounds[index])});
  }
}

/// Returns the index of the westernmost cell among sorted longitudes.
std::size_t find_western_cell(std::span<const double> values) {
  std::vector<double> gaps(values.size());
  std::adjacent_difference(values.begin(), values.end(), gaps.begin());
  gaps.front() = values.front() + kFullCircle - values.back();
  const auto largest = std::ranges::max_element(gaps);
  const double largest_gap = std::exchange(*largest, 0);
  return largest_gap > kMinOutsideGapRatio * std::ranges::max(gaps) ? largest - gaps.begin() : 0;
}

void make_longitudes_contiguous(CfAxis& result) {
  Axis& axis = result.axis;
  const std::size_t count =
      std::ranges::lower_bound(axis.values, axis.values.front() + kFullCircle - kAngleTolerance) -
      axis.values.begin();
  if (count < axis.lower_bounds.size()) {
    // A repeated column and the first one may each have half of their cell.
    axis.lower_bounds.front() =
        std::min(axis.lower_bounds.front(), axis.lower_bounds[count] - kFullCircle);
  }
  const std::size_t first_index = find_western_cell(std::span(axis.values).first(count));
  const auto rotate_elements = [&](auto& elements, auto offset) {
    if (!elements.empty()) {
      elements.resize(count);
      std::for_each_n(elements.begin(), first_index, [&](auto& element) { element += offset; });
      std::ranges::rotate(elements, elements.begin() + first_index);
    }
  };
  rotate_elements(axis.values, kFullCircle);
  rotate_elements(axis.lower_bounds, kFullCircle);
  rotate_elements(axis.upper_bounds, kFullCircle);
  rotate_elements(result.source_indices, 0);
}

Status check_angle_range(const SourceArray& coordinate, const Axis& axis, double max_magnitude) {
  if (std::max(-axis.values.front(), axis.values.back()) > max_magnitude + kAngleTolerance) {
    return make_error(ErrorCode::invalid_argument,
                      "coordinate '{0}' spans {1} to {2}, expected degrees from -{3} to {3}",
                      coordinate.name, axis.values.front(), axis.values.back(), max_magnitude);
  }
  return {};
}

/// CF requires the attribute `positive` of a vertical coordinate, but many archives omit it.
void infer_vertical_direction(const std::string& dimension_name, Axis& axis) {
  Attributes& attributes = axis.attributes;
  if (attributes.contains("positive")) {
    return;
  }
  const auto get_text = [&](const char* name) {
    return get_attribute<std::string>(attributes, name);
  };
  const std::string labels = to_lower_case(
      fmt::format("{} {} {}", dimension_name, get_text("standard_name"), get_text("long_name")));
  const auto has_label = [&](const char* word) { return labels.find(word) != std::string::npos; };
  if (has_label("depth") || find_unit_conversion(get_text("units"), "Pa")) {
    // Some ocean models state depths as negative numbers.
    attributes["positive"] = axis.values.front() < 0 ? "up" : "down";
  } else if (has_label("height") || has_label("altitude")) {
    attributes["positive"] = "up";
  }
}

/// Returns the labels of the coordinate of `dimension`, or else of any array along it, or "".
std::string_view find_labels(const ArraySource& source, const SourceDimension& dimension) {
  if (dimension.coordinate != nullptr) {
    return get_attribute_text(dimension.coordinate->attributes, kLabelsAttribute);
  }
  const auto labels = std::ranges::find_if(source.arrays, [&](const SourceArray& array) {
    return array.attributes.contains(kLabelsAttribute) && !array.dimensions.empty() &&
           array.dimensions.front() == dimension.name;
  });
  return labels == source.arrays.end() ? ""
                                       : get_attribute_text(labels->attributes, kLabelsAttribute);
}

}  // namespace

double get_degrees_per_unit(const SourceArray& array) {
  const std::string units = to_lower_case(get_attribute_text(array.attributes, "units"));
  const bool is_reversed = units.ends_with("west") || units.ends_with("south") ||
                           units.ends_with("_w") || units.ends_with("_s");
  return (units.starts_with("rad") ? 180 / std::numbers::pi : 1) * (is_reversed ? -1 : 1);
}

Result<CfAxis> read_sorted_axis(const ArraySource& source, const SourceArray& coordinate,
                                std::vector<std::string>& warnings, double factor) {
  CfAxis result{.coordinate_name = coordinate.name};
  NEARCUT_ASSIGN_OR_RETURN(result.axis, read_scaled_values(coordinate, factor));
  std::vector<double>& values = result.axis.values;
  result.source_indices.resize(values.size());
  std::iota(result.source_indices.begin(), result.source_indices.end(), 0);
  std::ranges::sort(result.source_indices, {}, [&](std::int64_t index) { return values[index]; });
  std::ranges::sort(values);
  if (const auto duplicate = std::ranges::adjacent_find(values); duplicate != values.end()) {
    return make_error(ErrorCode::invalid_argument, "coordinate '{}' has the duplicate value {}",
                      coordinate.name, *duplicate);
  }
  if (const SourceArray* bounds = find_referenced_array(source, coordinate, "bounds")) {
    const Status status = read_bounds(*bounds, coordinate, factor, result);
    if (!status && status.error().code != ErrorCode::invalid_argument) {
      return tl::make_unexpected(status.error());
    }
    if (!status) {
      warnings.push_back(
          fmt::format("bounds variable '{}' is ignored: {}", bounds->name, status.error().message));
    }
  } else if (const auto name = get_attribute_text(coordinate.attributes, "bounds"); !name.empty()) {
    warnings.push_back(fmt::format("bounds variable '{}' is ignored: the file lacks it", name));
  }
  return result;
}

Result<CfAxis> read_level_axis(const ArraySource& source, const SourceDimension& dimension,
                               std::vector<std::string>& warnings) {
  if (dimension.name.empty()) {
    return CfAxis{make_absent_axis("level"), {0}};
  }
  CfAxis result;
  if (dimension.coordinate != nullptr && dimension.coordinate->chunk_reader) {
    NEARCUT_ASSIGN_OR_RETURN(result, read_sorted_axis(source, *dimension.coordinate, warnings));
    result.axis.attributes = select_descriptive_attributes(dimension.coordinate->attributes);
  } else {
    if (const std::string_view labels = find_labels(source, dimension); !labels.empty()) {
      result.axis.attributes[kLabelsAttribute] = std::string(labels);
    } else if (dimension.coordinate != nullptr) {
      return make_error(ErrorCode::invalid_argument,
                        "{}; to number the levels from 0 instead, if all files have them in one "
                        "order, pass --attribute {}:{}=TEXT",
                        dimension.coordinate->chunk_reader.error().message,
                        dimension.coordinate->name, kLabelsAttribute);
    }
    result.source_indices.resize(std::min(dimension.size, kMaxDimensionSize));
    std::iota(result.source_indices.begin(), result.source_indices.end(), 0);
    result.axis.values.assign(result.source_indices.begin(), result.source_indices.end());
  }
  result.axis.name = "level";
  result.axis.attributes.emplace("long_name", dimension.name);
  infer_vertical_direction(dimension.name, result.axis);
  return result;
}

Result<CfAxis> read_latitude_axis(const ArraySource& source, const SourceArray& coordinate,
                                  const SourceProfile& profile,
                                  std::vector<std::string>& warnings) {
  NEARCUT_ASSIGN_OR_RETURN(CfAxis result, read_sorted_axis(source, coordinate, warnings,
                                                           get_degrees_per_unit(coordinate)));
  NEARCUT_RETURN_IF_ERROR(check_angle_range(coordinate, result.axis, 90));
  choose_cell_edges(profile, "lat", result, warnings);
  result.axis = make_latitude_axis(std::move(result.axis));
  return result;
}

Result<CfAxis> read_longitude_axis(const ArraySource& source, const SourceArray& coordinate,
                                   const SourceProfile& profile,
                                   std::vector<std::string>& warnings) {
  NEARCUT_ASSIGN_OR_RETURN(CfAxis result, read_sorted_axis(source, coordinate, warnings,
                                                           get_degrees_per_unit(coordinate)));
  NEARCUT_RETURN_IF_ERROR(check_angle_range(coordinate, result.axis, 2 * kFullCircle));
  const double stored_tolerance =
      compute_overlap_tolerance(result.axis.values, result.axis.stored_type);
  unwrap_longitude_bounds(result.axis);
  make_longitudes_contiguous(result);
  choose_cell_edges(profile, "lon", result, warnings);
  result.axis = make_longitude_axis(std::move(result.axis));
  result.axis.overlap_tolerance = stored_tolerance;
  return result;
}

}  // namespace nearcut
