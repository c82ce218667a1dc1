#include "grid/axis_factory.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace nearcut {
namespace {

constexpr double kSingleCellWidth = 0.01;
/// A gap at the seam below this fraction of a cell is rounding error of the stored coordinates.
constexpr double kMaxSeamGapFraction = 0.1;

void complete_horizontal_axis(Axis& axis, const char* name, const char* standard_name,
                              const char* units) {
  axis.name = name;
  axis.attributes["standard_name"] = standard_name;
  axis.attributes["units"] = units;
  axis.overlap_tolerance = compute_overlap_tolerance(axis.values, axis.stored_type);
  if (axis.lower_bounds.empty()) {
    derive_bounds(axis);
  }
}

}  // namespace

void derive_bounds(Axis& axis) {
  const std::vector<double>& values = axis.values;
  const std::size_t last_index = values.size() - 1;
  const double first_spacing = last_index == 0 ? kSingleCellWidth : values[1] - values[0];
  const double last_spacing =
      last_index == 0 ? kSingleCellWidth : values[last_index] - values[last_index - 1];
  axis.lower_bounds = {values.front() - first_spacing / 2};
  axis.upper_bounds.clear();
  for (std::size_t index = 0; index < last_index; ++index) {
    const double midpoint = (values[index] + values[index + 1]) / 2;
    axis.upper_bounds.push_back(midpoint);
    axis.lower_bounds.push_back(midpoint);
  }
  axis.upper_bounds.push_back(values.back() + last_spacing / 2);
}

Axis make_absent_axis(std::string name) {
  return {.name = std::move(name), .is_dimension = false, .values = {0}};
}

Axis make_reduced_axis(const Axis& axis) {
  if (!axis.is_dimension) {
    return axis;
  }
  const double lower =
      std::ranges::min(axis.lower_bounds.empty() ? axis.values : axis.lower_bounds);
  const double upper =
      std::ranges::max(axis.upper_bounds.empty() ? axis.values : axis.upper_bounds);
  return {.name = axis.name,
          .is_dimension = false,
          .values = {(lower + upper) / 2},
          .lower_bounds = {lower},
          .upper_bounds = {upper},
          .attributes = axis.attributes};
}

Axis make_latitude_axis(Axis axis) {
  complete_horizontal_axis(axis, "lat", "latitude", "degrees_north");
  for (std::vector<double>* bounds : {&axis.lower_bounds, &axis.upper_bounds}) {
    for (double& bound : *bounds) {
      bound = std::clamp(bound, -90.0, 90.0);
    }
  }
  return axis;
}

Axis make_longitude_axis(Axis axis) {
  complete_horizontal_axis(axis, "lon", "longitude", "degrees_east");
  const double span = axis.upper_bounds.back() - axis.lower_bounds.front();
  axis.is_periodic =
      kFullCircle - span <= kMaxSeamGapFraction * span / static_cast<double>(axis.size());
  return axis;
}

double compute_overlap_tolerance(const std::vector<double>& stored_values, DataType stored_type) {
  double max_magnitude = std::numeric_limits<float>::min();
  for (const double value : stored_values) {
    max_magnitude = std::max(max_magnitude, std::abs(value));
  }
  const double epsilon = stored_type == DataType::float32 ? std::numeric_limits<float>::epsilon()
                                                          : std::numeric_limits<double>::epsilon();
  return std::ldexp(2 * epsilon, std::ilogb(max_magnitude));
}

double get_coordinate_tolerance(const Axis& axis, double cell_width) {
  // Coordinates whose decimal forms differ by exactly 1e-4 are distinct, however they round.
  constexpr double kMaxNoiseDegrees = 1e-4 - 1e-12;
  constexpr double kMaxNoiseFraction = 0.01;
  return std::max(axis.overlap_tolerance,
                  std::min(kMaxNoiseDegrees, kMaxNoiseFraction * cell_width));
}

double get_coordinate_tolerance(const Axis& axis) {
  double width = kFullCircle;
  for (std::size_t index = 0; index < axis.lower_bounds.size(); ++index) {
    width = std::min(width, axis.upper_bounds[index] - axis.lower_bounds[index]);
  }
  return get_coordinate_tolerance(axis, width);
}

}  // namespace nearcut
