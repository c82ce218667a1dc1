#pragma once

#include <span>
#include <vector>

#include "grid/grid.h"
#include "grid/region.h"

namespace nearcut {

/// The weight of cell (row, x) is lat[row] * lon[x]: its area in square kilometres, or 1.
struct CellWeights {
  CellWeights(const Grid& grid, bool uses_area);

  /// Returns the factors of the cells `columns`, followed by readable padding.
  [[nodiscard]] const double* get_row_factors(IndexRange columns) const {
    return &lon[columns.begin];
  }

  bool is_area;
  std::vector<double> lat;
  std::vector<double> lon;
};

}  // namespace nearcut
