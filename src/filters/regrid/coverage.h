#pragma once

#include <string>
#include <string_view>

#include "stream/schema.h"

// A conservative regrid gives a partly valid cell the mean of its valid part. So that a later area
// or integral counts only that part, the regrid can add a coverage column for each variable: the
// fraction of the cell's area that valid input covers.

namespace nearcut {

/// NetCDF and Zarr names cannot hold a slash.
inline constexpr std::string_view kCoverageSuffix = "/coverage";

/// Selected source cells can extend beyond the box. An axis that the integral reduces then has
/// further cells for these parts, and this auxiliary coordinate, which is 0 in them and 1
/// elsewhere.
inline constexpr std::string_view kInBoxCoordinateName = "/in_box";

[[nodiscard]] inline std::string get_coverage_name(const StreamVariable& variable) {
  return variable.name + std::string(kCoverageSuffix);
}

[[nodiscard]] inline bool is_coverage_column(const StreamVariable& variable) {
  return !variable.is_output && variable.name.ends_with(kCoverageSuffix);
}

}  // namespace nearcut
