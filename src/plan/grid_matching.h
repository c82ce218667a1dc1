#pragma once

#include <cstdint>
#include <vector>

#include "filters/time/cadence.h"

// Decides which cells of two grids are the same.

namespace nearcut {

/// A grid whose time steps are a range of a longer series, which determines their periods.
struct SeriesGrid {
  const Grid& grid;
  const Axis& time_series;
};

/// Returns ErrorCode::invalid_argument, stating the first difference, unless both grids have the
/// same cells.
[[nodiscard]] Status check_same_grid(const SeriesGrid& expected, const SeriesGrid& actual);

/// For each index of an axis of a stream, the index of the same cell of an input. It is 0
/// throughout for an axis that the input lacks.
struct GridMatch {
  /// In `time`, marks a month, season or calendar day that a climatology lacks.
  static constexpr std::int32_t kNoCell = -1;

  std::vector<std::int32_t> time;
  std::vector<std::int32_t> level;
  /// Does not decrease.
  std::vector<std::int32_t> lat;
  std::vector<std::int32_t> lon;
};

/// Finds the cells of `stream` in `input`, which may extend beyond it but may not be finer. Returns
/// ErrorCode::invalid_argument, stating the first cell that it lacks.
[[nodiscard]] Result<GridMatch> match_input_grid(const SeriesGrid& stream, const SeriesGrid& input);

}  // namespace nearcut
