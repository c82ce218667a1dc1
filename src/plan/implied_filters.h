#pragma once

#include "plan/bound_query.h"

// Passes that insert filters into a chain, or extend their output. Whether an inserted filter needs
// a stage may depend on the grid, and then shows when it is planned.

namespace nearcut {

/// Inserts a filter before each one with a halo that fills the gaps of its input grid with missing
/// cells, and one after it that removes them.
void insert_gap_padding(BoundQuery& bound);

/// Repeats each region mask after the later filters that can give values to cells in which all
/// their input is missing.
void insert_region_masks(BoundQuery& bound);

/// Sets BoundFilter::integrated_axes of each regrid whose coverage columns a later area or integral
/// needs. Returns ErrorCode::invalid_argument if masked cells would count towards one.
[[nodiscard]] Status request_coverage_columns(BoundQuery& bound);

}  // namespace nearcut
