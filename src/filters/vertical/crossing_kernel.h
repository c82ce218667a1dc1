#pragma once

#include <span>

#include "filters/common/columns.h"

namespace nearcut {

/// The search of some cells for the first level at which their values reach a threshold. All arrays
/// have the layout of a column.
struct CrossingSearch {
  /// Subtracted from the values. NaN in a cell whose search has ended.
  std::span<double> references;
  /// The differences at the previous level, or NaN before the first valid one.
  std::span<double> differences;
  /// NaN until a crossing is found.
  std::span<double> levels;
};

struct CrossingStep {
  double previous_level = 0;
  double level = 0;
  /// A difference crosses when it reaches one of these from between them. If both are 0, it
  /// crosses when it reaches 0 from either side.
  double lower_threshold = 0;
  double upper_threshold = 0;
};

/// `values` has NaN in missing cells, which end a search that has begun. Returns whether any search
/// continues.
[[nodiscard]] bool advance_crossing_search(const CrossingSearch& search, const double* values,
                                           const CrossingStep& step);

}  // namespace nearcut
