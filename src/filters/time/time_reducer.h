#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "filters/statistics/statistic.h"
#include "filters/time/periods.h"
#include "stream/filter.h"

namespace nearcut {

/// Statistics of each cell over groups of time steps.
struct TimeReduction {
  /// The output has all statistics of the first of these input variables, then of the next.
  std::vector<std::size_t> variable_indices;
  std::vector<Statistic> statistics;
  TimeGroups groups;
  /// One element per group.
  std::vector<MinimumCoverage> coverages;
  /// Each is empty, or has one element per time step.
  std::vector<double> step_weights;
  std::vector<double> step_covariates;
  /// The input variable that is the covariate. Cells in which it is missing are skipped.
  std::optional<std::size_t> covariate_index;
};

/// `input_schema` must outlive the plan.
[[nodiscard]] std::unique_ptr<FilterPlan> create_time_reducer_plan(const Schema& input_schema,
                                                                   Schema output_schema,
                                                                   TimeReduction reduction);

}  // namespace nearcut
