#pragma once

#include "base/json.h"
#include "stream/filter.h"

namespace nearcut {

/// Reads the parameter "axes" of the filter `reduce_space`.
[[nodiscard]] MergeAxes read_reduced_axes(JsonObjectReader& parameters);

}  // namespace nearcut
