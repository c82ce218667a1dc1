#pragma once

#include <string_view>

#include "base/json.h"

namespace nearcut {

/// Converts CSV `text` to an object with the lists "lat", "lon" and, if `has_time`, "time". The
/// header is the first line that names those columns. An error names the line and the value.
[[nodiscard]] Result<Json> parse_position_file(std::string_view text, bool has_time);

}  // namespace nearcut
