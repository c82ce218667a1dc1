#pragma once

#include <string_view>

#include "base/json.h"
#include "output/point_columns.h"

namespace nearcut {

/// Converts CSV `text` to an object with the lists "lat", "lon" and, if `has_time`, "time". The
/// header is the first line that names those columns. An error names the line and the value.
/// `column_names` is empty, or such as "time=Fix,lat=Y,lon=X", which gives those headings their
/// meaning instead of any others. Only there can a column be named as the list "level".
/// `point_columns` receives all columns, if some are not those of the positions.
[[nodiscard]] Result<Json> parse_position_file(std::string_view text, bool has_time,
                                               std::string_view column_names = "",
                                               PointColumns* point_columns = nullptr);

}  // namespace nearcut
