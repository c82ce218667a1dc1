#pragma once

#include <optional>
#include <string_view>

#include "stream/schema.h"

// A conservative regrid gives a partly valid cell the mean of its valid part. So that a later area
// or integral counts only that part, the regrid can add a coverage column for each variable: the
// fraction of the cell's area that valid input covers.

namespace nearcut {

/// Selected source cells can extend beyond the box. An axis that the integral reduces then has
/// further cells for these parts, and this auxiliary coordinate, which is 0 in them and 1
/// elsewhere. NetCDF and Zarr names cannot hold a slash.
inline constexpr std::string_view kInBoxCoordinateName = "/in_box";

/// Returns the index of the coverage column of `variable`.
[[nodiscard]] inline std::optional<std::size_t> find_coverage_column(
    const Schema& schema, const StreamVariable& variable) {
  for (std::size_t index = 0; index < schema.variables.size(); ++index) {
    const StreamVariable& column = schema.variables[index];
    if (column.role == ColumnRole::coverage &&
        column.lineage.coverage_key == variable.lineage.coverage_key) {
      return index;
    }
  }
  return std::nullopt;
}

}  // namespace nearcut
