#pragma once

#include <cstdint>
#include <span>

#include "filters/statistics/sample_store.h"
#include "filters/time/baseline_blocks.h"

namespace nearcut {

struct ThresholdSettings {
  double percentile = 90;
  /// Is odd.
  std::int64_t smoothing_days = 1;
  BaselineBlocks blocks;
};

/// A percentile of the baseline for each calendar day and each cell of a block of rows.
class HeatwaveThresholds {
 public:
  explicit HeatwaveThresholds(const ThresholdSettings& settings) : settings_(settings) {}

  void allocate_scratch(DataType type, std::int64_t row_count, std::int64_t width, Arena& arena);

  void reset_thresholds();

  /// The calls cover BaselineBlocks::get_step_ranges() in order. The last one completes the
  /// thresholds.
  void add_baseline_rows(std::size_t range_index, std::int64_t step, IndexRange rows,
                         const Column& column);

  /// Returns the thresholds of one row, with NaN for cells without one. The memory is readable up
  /// to the row stride.
  [[nodiscard]] std::span<double> get_row(std::int64_t calendar_day, std::int64_t row) const {
    return thresholds_.subspan((row * get_day_count() + calendar_day) * width_, width_);
  }

 private:
  [[nodiscard]] std::int64_t get_day_count() const { return settings_.blocks.get_day_count(); }
  void compute_block_percentiles(std::int64_t block_index);
  double compute_window_percentile(std::span<const double> series, IndexRange samples);
  void smooth_percentiles(std::int64_t row, std::int64_t x);

  const ThresholdSettings& settings_;
  std::int64_t row_count_ = 0;
  std::int64_t width_ = 0;
  SampleStore samples_;
  std::span<double> thresholds_;
  std::span<double> window_values_;
  std::span<double> selection_scratch_;
};

}  // namespace nearcut
