#pragma once

#include "plan/query_plan.h"

// Widens the box that a named input inherits, so that the cells which the enclosing query joins
// have the values that they would have without that box.

namespace nearcut {

struct CoveringBox {
  Box box;
  /// If set, replaces the default baseline of the input, which must not grow with `box`.
  std::optional<DateBounds> baseline;
};

/// Returns `box` with bounds that select each stored cell from which the stages of `input` compute
/// the cells of `stream`. `input` is a plan for any box, without CoveringBox::baseline. If it lacks
/// periods which the result reaches, a plan for the result may give a wider one.
///
/// Unless `widens_all_axes`, bounds stay where no stage combines cells.
[[nodiscard]] Result<CoveringBox> compute_covering_box(const Box& box, const Grid& stream,
                                                       const QueryPlan& input,
                                                       bool widens_all_axes);

}  // namespace nearcut
