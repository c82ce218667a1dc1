#pragma once

#include "plan/bound_query.h"

// Rules on the order of filters, which no filter can check by itself. They apply to the needed
// columns. Each returns ErrorCode::invalid_argument for a chain that breaks it.

namespace nearcut {

[[nodiscard]] tl::unexpected<Error> make_flag_order_error(const BoundFilter& reader,
                                                          std::string_view flag_name,
                                                          const BoundFilter& averaging);

/// Requires that no expression reads an average of a stored flag variable.
[[nodiscard]] Status check_flag_order(const BoundQuery& bound);

/// Requires that no filter averages a compass direction.
[[nodiscard]] Status check_averaged_directions(const BoundQuery& bound);

/// Shows LogicalFilter::check_later_operands() of `filter`, which is planned, the operands of each
/// later filter.
[[nodiscard]] Status check_later_operands(const BoundQuery& bound,
                                          std::list<BoundFilter>::const_iterator filter);

}  // namespace nearcut
