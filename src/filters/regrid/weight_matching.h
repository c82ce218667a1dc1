#pragma once

#include <optional>

#include "filters/regrid/weighted_mean.h"
#include "stream/matchable_plan.h"

namespace nearcut {

/// Implements FilterPlan::match_output(). Two target cells match if they have the same source
/// cells, weights and thresholds, which excludes a cell that the edge of only one box cuts.
[[nodiscard]] std::optional<StreamMatch> match_target_cells(const RegridWeights& weights,
                                                            const Region& region,
                                                            const RegridWeights& other_weights,
                                                            const Region& other_region,
                                                            const StreamMatch& input_match);

}  // namespace nearcut
