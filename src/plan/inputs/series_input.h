#pragma once

#include <string>

#include "base/json.h"
#include "plan/inputs/planned_input.h"

namespace nearcut {

/// Returns whether the `definition` of a named input is a series, and not a query.
[[nodiscard]] bool is_series_definition(const Json& definition);

/// Reads a series such as {"time": [...], "values": [...]}, whose dates are in `calendar`.
[[nodiscard]] Result<PlannedInput> parse_series_input(const std::string& name,
                                                      const Json& definition, Calendar calendar);

}  // namespace nearcut
