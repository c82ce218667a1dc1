#include "scan/strip_sums.h"

namespace nearcut::strips {

void StripTargets::assign_targets(std::span<const TargetRow> targets, std::int64_t first_index,
                                  bool is_signed) {
  rows = shift_range(
      {targets.front().taps.front().source_index, targets.back().taps.back().source_index + 1},
      -first_index);
  row_set = get_rows_before(rows.end) & ~get_rows_before(rows.begin);
  bias = is_signed ? 0x8000 : 0;
  biased_zero = static_cast<std::uint16_t>(targets.front().sums.stored_zero ^ bias);
  std::size_t end_row = rows.begin;
  for (std::size_t index = 0; index < targets.size(); ++index) {
    const auto& [sums, taps, is_continued] = targets[index];
    StripTarget& target = elements[index];
    target.later_rows = 0;
    target.values = sums.values;
    target.weights = sums.weights;
    target.occupied_groups = reinterpret_cast<std::uint8_t*>(sums.occupied_groups);
    target.taps = taps.data();
    target.first_row = static_cast<std::uint8_t>(taps.front().source_index - first_index);
    target.first_row_mask = target.first_row < end_row ? 0 : ~Word{0};
    target.row_count = static_cast<std::uint8_t>(taps.size());
    target.is_continued = is_continued;
    target.has_head = !is_continued && taps.size() >= kHeadRowCount;
    if (target.has_head) {
      double subsets[1 << kHeadRowCount] = {};
#pragma GCC unroll 16
      for (unsigned subset = 1; subset < std::size(subsets); ++subset) {
        subsets[subset] =
            subsets[subset - std::bit_floor(subset)] + taps[std::bit_width(subset) - 1].weight;
      }
      std::ranges::copy(subsets, target.head_weights);
    }
    if (index > 0) {
      elements[index - 1].later_rows = ~get_rows_before(target.first_row);
    }
    for (; end_row < target.first_row + taps.size(); ++end_row) {
      first_targets[end_row] = static_cast<std::uint8_t>(index);
    }
  }
}

}  // namespace nearcut::strips
