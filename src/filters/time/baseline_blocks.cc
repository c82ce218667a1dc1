#include "filters/time/baseline_blocks.h"

#include <algorithm>

#include "filters/time/time_axis.h"

namespace nearcut {
namespace {

/// About as much per cell as the thresholds themselves.
constexpr std::size_t kTargetStoredBytes = 3072;
/// Each block reads a separate range of every year.
constexpr std::int64_t kMinBlockDays = 16;

}  // namespace

BaselineBlocks::BaselineBlocks(std::span<const std::int32_t> phases, std::int64_t day_count,
                               IndexRange baseline, std::int64_t window_days,
                               std::size_t sample_bytes)
    : baseline_(baseline),
      calendar_days_({phases.begin() + baseline.begin, phases.begin() + baseline.end}, day_count),
      radius_(window_days / 2) {
  const auto stored_day_count = static_cast<std::int64_t>(
      kTargetStoredBytes / sample_bytes / calendar_days_.get_largest_size({0, day_count}));
  // The overlap of the blocks' windows adds at most half to the reads.
  days_per_block_ = std::max({stored_day_count - 2 * radius_, 4 * radius_, kMinBlockDays});
  if (days_per_block_ + 2 * radius_ >= day_count) {
    days_per_block_ = day_count;
  }
  for (std::int64_t day = 0; day < day_count; ++day) {
    max_window_sample_count_ =
        std::max(max_window_sample_count_, get_window_samples(0, {day, day + 1}).size());
  }
  for (std::int64_t block_index = 0; block_index * days_per_block_ < day_count; ++block_index) {
    const IndexRange days = get_block_days(block_index);
    max_sample_count_ = std::max(max_sample_count_, get_window_samples(block_index, days).size());
    const auto is_in_window = [&](std::int64_t step) {
      return wrap_index(phases[step] - days.begin + radius_, day_count) < days.size() + 2 * radius_;
    };
    for (const Region& region : select_steps({.time = baseline}, is_in_window)) {
      step_ranges_.push_back({region.time, block_index});
    }
  }
}

IndexRange BaselineBlocks::get_block_days(std::int64_t block_index) const {
  return intersect_ranges(shift_range({0, days_per_block_}, block_index * days_per_block_),
                          {0, get_day_count()});
}

std::int64_t BaselineBlocks::get_sample_index(std::int64_t block_index, std::int64_t step) const {
  return wrap_index(calendar_days_.get_rank(step - baseline_.begin) -
                        get_first_rank(block_index * days_per_block_ - radius_),
                    baseline_.size());
}

IndexRange BaselineBlocks::get_window_samples(std::int64_t block_index, IndexRange days) const {
  const std::int64_t first_rank = get_first_rank(days.begin - radius_);
  return shift_range(
      {0, std::min(get_first_rank(days.end + radius_) - first_rank, baseline_.size())},
      first_rank - get_first_rank(block_index * days_per_block_ - radius_));
}

std::vector<std::int64_t> BaselineBlocks::list_day_offsets(std::int64_t block_index) const {
  const IndexRange days = get_block_days(block_index);
  std::vector<std::int64_t> offsets;
  for (std::int64_t day = days.begin - radius_; day <= days.end + radius_; ++day) {
    offsets.push_back(get_first_rank(day) - get_first_rank(days.begin - radius_));
  }
  return offsets;
}

std::int64_t BaselineBlocks::get_first_rank(std::int64_t day) const {
  const std::int64_t wrapped_day = wrap_index(day, get_day_count());
  return calendar_days_.get_ranks({wrapped_day, wrapped_day}).begin +
         (day - wrapped_day) / get_day_count() * baseline_.size();
}

}  // namespace nearcut
