#include "filters/time/heatwave_thresholds.h"

#include <algorithm>
#include <array>

#include "filters/common/deterministic_math.h"
#include "filters/statistics/percentile.h"

namespace nearcut {

void HeatwaveThresholds::allocate_scratch(DataType type, std::int64_t row_count, std::int64_t width,
                                          Arena& arena) {
  const std::int64_t sample_count = settings_.calendar_days.get_ranks({0, get_day_count()}).size();
  row_count_ = row_count;
  width_ = width;
  samples_.allocate_samples(type, sample_count, row_count, width, arena);
  thresholds_ = arena.allocate_array<double>(get_day_count() * row_count * width);
  window_values_ = arena.allocate_array<double>(sample_count);
  selection_scratch_ = arena.allocate_array<double>(2 * sample_count);
}

void HeatwaveThresholds::compute_thresholds() {
  std::ranges::fill(thresholds_, kNan);
  for (std::int64_t row = 0; row < row_count_; ++row) {
    samples_.visit_series(
        settings_.calendar_days.get_ranks({0, get_day_count()}), row,
        [&](std::int64_t x, std::span<double> series) { compute_cell_thresholds(series, row, x); });
  }
}

double HeatwaveThresholds::compute_window_percentile(std::span<const double> series,
                                                     std::int64_t calendar_day) {
  const std::int64_t day_count = get_day_count();
  const IndexRange window =
      shift_range({0, settings_.window_days}, calendar_day - settings_.window_days / 2);
  std::size_t value_count = 0;
  for (const std::int64_t shift : {-day_count, std::int64_t{0}, day_count}) {
    const IndexRange days = intersect_ranges(shift_range(window, shift), {0, day_count});
    if (!days.empty()) {
      const IndexRange ranks = settings_.calendar_days.get_ranks(days);
      value_count += copy_valid_values(series.subspan(ranks.begin, ranks.size()),
                                       window_values_.data() + value_count);
    }
  }
  return value_count == 0 ? kNan
                          : compute_percentile(window_values_.first(value_count),
                                               settings_.percentile, selection_scratch_);
}

void HeatwaveThresholds::compute_cell_thresholds(std::span<const double> series, std::int64_t row,
                                                 std::int64_t x) {
  const std::int64_t day_count = get_day_count();
  // Three copies of the year let the smoothing window pass its ends.
  std::array<double, std::size_t{3} * kMaxCycleLength> years{};
  double* percentiles = &years[day_count];
  for (std::int64_t day = 0; day < day_count; ++day) {
    percentiles[day - day_count] = percentiles[day + day_count] = percentiles[day] =
        compute_window_percentile(series, day);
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
