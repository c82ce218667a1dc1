#pragma once

#include <cstdint>

#include "filters/common/columns.h"

namespace nearcut {

/// The inputs of one output row. Element 0 of each array belongs to the first output cell, and all
/// arrays are readable up to the row stride.
struct GradientRow {
  std::int64_t width = 0;
  /// Decoded values, with NaN in missing cells. `centre` has one more element at each end. `south`
  /// or `north` equals `centre` at an edge.
  const double* south = nullptr;
  const double* centre = nullptr;
  const double* north = nullptr;
  /// Bitmaps of the cells that have such a neighbour. Other cells use their own value.
  const std::uint64_t* has_western_neighbour = nullptr;
  const std::uint64_t* has_eastern_neighbour = nullptr;
  /// The reciprocal of the degrees of longitude between the two neighbours; NaN in the padding.
  const double* inverse_zonal_degrees = nullptr;
  double zonal_degrees_per_kilometre = 0;
  double inverse_meridional_kilometres = 0;
};

enum class GradientPart : std::uint8_t { magnitude, east, north };

/// Writes one row of float64 values. One that is not finite is missing.
void compute_gradient_row(const GradientRow& row, GradientPart part, MutableColumn output);

}  // namespace nearcut
