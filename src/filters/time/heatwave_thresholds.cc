#include "filters/time/heatwave_thresholds.h"

#include <algorithm>
#include <array>

#include "filters/common/deterministic_math.h"
#include "filters/statistics/percentile.h"

namespace nearcut {
namespace {

/// Averaging differences keeps a constant exact.
double compute_mean(std::span<const double> values) {
  std::array<double, 4> sums{};
  for (std::size_t index = 0; index < values.size(); ++index) {
    sums[index % sums.size()] += values[index] - values.front();
  }
  return values.front() +
         (sums[0] + sums[1] + sums[2] + sums[3]) / static_cast<double>(values.size());
}

}  // namespace

void HeatwaveThresholds::allocate_scratch(DataType type, std::int64_t row_count, std::int64_t width,
                                          Arena& arena) {
  const std::int64_t sample_count = settings_.blocks.get_max_sample_count();
  row_count_ = row_count;
  width_ = width;
  samples_.allocate_samples(type, sample_count, row_count, width, arena);
  thresholds_ = arena.allocate_array<double>(
      settings_.get_field_count() * get_day_count() * row_count * width + kCellsPerValidityWord);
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
      for (std::size_t field = 0; field < settings_.get_field_count(); ++field) {
        smooth_field(field, row, x);
      }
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
                              const auto values = collect_window_values(series, windows[day]);
                              if (values.empty()) {
                                continue;
                              }
                              get_row(kThresholdField, day, row)[x] = compute_percentile(
                                  values, settings_.percentile, selection_scratch_);
                              if (settings_.has_climatology) {
                                get_row(kClimatologyField, day, row)[x] = compute_mean(values);
                              }
                            }
                          });
  }
}

std::span<const double> HeatwaveThresholds::collect_window_values(std::span<const double> series,
                                                                  IndexRange samples) {
  const std::int64_t end = std::min(samples.end, std::ssize(series));
  std::size_t value_count =
      copy_valid_values(series.first(end).subspan(samples.begin), window_values_.data());
  value_count +=
      copy_valid_values(series.first(samples.end - end), window_values_.data() + value_count);
  return window_values_.first(value_count);
}

void HeatwaveThresholds::smooth_field(std::size_t field_index, std::int64_t row, std::int64_t x) {
  const std::int64_t day_count = get_day_count();
  // Three copies of the year let the smoothing window pass its ends.
  std::array<double, std::size_t{3} * kMaxCycleLength> years{};
  double* values = &years[day_count];
  for (std::int64_t day = 0; day < day_count; ++day) {
    values[day - day_count] = values[day + day_count] = values[day] =
        get_row(field_index, day, row)[x];
  }
  // Averaging differences keeps a constant exact. A threshold that rounding had lowered would put
  // water at the freezing point into a permanent heatwave.
  std::array<double, kMaxCycleLength> sums{};
  std::array<double, kMaxCycleLength> counts{};
  const std::int64_t radius = settings_.smoothing_days / 2;
  for (std::int64_t offset = -radius; offset <= radius; ++offset) {
#pragma omp simd
    for (std::int64_t day = 0; day < day_count; ++day) {
      const double difference = values[day + offset] - values[day];
      sums[day] += std::isnan(difference) ? 0.0 : difference;
      counts[day] += std::isnan(difference) ? 0.0 : 1.0;
    }
  }
  for (std::int64_t day = 0; day < day_count; ++day) {
    get_row(field_index, day, row)[x] = values[day] + sums[day] / counts[day];
  }
}

}  // namespace nearcut
