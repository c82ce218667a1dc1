#pragma once

#include <cstdint>
#include <span>

#include "filters/statistics/sample_store.h"
#include "filters/time/periods.h"

namespace nearcut {

struct ThresholdSettings {
  double percentile = 90;
  /// Both are odd.
  std::int64_t window_days = 1;
  std::int64_t smoothing_days = 1;
  /// The steps of the baseline, counted from its first, with a group for every calendar day.
  TimeGroups calendar_days;
};

/// A percentile of the baseline for each calendar day and each cell of a block of rows.
class HeatwaveThresholds {
 public:
  explicit HeatwaveThresholds(const ThresholdSettings& settings) : settings_(settings) {}

  void allocate_scratch(DataType type, std::int64_t row_count, std::int64_t width, Arena& arena);

  void store_baseline_rows(std::int64_t baseline_step, IndexRange rows, const Column& column) {
    samples_.store_rows(settings_.calendar_days.get_rank(baseline_step), rows, column);
  }

  /// Requires the whole baseline to be stored.
  void compute_thresholds();

  /// Returns the thresholds of one row, with NaN for cells without one.
  [[nodiscard]] std::span<double> get_row(std::int64_t calendar_day, std::int64_t row) const {
    return thresholds_.subspan((row * get_day_count() + calendar_day) * width_, width_);
  }

 private:
  [[nodiscard]] std::int64_t get_day_count() const {
    return settings_.calendar_days.get_group_count();
  }
  double compute_window_percentile(std::span<const double> series, std::int64_t calendar_day);
  void compute_cell_thresholds(std::span<const double> series, std::int64_t row, std::int64_t x);

  const ThresholdSettings& settings_;
  std::int64_t row_count_ = 0;
  std::int64_t width_ = 0;
  SampleStore samples_;
  std::span<double> thresholds_;
  std::span<double> window_values_;
  std::span<double> selection_scratch_;
};

}  // namespace nearcut
