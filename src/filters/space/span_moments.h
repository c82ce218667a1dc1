#pragma once

// Moments of cells that are given as spans of rows. A span is often shorter than a few vectors, so
// the lanes of a region are kept apart until its time step ends.

#include <array>
#include <span>

#include "filters/select/polygon_raster.h"
#include "filters/statistics/moment_accumulator.h"

namespace nearcut {

/// Column x of a buffer goes to lane x % 8, whatever the vector length.
struct alignas(64) LaneMoments {
  static constexpr std::size_t kLaneCount = 8;
  using Lanes = std::array<double, kLaneCount>;

  Lanes weights;
  Lanes sums;
  Lanes minima;
  Lanes maxima;
  /// The state of Welford's algorithm, if it is needed.
  Lanes running_means;
  Lanes squared_deviations;
  std::int32_t count;
};

/// The weight of a cell is row_factors[lat_index] * cell_factors[row * cell_row_stride + x], where
/// `row` and `x` count from the first cell of the buffer.
struct SpanWeights {
  const double* row_factors = nullptr;
  const double* cell_factors = nullptr;
  std::int64_t cell_row_stride = 0;
};

void reset_lanes(LaneMoments& lanes);

/// Adds the valid cells of `spans` that lie in `buffer`. `spans` are in row-major order, and none
/// precedes the buffer's rows.
void accumulate_spans(const Buffer& buffer, const Column& column, std::span<const RowSpan> spans,
                      const SpanWeights& weights, bool has_deviations, LaneMoments& lanes);

/// The result is valid only if its weight is positive.
[[nodiscard]] SampleTotal fold_lanes(const LaneMoments& lanes);

}  // namespace nearcut
