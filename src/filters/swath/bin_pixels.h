#pragma once

#include "filters/swath/pixel_periods.h"

namespace nearcut {

struct BinningParameters {
  PixelPeriod period = PixelPeriod::day;
  /// Adds `NAME_count` after each variable.
  bool has_counts = false;
  /// Returns the target grid for the single cell of `source`, and writes it to the normal forms.
  std::function<Result<Grid>(const Grid& source, const FilterArguments&)> make_target_grid;
};

/// Returns the filter `regrid` for pixels: the mean of those centred in each cell and period.
[[nodiscard]] LogicalFilter make_binning_filter(BinningParameters parameters);

}  // namespace nearcut
