#pragma once

#include <span>
#include <string>
#include <vector>

#include "sources/cf/cf_file.h"

// The extent of the cells of a latitude or longitude axis.

namespace nearcut {

/// A few float32 ulp at 360 degrees.
inline constexpr double kAngleTolerance = 1e-4;

/// Gives the sorted `result` the bounds that `profile` states for "lat" or "lon". It is left
/// without any if its cells end at the midpoints.
void choose_cell_edges(const SourceProfile& profile, const std::string& axis_name, CfAxis& result,
                       std::vector<std::string>& warnings);

/// Returns the number of neighbouring cells of `axis` that neither adjoin nor nearly adjoin.
[[nodiscard]] std::int64_t count_detached_cells(const Axis& axis);

/// Returns the indices of the sorted `values` that are followed by an abruptly larger distance.
[[nodiscard]] std::vector<std::size_t> list_spacing_gaps(std::span<const double> values);

/// Sets the bounds of CellEdges::spacing.
void derive_bounds_from_spacing(Axis& axis);

}  // namespace nearcut
