#pragma once

#include <cstddef>
#include <vector>

#include "plan/chain_rules.h"

// Filters that the planner inserts into a chain.

namespace nearcut {

/// If `filters[index]` has a halo and `grid`, its input grid, has gaps, inserts a filter at `index`
/// that fills each gap with missing cells, and one after that filter that removes them.
void insert_gap_padding(std::vector<FilterRequest>& filters, std::size_t index, const Grid& grid);

/// Repeats each earlier `polygon` after `filters[index]`, for the variables to which that filter
/// can give values in cells where all its input is missing.
[[nodiscard]] Status insert_polygon_masks(std::vector<FilterRequest>& filters, std::size_t index,
                                          const Schema& input_schema, const Schema& output_schema);

}  // namespace nearcut
