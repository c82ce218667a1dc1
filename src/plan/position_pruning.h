#pragma once

#include "plan/query_plan.h"

namespace nearcut {

/// Lowers the selected bytes, the stream bytes and the segment count of `plan` to the cells that
/// its filters of positions request, so that a query costs the same with and without a box.
void discount_unselected_cells(QueryPlan& plan);

}  // namespace nearcut
