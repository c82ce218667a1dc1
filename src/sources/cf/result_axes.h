#pragma once

#include <optional>
#include <string_view>

#include "sources/cf/cf_file.h"
#include "sources/cf/dimensions.h"

// The axes of nearcut's own output files, which need not be time, latitude and longitude.

namespace nearcut {

[[nodiscard]] bool is_result_file(const ArraySource& source);

/// Selects the data variables of a result file whose grid select_gridded_arrays() cannot describe,
/// and gives those without dimensions one of size 1. Returns nothing for any other source.
[[nodiscard]] Result<std::optional<GriddedArrays>> select_result_arrays(ArraySource& source,
                                                                        const CfOptions& options);

/// Sets the calendar and the axes of `file` from the result of select_result_arrays().
[[nodiscard]] Status read_result_axes(const ArraySource& source, const GriddedArrays& gridded,
                                      const SourceProfile& profile, CfFile& file);

}  // namespace nearcut
