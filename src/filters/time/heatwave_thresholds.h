#pragma once

#include <cstdint>
#include <span>

#include "filters/statistics/sample_store.h"
#include "filters/time/baseline_blocks.h"
#include "filters/time/window_statistics.h"

namespace nearcut {

struct ThresholdSettings {
  double percentile = 90;
  /// Is odd.
  std::int64_t smoothing_days = 1;
  BaselineBlocks blocks;
  bool has_climatology = false;

  [[nodiscard]] std::size_t get_field_count() const { return has_climatology ? 2 : 1; }
};

/// The indices of the fields. The climatology is the mean of the values that give the percentile.
inline constexpr std::size_t kThresholdField = 0;
inline constexpr std::size_t kClimatologyField = 1;

/// The fields of the baseline for each calendar day and each cell of a block of rows.
class HeatwaveThresholds {
 public:
  explicit HeatwaveThresholds(const ThresholdSettings& settings) : settings_(settings) {}

  void allocate_scratch(DataType type, std::int64_t row_count, std::int64_t width, Arena& arena);

  void reset_thresholds();

  /// The calls cover BaselineBlocks::get_step_ranges() in order. The last one completes the
  /// thresholds.
  void add_baseline_rows(std::size_t range_index, std::int64_t step, IndexRange rows,
                         const Column& column);

  /// Returns one row of a field, with NaN for cells without a value. The memory is readable up
  /// to the row stride.
  [[nodiscard]] std::span<double> get_row(std::size_t field_index, std::int64_t calendar_day,
                                          std::int64_t row) const {
    return thresholds_.subspan(
        ((field_index * get_day_count() + calendar_day) * row_count_ + row) * width_, width_);
  }

 private:
  [[nodiscard]] std::int64_t get_day_count() const { return settings_.blocks.get_day_count(); }
  [[nodiscard]] WindowSettings get_window_settings() const;
  [[nodiscard]] DayRows get_day_rows(std::size_t field_index, std::int64_t first_day,
                                     std::int64_t row, std::int64_t first_x) const;
  void compute_block_fields(std::int64_t block_index);

  const ThresholdSettings& settings_;
  std::int64_t row_count_ = 0;
  std::int64_t width_ = 0;
  SampleStore samples_;
  std::span<double> thresholds_;
  std::span<double> window_scratch_;
};

}  // namespace nearcut
