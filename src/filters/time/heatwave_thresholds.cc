#include "filters/time/heatwave_thresholds.h"

#include <algorithm>
#include <array>

#include "filters/common/deterministic_math.h"
#include "filters/statistics/percentile.h"

namespace nearcut {

void HeatwaveThresholds::allocate_scratch(DataType type, std::int64_t row_count, std::int64_t width,
                                          Arena& arena) {
  const std::int64_t sample_count = settings_.blocks.get_max_sample_count();
  row_count_ = row_count;
  width_ = width;
  samples_.allocate_samples(type, sample_count, row_count, width, arena);
  thresholds_ =
      arena.allocate_array<double>(get_day_count() * row_count * width + kCellsPerValidityWord);
  window_values_ = arena.allocate_array<double>(sample_count);
  selection_scratch_ = arena.allocate_array<double>(2 * sample_count);
}

void HeatwaveThresholds::reset_thresholds() { std::ranges::fill(thresholds_, kNan); }

void HeatwaveThresholds::add_baseline_rows(std::size_t range_index, std::int64_t step,
                                           IndexRange rows, const Column& column) {
  const auto ranges = settings_.blocks.get_step_ranges().subspan(range_index);
  const auto [steps, block_index] = ranges.front();
  samples_.store_rows(settings_.blocks.get_sample_index(block_index, step), rows, column);
  if (step + 1 < steps.end || rows.end < row_count_) {
    return;
  }
  const bool is_last_range = ranges.size() == 1;
  if (is_last_range || ranges[1].block_index != block_index) {
    compute_block_percentiles(block_index);
  }
  for (std::int64_t row = 0; is_last_range && row < row_count_; ++row) {
    for (std::int64_t x = 0; x < width_; ++x) {
      smooth_percentiles(row, x);
    }
  }
}

void HeatwaveThresholds::compute_block_percentiles(std::int64_t block_index) {
  const BaselineBlocks& blocks = settings_.blocks;
  const IndexRange days = blocks.get_block_days(block_index);
  std::array<IndexRange, kMaxCycleLength> windows;
  for (std::int64_t day = days.begin; day < days.end; ++day) {
    windows[day] = blocks.get_window_samples(block_index, {day, day + 1});
  }
  for (std::int64_t row = 0; row < row_count_; ++row) {
    samples_.visit_series(blocks.get_window_samples(block_index, days), row,
                          [&](std::int64_t x, std::span<double> series) {
                            for (std::int64_t day = days.begin; day < days.end; ++day) {
                              get_row(day, row)[x] =
                                  compute_window_percentile(series, windows[day]);
                            }
                          });
  }
}

double HeatwaveThresholds::compute_window_percentile(std::span<const double> series,
                                                     IndexRange samples) {
  const std::int64_t end = std::min(samples.end, std::ssize(series));
  std::size_t value_count =
      copy_valid_values(series.first(end).subspan(samples.begin), window_values_.data());
  value_count +=
      copy_valid_values(series.first(samples.end - end), window_values_.data() + value_count);
  return value_count == 0 ? kNan
                          : compute_percentile(window_values_.first(value_count),
                                               settings_.percentile, selection_scratch_);
}

void HeatwaveThresholds::smooth_percentiles(std::int64_t row, std::int64_t x) {
  const std::int64_t day_count = get_day_count();
  // Three copies of the year let the smoothing window pass its ends.
  std::array<double, std::size_t{3} * kMaxCycleLength> years{};
  double* percentiles = &years[day_count];
  for (std::int64_t day = 0; day < day_count; ++day) {
    percentiles[day - day_count] = percentiles[day + day_count] = percentiles[day] =
        get_row(day, row)[x];
  }
  // Averaging differences keeps a constant exact. A threshold that rounding had lowered would put
  // water at the freezing point into a permanent heatwave.
  std::array<double, kMaxCycleLength> sums{};
  std::array<double, kMaxCycleLength> counts{};
  const std::int64_t radius = settings_.smoothing_days / 2;
  for (std::int64_t offset = -radius; offset <= radius; ++offset) {
#pragma omp simd
    for (std::int64_t day = 0; day < day_count; ++day) {
      const double difference = percentiles[day + offset] - percentiles[day];
      sums[day] += std::isnan(difference) ? 0.0 : difference;
      counts[day] += std::isnan(difference) ? 0.0 : 1.0;
    }
  }
  for (std::int64_t day = 0; day < day_count; ++day) {
    get_row(day, row)[x] = percentiles[day] + sums[day] / counts[day];
  }
}

}  // namespace nearcut
