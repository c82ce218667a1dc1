#pragma once

// Statistics of sliding windows of calendar days, for kTransposedCellCount cells at a time. Each
// cell has a lane of the vectors, and sorting networks take the place of a selection, whose
// branches and data movement would differ between cells (journal/design/heatwave-thresholds.md).

#include <span>

#include "filters/statistics/sample_transposition.h"

namespace nearcut {

/// The values of adjacent cells for consecutive days.
struct DayRows {
  double* values = nullptr;
  /// The distance between days, in elements.
  std::int64_t day_stride = 0;
  /// At most kTransposedCellCount, which are readable in any case.
  std::int64_t cell_count = 0;
};

struct WindowSettings {
  double percentile = 0;
  std::int64_t window_days = 1;
  /// The most samples in one window, and in one SampleBlock.
  std::int64_t max_window_sample_count = 0;
  std::int64_t max_sample_count = 0;

  /// Samples are multiplied by this, so that the percentile lies among the largest ones.
  [[nodiscard]] double get_sign() const { return percentile < 50 ? -1 : 1; }
  /// Returns how many of those are kept: a power of two.
  [[nodiscard]] std::size_t get_list_size() const;
  [[nodiscard]] std::size_t get_scratch_size() const;
};

/// Window i has the samples from day_offsets[i] to day_offsets[i + window_days], modulo their
/// number. Writes its percentile, and its mean unless `means` has no values, or nothing for a cell
/// without valid samples. `scratch` is aligned to 64 bytes.
void compute_window_statistics(const SampleBlock& samples,
                               std::span<const std::int64_t> day_offsets,
                               const WindowSettings& settings, DayRows percentiles, DayRows means,
                               std::span<double> scratch);

/// Replaces each value of a cycle of days by the mean of those within `radius` that are not NaN.
/// NaN stays. Requires radius <= day_count <= kMaxCycleLength.
void smooth_days(DayRows rows, std::int64_t day_count, std::int64_t radius);

}  // namespace nearcut
