#include "sources/swath/swath_detection.h"

#include <algorithm>
#include <cmath>

#include "base/text.h"
#include "grid/axis_kind.h"
#include "sources/cf/conventions.h"
#include "sources/cf/overrides.h"
#include "sources/cf/result_axes.h"
#include "sources/cf/variable_metadata.h"
#include "sources/swath/pixel_coordinates.h"

namespace nearcut {
namespace {

/// Sets `source`, to which the result refers.
std::optional<PixelCoordinates> open_coordinates(const std::filesystem::path& path,
                                                 const CfOptions& options, ArraySource& source) {
  source = open_array_source(path).value_or(ArraySource());
  if (!apply_overrides(options.profile, source)) {
    return std::nullopt;
  }
  apply_coordinate_conventions(source);
  auto coordinates = find_pixel_coordinates(source, options.variable_names);
  // A result keeps its axes, such as `point`, unless it lists pixels.
  if (!coordinates || has_geographic_axes(source, *coordinates) ||
      (is_result_file(source) &&
       coordinates->dimensions.front() != get_axis_name(AxisKind::pixel))) {
    return std::nullopt;
  }
  return coordinates;
}

bool follows_swath_convention(const ArraySource& source, const PixelCoordinates& coordinates) {
  const auto get_text = [&](std::string_view name) {
    return to_lower_case(get_attribute_text(source.attributes, name));
  };
  for (const char* name : {"cdm_data_type", "featureType"}) {
    if (get_text(name) == "swath" || get_text(name) == "trajectory") {
      return true;
    }
  }
  const std::string level = get_text("processing_level");
  if (level.starts_with("l2") && coordinates.dimensions.size() == 2) {
    return true;
  }
  // A projected Level 3 product has the times of its observations too.
  const bool is_gridded =
      level.starts_with("l3") || level.starts_with("l4") || get_text("cdm_data_type") == "grid";
  const bool has_varying_time =
      coordinates.time_offset != nullptr ||
      (coordinates.time != nullptr && count_elements(coordinates.time->shape) > 1);
  // The times of observations are no coordinate of a series with several steps.
  return has_varying_time && (!is_gridded || coordinates.dimensions.size() == 1);
}

/// Returns the first row of the first chunk of `array` in degrees, or nothing after an error.
std::vector<double> sample_positions(const SourceArray& array) {
  const Packing packing = read_coordinate_packing(array).value_or(Packing());
  std::vector<double> values(std::min(array.shape.back(), array.chunk_shape.back()));
  SourceChunk chunk;
  if (values.empty() || !(*array.chunk_reader)(ArrayIndices(array.shape.size()), chunk)) {
    return {};
  }
  chunk.copy_elements(0, 1, std::ssize(values), DataType::float64, values.data());
  for (double& value : values) {
    value = packing.is_missing_value(value) ? NAN : value * packing.scale + packing.offset;
  }
  return values;
}

bool have_different_positions(const PixelCoordinates& left, const PixelCoordinates& right) {
  // More than a change of precision.
  constexpr double kMinDistanceDegrees = 1e-3;
  const auto are_different = [](const SourceArray& first, const SourceArray& second) {
    const std::vector<double> first_values = sample_positions(first);
    const std::vector<double> second_values = sample_positions(second);
    for (std::size_t index = 0; index < std::min(first_values.size(), second_values.size());
         ++index) {
      if (std::abs(std::remainder(first_values[index] - second_values[index], kFullCircle)) >
          kMinDistanceDegrees) {
        return true;
      }
    }
    return false;
  };
  return are_different(*left.lat, *right.lat) || are_different(*left.lon, *right.lon);
}

bool has_grid_mapping(const ArraySource& source) {
  return std::ranges::any_of(source.arrays, [](const SourceArray& array) {
    return array.attributes.contains("grid_mapping_name");
  });
}

}  // namespace

bool are_swath_sources(const std::vector<std::filesystem::path>& paths, const CfOptions& options) {
  if (options.profile.layout || paths.empty()) {
    return options.profile.layout == SourceLayout::swath;
  }
  ArraySource first_source;
  const auto first = open_coordinates(paths.front(), options, first_source);
  if (!first || follows_swath_convention(first_source, *first)) {
    return first.has_value();
  }
  if (paths.size() == 1 || has_grid_mapping(first_source)) {
    return false;
  }
  ArraySource second_source;
  const auto second = open_coordinates(paths[1], options, second_source);
  return second && have_different_positions(*first, *second);
}

}  // namespace nearcut
