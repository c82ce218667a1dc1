#pragma once

#include <string_view>

#include "base/json.h"

namespace nearcut {

/// Converts CSV `text` to an object with the lists "lat", "lon" and, if `has_time`, "time". The
/// header is the first line that names those columns. An error names the line and the value.
/// `column_names` is empty, or such as "time=Fix,lat=Y,lon=X", which gives those headings their
/// meaning instead of any others.
[[nodiscard]] Result<Json> parse_position_file(std::string_view text, bool has_time,
                                               std::string_view column_names = "");

}  // namespace nearcut
