#pragma once

#include <optional>

#include "sources/cf/cf_file.h"
#include "sources/profile/open_question.h"

// Tools that shift, select or subsample an axis keep its bounds, or leave gaps without any.

namespace nearcut {

/// Asks about bounds that date a step otherwise than its time does.
[[nodiscard]] std::optional<OpenQuestion> check_time_bounds(Calendar calendar, const CfAxis& time);

/// Asks about a gap in a latitude or longitude axis without bounds, and about bounds of which many
/// do not adjoin.
[[nodiscard]] std::optional<OpenQuestion> check_cell_edges(const CfAxis& horizontal);

}  // namespace nearcut
