#pragma once

#include <optional>
#include <vector>

#include "filters/geometry/sphere.h"
#include "sources/native/cell_array.h"

namespace nearcut {

/// The centres of the cells of a native grid, in degrees.
struct CellPositions {
  std::int64_t row_count = 0;
  std::int64_t column_count = 0;
  /// Both are NaN for a cell without a position.
  CellArray lat;
  CellArray lon;

  /// Reads NativeArrays::lat and NativeArrays::lon. Ocean models give the cells of unused
  /// subdomains one position, such as 0, 0. These have none in the result.
  [[nodiscard]] static Result<CellPositions> read(const NativeArrays& arrays,
                                                  const std::array<const CfAxis*, 2>& axes);

  /// Returns nothing for a cell outside the grid or without a position.
  [[nodiscard]] std::optional<Vector3> find_centre(std::int64_t row, std::int64_t column) const;

  /// Returns the first corner of a cell, which may be one past the last: the mean of the four
  /// centres around it, or else an extrapolation from four adjacent ones.
  [[nodiscard]] std::optional<Vector3> derive_vertex(std::int64_t row, std::int64_t column) const;
};

/// Returns the ascending row-major indices of the cells that repeat another one, as the halo of a
/// periodic grid and the fold of a tripolar one do. Of equal cells, the innermost is not listed.
/// Only cells near the border are compared. `find_centre` is like that of CellPositions.
[[nodiscard]] std::vector<std::int64_t> find_repeated_cells(
    std::int64_t row_count, std::int64_t column_count,
    const std::function<std::optional<Vector3>(std::int64_t row, std::int64_t column)>&
        find_centre);

}  // namespace nearcut
