#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "filters/time/periods.h"

namespace nearcut {

/// The baseline is read in blocks of calendar days, so that the number of stored values does not
/// grow with its years.
class BaselineBlocks {
 public:
  /// Consecutive time steps that one block needs.
  struct StepRange {
    IndexRange steps;
    std::int64_t block_index = 0;
  };

  BaselineBlocks() = default;
  /// `phases` has the calendar day of each time step. `window_days` is odd.
  BaselineBlocks(std::span<const std::int32_t> phases, std::int64_t day_count, IndexRange baseline,
                 std::int64_t window_days, std::size_t sample_bytes);

  [[nodiscard]] std::int64_t get_day_count() const { return calendar_days_.get_group_count(); }
  [[nodiscard]] std::int64_t get_window_days() const { return 2 * radius_ + 1; }
  /// The ranges are in the order of their blocks.
  [[nodiscard]] std::span<const StepRange> get_step_ranges() const { return step_ranges_; }
  [[nodiscard]] std::int64_t get_max_sample_count() const { return max_sample_count_; }
  [[nodiscard]] std::int64_t get_max_window_sample_count() const {
    return max_window_sample_count_;
  }

  /// Returns the calendar days whose percentiles the block determines.
  [[nodiscard]] IndexRange get_block_days(std::int64_t block_index) const;
  /// Returns the index of a time step among the samples of a block.
  [[nodiscard]] std::int64_t get_sample_index(std::int64_t block_index, std::int64_t step) const;
  /// Returns the samples in the windows of `days`. Only in a block of the whole year can the range
  /// pass the last sample, after which it continues with the first.
  [[nodiscard]] IndexRange get_window_samples(std::int64_t block_index, IndexRange days) const;
  /// Returns the first sample of each day in the windows of a block, and the end of the last one.
  /// They pass the last sample like the ranges of get_window_samples().
  [[nodiscard]] std::vector<std::int64_t> list_day_offsets(std::int64_t block_index) const;

 private:
  /// Counts on through earlier and later years.
  [[nodiscard]] std::int64_t get_first_rank(std::int64_t day) const;

  IndexRange baseline_;
  /// The steps of the baseline, counted from its first.
  TimeGroups calendar_days_;
  std::int64_t radius_ = 0;
  std::int64_t days_per_block_ = 0;
  std::int64_t max_sample_count_ = 0;
  std::int64_t max_window_sample_count_ = 0;
  std::vector<StepRange> step_ranges_;
};

}  // namespace nearcut
