#pragma once

// Moments of cells that are given as spans of rows. A span is often shorter than a few vectors, so
// the lanes of a region are kept apart until its time step ends.

#include <array>
#include <span>

#include "filters/select/polygon_raster.h"
#include "filters/statistics/moment_accumulator.h"

namespace nearcut {

/// The cells of a span go to the eight lanes in turn, whatever the vector length.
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

/// The part of one region in a buffer.
struct RegionPart {
  /// In row-major order. None precedes the buffer's rows.
  std::span<const RowSpan> spans;
  std::int32_t lanes_index = 0;
  /// The region's lanes are uninitialized.
  bool is_first = false;
};

/// Adds the valid cells of `parts` that lie in `buffer` to the lanes of their regions.
void accumulate_spans(const Buffer& buffer, const Column& column, std::span<const RegionPart> parts,
                      const SpanWeights& weights, bool has_deviations,
                      std::span<LaneMoments> lanes);

/// The result is valid only if its weight is positive.
[[nodiscard]] SampleTotal fold_lanes(const LaneMoments& lanes, bool has_deviations);

}  // namespace nearcut
