#pragma once

#include <string_view>

#include "base/json.h"

namespace nearcut {

/// Converts CSV `text` to the series of a named input, such as {"time": [...], "values": [...]}.
/// The first column is the coordinate, or the first two or three are year, month and day. One
/// further column has the values. An error names the line and the field.
[[nodiscard]] Result<Json> parse_series_file(std::string_view text);

}  // namespace nearcut
