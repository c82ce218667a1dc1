#pragma once

#include <span>
#include <vector>

#include "base/json.h"
#include "grid/box.h"

// The bounds that the query of a named input takes from the enclosing query.

namespace nearcut {

/// Returns whether a box for `grid` can have bounds for `kind`.
[[nodiscard]] bool has_box_axis(const Grid& grid, AxisKind kind);

/// Returns the axes of `dataset_grid` for which the box of `query` has no bounds.
[[nodiscard]] std::vector<AxisKind> list_inheritable_axes(const Json& query,
                                                          const Grid& dataset_grid);

/// Adds the bounds that `box` has for `axes` to the box of `query`.
void inherit_bounds(const Box& box, std::span<const AxisKind> axes, Json& query);

}  // namespace nearcut
