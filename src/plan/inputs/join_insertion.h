#pragma once

#include "plan/bound_query.h"
#include "plan/inputs/named_input.h"
#include "plan/query.h"

namespace nearcut {

/// Binds the named inputs of `query`. Before each filter of `bound` that mentions one, or a
/// coordinate, it inserts a filter that adds those columns. `context` must outlive `bound`.
[[nodiscard]] Status insert_joins(const Query& query, const InputContext& context,
                                  BoundQuery& bound);

}  // namespace nearcut
