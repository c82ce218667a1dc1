#pragma once

#include "plan/query_plan.h"

namespace nearcut {

/// Passes the conditions of the masks that precede all combining of cells to the readers: at most
/// one constraint per stored variable, which holds in each cell that all these masks keep.
void push_down_predicates(QueryPlan& plan);

}  // namespace nearcut
