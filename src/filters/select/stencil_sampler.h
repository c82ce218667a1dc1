#pragma once

#include <memory>
#include <vector>

#include "filters/select/stencil.h"
#include "filters/statistics/statistic.h"
#include "stream/filter.h"

namespace nearcut {

struct StencilSampling {
  std::vector<Stencil> stencils;
  /// Whether the stencils select time steps and levels. Otherwise the output keeps these axes.
  bool has_times = false;
  bool has_levels = false;
  /// The output has each of them for the first input variable, then for the next. Without any, it
  /// has the weighted sum of each variable, which is missing if one of its cells is.
  std::vector<Statistic> statistics;
};

/// Returns the memory that `plan` keeps for its positions, or 0 if it is no stencil sampler.
[[nodiscard]] std::size_t get_stencil_table_bytes(const FilterPlan& plan);

/// Returns the plan of a filter whose last axis, `point_axis`, has a value for each stencil.
/// `schema` has the output variables, and the grid and the boundaries of the input.
[[nodiscard]] std::unique_ptr<FilterPlan> create_stencil_sampler_plan(Schema schema,
                                                                      Axis point_axis,
                                                                      StencilSampling sampling);

}  // namespace nearcut
