#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "stream/filter.h"

namespace nearcut {

/// The weight of a cell is the product of a factor of its row and one of its own: its area in
/// square kilometres, or 1.
struct CellWeights {
  CellWeights(const Schema& input, bool uses_area);

  /// Returns the factors of the cells of one row of `input`, followed by readable padding.
  [[nodiscard]] const double* get_row_factors(const Buffer& input, std::int64_t lat_index) const {
    return area_column ? static_cast<const double*>(input.columns[*area_column].values) +
                             (lat_index - input.lat.begin) * input.get_row_stride()
                       : &lon[input.lon.begin];
  }

  bool is_area;
  std::vector<double> lat;
  std::vector<double> lon;
  /// Replaces `lon` on a native grid.
  std::optional<std::size_t> area_column;
};

/// Plans the stage that precedes a filter with FilterTraits::weights_by_area on a native grid. It
/// appends a column of areas with ColumnRole::coverage. Unlike a reducer, it knows the region of
/// its task, so it decodes the areas once for all time steps.
[[nodiscard]] std::unique_ptr<FilterPlan> create_area_column_plan(Schema schema);

}  // namespace nearcut
