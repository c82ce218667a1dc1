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

bool has_projection(const ArraySource& source) {
  return std::ranges::any_of(source.arrays, [](const SourceArray& array) {
    const std::string_view name = get_attribute_text(array.attributes, "grid_mapping_name");
    return !name.empty() && name != "latitude_longitude";
  });
}

/// Returns whether the dates of the cells are data beside a time axis, like the onset of melting.
bool are_dates_data(const ArraySource& source, const PixelCoordinates& coordinates) {
  const SourceArray* dates = coordinates.time;
  return dates != nullptr && list_varying_dimensions(*dates).size() == 2 &&
         get_attribute_text(dates->attributes, "standard_name") != "time" &&
         std::ranges::any_of(source.arrays, [&](const SourceArray& array) {
           return array.dimensions == std::vector{array.name} && has_dates(array);
         });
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
  const std::size_t digit_index = level.find_first_of("01234");
  const bool is_gridded = (digit_index != std::string::npos && level[digit_index] >= '3') ||
                          get_text("cdm_data_type") == "grid" || has_projection(source) ||
                          are_dates_data(source, coordinates);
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

/// Returns whether most sampled cells have moved by more than their spacing, which excludes the
/// files of a staggered grid. Cells that repeat a position, such as those of a model's unused
/// subdomain, are ignored.
bool have_different_positions(const PixelCoordinates& left, const PixelCoordinates& right) {
  using Row = std::array<std::vector<double>, 2>;
  const Row first{sample_positions(*left.lat), sample_positions(*left.lon)};
  const Row second{sample_positions(*right.lat), sample_positions(*right.lon)};
  const auto get_distance = [](const Row& row, std::size_t index, const Row& other_row,
                               std::size_t other_index) {
    return std::hypot(row[0][index] - other_row[0][other_index],
                      std::remainder(row[1][index] - other_row[1][other_index], kFullCircle));
  };
  const std::size_t size =
      std::min({first[0].size(), first[1].size(), second[0].size(), second[1].size()});
  std::int64_t balance = 0;
  for (std::size_t index = 1; index < size; ++index) {
    const double spacing = get_distance(first, index, first, index - 1);
    if (spacing > 0 && get_distance(second, index, second, index - 1) > 0) {
      balance += get_distance(first, index, second, index) > spacing ? 1 : -1;
    }
  }
  return balance > 0;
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
  if (paths.size() == 1 || has_projection(first_source)) {
    return false;
  }
  ArraySource second_source;
  const auto second = open_coordinates(paths[1], options, second_source);
  return second && have_different_positions(*first, *second);
}

}  // namespace nearcut
