#pragma once

#include <string>
#include <vector>

#include "grid/grid.h"

namespace nearcut {

/// Returns an axis that is no dimension, with the single value 0.
[[nodiscard]] Axis make_absent_axis(std::string name);

/// Returns an axis that is no dimension, with one cell that spans all cells of `axis`.
[[nodiscard]] Axis make_reduced_axis(const Axis& axis);

/// Sets the bounds to the midpoints between the centres, extended by half a spacing at both ends.
void derive_bounds(Axis& axis);

/// Each function completes `axis`, of which only `values` (increasing, not empty) is required:
/// it sets the name, CF attributes and `overlap_tolerance`. Absent bounds become the midpoints
/// between centres, extended by half a spacing at both ends; a single cell is 0.01 degrees wide.
///
/// Latitude bounds are clipped at the poles. A longitude axis gets `is_periodic`.
[[nodiscard]] Axis make_latitude_axis(Axis axis);
[[nodiscard]] Axis make_longitude_axis(Axis axis);

/// Returns 2 ulp of the largest magnitude among `stored_values`.
[[nodiscard]] double compute_overlap_tolerance(const std::vector<double>& stored_values,
                                               DataType stored_type);

/// Returns the distance in degrees below which two latitudes or longitudes are equal: 1e-4 or 1% of
/// `cell_width`, whichever is less, but at least 2 ulp of the largest stored coordinate of `axis`.
[[nodiscard]] double get_coordinate_tolerance(const Axis& axis, double cell_width);

/// Returns the tolerance for the narrowest cell of `axis`.
[[nodiscard]] double get_coordinate_tolerance(const Axis& axis);

}  // namespace nearcut
