#pragma once

#include <memory>

#include "filters/regrid/row_averager.h"
#include "stream/filter.h"

namespace nearcut {

/// Returns the plan of a filter that computes the weighted mean of the valid source cells of each
/// target cell. `output_schema` has the target axes, and still has the boundaries of the source.
[[nodiscard]] std::unique_ptr<FilterPlan> create_weighted_mean_plan(const Schema& input_schema,
                                                                    Schema output_schema,
                                                                    RegridWeights weights);

}  // namespace nearcut
