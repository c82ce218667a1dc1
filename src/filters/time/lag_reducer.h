#pragma once

#include <memory>
#include <vector>

#include "filters/time/time_reducer.h"

namespace nearcut {

/// Statistics of the pairs of a variable at position p + lag and its covariate at position p.
struct LagReduction {
  /// Has one variable, a covariate and one group. A pair has the weight of the variable's step.
  TimeReduction reduction;
  /// One per step of the output, in ascending order.
  std::vector<std::int64_t> lags;
  /// The result of compute_step_positions(), with no gap shortened to the length of a lag.
  std::vector<std::int64_t> positions;
};

/// A task reads the whole series of its cells, since the partials of several lags would be larger
/// than the input of a run. `input_schema` must outlive the plan.
[[nodiscard]] std::unique_ptr<FilterPlan> create_lag_reducer_plan(const Schema& input_schema,
                                                                  Schema output_schema,
                                                                  LagReduction lag_reduction);

}  // namespace nearcut
