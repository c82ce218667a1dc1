#include "filters/time/heatwave_thresholds.h"

#include <algorithm>

#include "filters/common/deterministic_math.h"

namespace nearcut {

void HeatwaveThresholds::allocate_scratch(DataType type, std::int64_t row_count, std::int64_t width,
                                          Arena& arena) {
  const std::int64_t sample_count = settings_.blocks.get_max_sample_count();
  row_count_ = row_count;
  width_ = width;
  samples_.allocate_samples(type, sample_count, row_count, width, arena);
  thresholds_ = arena.allocate_array<double>(
      settings_.get_field_count() * get_day_count() * row_count * width + kCellsPerValidityWord);
  window_scratch_ = arena.allocate_array<double>(get_window_settings().get_scratch_size());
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
    compute_block_fields(block_index);
  }
  for (std::int64_t row = 0; is_last_range && row < row_count_; ++row) {
    for (std::size_t field = 0; field < settings_.get_field_count(); ++field) {
      for (std::int64_t x = 0; x < width_; x += SampleStore::kBlockWidth) {
        smooth_days(get_day_rows(field, 0, row, x), get_day_count(), settings_.smoothing_days / 2);
      }
    }
  }
}

WindowSettings HeatwaveThresholds::get_window_settings() const {
  const BaselineBlocks& blocks = settings_.blocks;
  return {settings_.percentile, blocks.get_window_days(), blocks.get_max_window_sample_count(),
          blocks.get_max_sample_count()};
}

DayRows HeatwaveThresholds::get_day_rows(std::size_t field_index, std::int64_t first_day,
                                         std::int64_t row, std::int64_t first_x) const {
  return {&get_row(field_index, first_day, row)[first_x], row_count_ * width_,
          std::min(width_ - first_x, SampleStore::kBlockWidth)};
}

void HeatwaveThresholds::compute_block_fields(std::int64_t block_index) {
  const BaselineBlocks& blocks = settings_.blocks;
  const IndexRange days = blocks.get_block_days(block_index);
  const IndexRange samples = blocks.get_window_samples(block_index, days);
  const std::vector<std::int64_t> day_offsets = blocks.list_day_offsets(block_index);
  for (std::int64_t row = 0; row < row_count_; ++row) {
    for (std::int64_t x = 0; x < width_; x += SampleStore::kBlockWidth) {
      compute_window_statistics(
          samples_.get_block(samples, row, x), day_offsets, get_window_settings(),
          get_day_rows(kThresholdField, days.begin, row, x),
          settings_.has_climatology ? get_day_rows(kClimatologyField, days.begin, row, x)
                                    : DayRows(),
          window_scratch_);
    }
  }
}

}  // namespace nearcut
