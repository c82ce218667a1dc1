#pragma once

#include "plan/bound_query.h"

namespace nearcut {

/// Inserts what a query on a native grid implies: a mask of the cells of its rectangle that lie
/// outside its box and, before each spatial reducer, a mask of repeated cells and the cells' areas.
/// Precedes insert_region_masks(), which repeats the first mask.
void insert_geometry_filters(BoundQuery& bound);

}  // namespace nearcut
