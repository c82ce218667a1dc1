#pragma once

#include <string_view>
#include <vector>

#include "base/json.h"
#include "grid/calendar.h"

// The required parameters that have one element per position. Each is a JSON array, or a packed
// array {"dtype": ..., "base64": ...} of little-endian values, which is several times faster to
// write and to parse.

namespace nearcut {

/// Returns ErrorCode::invalid_argument unless `lat` and `lon` are in the range of degrees.
[[nodiscard]] Status check_position(double lat, double lon);

/// The packed type is "float64".
[[nodiscard]] std::vector<double> read_coordinate_array(JsonObjectReader& parameters,
                                                        std::string_view key);

/// Returns the time values at which the dates begin. The packed type is "datetime64[us]".
[[nodiscard]] std::vector<double> read_time_array(JsonObjectReader& parameters,
                                                  std::string_view key, Calendar calendar);

}  // namespace nearcut
