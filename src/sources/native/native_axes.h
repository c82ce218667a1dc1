#pragma once

#include "sources/cf/dimensions.h"

// Recognizes a native grid by attributes and dimensions. It reads no two-dimensional array.

namespace nearcut {

/// The indices of the dimensions of the rows and of the columns of `field`.
using NativeDimensions = std::array<std::size_t, 2>;

/// Returns nothing unless two-dimensional positions or a projection locate the cells of `field`.
[[nodiscard]] std::optional<NativeDimensions> find_native_dimensions(const ArraySource& source,
                                                                     const SourceArray& field);

/// Without a result of find_native_dimensions(), the last two dimensions are the rows and columns.
[[nodiscard]] NativeArrays collect_native_arrays(const ArraySource& source,
                                                 const SourceArray& field);

/// Returns whether `array` holds positions, their bounds, or the areas of another array's cells.
[[nodiscard]] bool describes_cells(const ArraySource& source, const SourceArray& array);

/// Returns the axes y and x of `field`, without a geometry. One without a usable coordinate counts
/// from 0.
[[nodiscard]] Result<std::array<CfAxis, 2>> read_native_axes(const ArraySource& source,
                                                             const SourceArray& field,
                                                             const NativeArrays& arrays,
                                                             std::vector<std::string>& warnings);

}  // namespace nearcut
