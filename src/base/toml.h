#pragma once

#include <string_view>

#include "base/json.h"
#include "base/result.h"

namespace nearcut {

/// Converts a TOML document to JSON, for a JsonObjectReader. `description` names it in errors.
[[nodiscard]] Result<Json> parse_toml(std::string_view text, std::string_view description);

}  // namespace nearcut
