#pragma once

// The canonical order of a spatial reduction. The cells of one stored tile are a leaf, and leaves
// merge in the MergeTree of their row-major indices, whether or not each has a task of its own.

#include <cstdint>
#include <memory>
#include <vector>

#include "stream/filter.h"

namespace nearcut {

/// Returns a plan that runs the mergeable `reducer` on one tile after the other, and merges their
/// partials as tasks would. The edges of an axis that `reducer` does not merge are empty.
[[nodiscard]] std::shared_ptr<const FilterPlan> create_tile_leaf_plan(
    std::shared_ptr<const FilterPlan> reducer, std::vector<std::int64_t> lat_edges,
    std::vector<std::int64_t> lon_edges);

/// Returns the reducer of such a plan, or any other `plan` itself.
[[nodiscard]] std::shared_ptr<const FilterPlan> unwrap_tile_leaf_plan(
    std::shared_ptr<const FilterPlan> plan);

}  // namespace nearcut
