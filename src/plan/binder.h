#pragma once

#include "plan/bound_query.h"
#include "plan/query.h"

namespace nearcut {

/// Returns the definition of the filter `name`. It may read the member "version" of `parameters`.
using FilterResolver =
    std::function<Result<FilterDefinition>(const std::string& name, JsonObjectReader& parameters)>;

struct InputContext;

/// Parses the filters of `query`, and resolves their names forward over all variables of its
/// datasets and inputs. `bound` is empty before, and refers to the query's document and to
/// `context` afterwards.
[[nodiscard]] Status bind_query(const Query& query, const FilterResolver& resolve_filter,
                                const InputContext& context, BoundQuery& bound);

/// Gives the variables that `filter` has computed from the needed columns the ids that binding gave
/// them.
[[nodiscard]] Status restore_column_ids(const BoundQuery& bound, const BoundFilter& filter,
                                        std::vector<StreamVariable>& variables);

/// Sets BoundFilter::needed_columns, backward from the result.
void prune_columns(BoundQuery& bound);

}  // namespace nearcut
